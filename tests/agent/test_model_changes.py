"""A joiner ends up with the files of the spec that its gateways serve, whatever came between."""

import asyncio
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.host.status_printer import StatusPrinter
from relay.agent.pools.following import Follower
from relay.agent.specs.model_files import ModelFiles, copy_to_start
from relay.cluster.joining.messages import ClusterSpec, ClusterUpdate, Duties, PoolDuty, SpecSource
from relay.errors import UserError
from relay.system.processes import wait_until
from relay.system.terminal import Terminal
from tests.agent.fickle_gateway import FickleGateway
from tests.agent.fickle_gateway import gateway as gateway
from tests.agent.machines import power_off
from tests.agent.model_files import Gateway, contents, join
from tests.agent.model_files import folder as folder
from tools.machines import Machines

LIMIT_S = 120  # A piece that nobody has is asked for for longer.


Until = Callable[[Callable[[], object]], Awaitable[None]]


def follow(
    gateway: Gateway, folder: StateFolder, files: ModelFiles, story: Callable[[Until], Awaitable[None]]
) -> None:
    follower = Follower(folder, files, terminal := Terminal(), StatusPrinter(terminal, ""))

    async def until(condition: Callable[[], object]) -> None:
        while not condition():
            spec = gateway.replica.spec
            sources = {spec.id: SpecSource(spec.stamp, "gateway:1")}
            duties = Duties(spec.stamp, True, spec.id, (PoolDuty(spec.id, spec.id),), sources)
            follower.on_update(ClusterUpdate([], [], None, duties), time.time())
            await asyncio.sleep(0.05)

    async def run() -> None:
        async with asyncio.timeout(LIMIT_S), asyncio.TaskGroup() as group:
            running = group.create_task(follower.run())
            await story(until)
            running.cancel()

    asyncio.run(run())


def holds_only(folder: StateFolder, spec: ClusterSpec) -> bool:
    is_ordered = [each.id for each in folder.node_config().pools] == [spec.id]
    is_tidy = len(list(folder.files.glob("*"))) == 1
    return is_ordered and is_tidy and [each.spec for each in folder.replicas()] == [spec]


def test_a_fetch_gives_way_to_a_later_spec(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    files = join(folder, gateway.serve_next(tmp_path, "first"))

    async def story(until: Until) -> None:
        gateway.withholds = True
        gateway.serve_next(tmp_path, "mistake")
        await until(lambda: gateway.has_withheld)
        right = gateway.serve_next(tmp_path, "next")
        gateway.withholds = False
        await until(lambda: holds_only(folder, right))

    follow(gateway, folder, files, story)

    assert contents(folder.files) == contents(tmp_path / "next")


def test_what_was_fetched_of_a_cancelled_model_is_deleted(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    files = join(folder, first := gateway.serve_next(tmp_path, "first"))
    mistake, gateway.is_sound = gateway.serve_next(tmp_path, "mistake"), False
    with pytest.raises(UserError, match="corrupted"):
        asyncio.run(files.adopt(mistake, Terminal()))

    assert files.keep_only({first.id, mistake.id}) and len(list(folder.files.iterdir())) == 2
    assert files.keep_only({first.id}) and contents(folder.files) == contents(tmp_path / "first")


def test_so_does_that_of_a_machine_that_is_joining(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    wrong = gateway.serve_next(tmp_path, "mistake")
    right = gateway.serve_next(tmp_path, "next")

    assert asyncio.run(copy_to_start(folder, wrong, None, Terminal())).spec == right


def test_a_fetch_that_is_given_up_does_not_go_on_among_the_next_files(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec, gateway.withholds = gateway.serve_next(tmp_path, "mistake"), True

    async def left_running() -> int:
        copying = asyncio.create_task(copy_to_start(folder, spec, None, Terminal()))
        await asyncio.to_thread(wait_until, lambda: gateway.has_withheld, LIMIT_S)
        copying.cancel()
        await asyncio.wait([copying])
        return len(asyncio.all_tasks() - {asyncio.current_task()})

    assert asyncio.run(left_running()) == 0


def test_and_that_of_a_gateway_that_has_returned_without_its_files(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    join(folder, gateway.serve_next(tmp_path, "mistake"))
    shutil.rmtree(folder.files)
    files = ModelFiles(folder)
    gateway.withholds = True

    async def story(until: Until) -> None:
        await until(lambda: gateway.has_withheld)
        assert not folder.node_config().pools
        right = gateway.serve_next(tmp_path, "next")
        gateway.withholds = False
        await until(lambda: holds_only(folder, right))

    follow(gateway, folder, files, story)


@pytest.mark.long
def test_a_gateway_that_is_fetching_too_is_not_taken_for_a_corrupted_one(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec, gateway.holes = gateway.serve_next(tmp_path, "next"), 6

    join(folder, spec)

    assert contents(folder.files) == contents(tmp_path / "next")


@pytest.mark.long
def test_a_worker_goes_back_to_the_last_spec_once_no_gateway_has_the_next(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    folder.node_authority.rmdir()
    last, last_replica = gateway.serve_next(tmp_path, "last"), gateway.replica
    files = join(folder, gateway.serve_next(tmp_path, "later"))

    gateway.replica = last_replica

    follow(gateway, folder, files, lambda until: until(lambda: holds_only(folder, last)))


@pytest.mark.long
def test_files_that_are_deleted_under_a_worker_are_fetched_again(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1", "--no-worker")
        second = machines.join("second", first.token())
        machines.wait_until(first.is_serving)
        pid = first.nodes()[second.name].pid

        shutil.rmtree(second.folder.files)
        psutil.Process(pid).kill()

        machines.wait_until(lambda: (node := first.nodes().get(second.name)) and node.pid != pid)
        machines.wait_until(first.is_serving)


@pytest.mark.long
def test_a_gateway_that_lost_its_model_in_a_power_cut_keeps_no_other_closed(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy")
        second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
        machines.wait_until(second.is_serving)
        for machine in first, second:
            power_off(machines, machine)
        shutil.rmtree(second.folder.files)

        for machine in first, second:
            machines.reboot(machine)

        machines.wait_until(lambda: first.is_serving() and second.is_serving())
