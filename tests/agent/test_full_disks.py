"""A machine that comes back as it was needs no room on its disk, nor does one that hears of a removal."""

import resource
import shutil
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from relay.model.checkpoint import TOY
from tests.agent.changing import SIBLING, ask, change, serves
from tests.agent.links import takes_link
from tests.agent.machines import is_whole
from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

NO_ROOM = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh"]


def restart_with_no_room(machines: Machines, machine: Machine, gateway: Machine) -> None:
    machine.command = [*NO_ROOM, *machine.command]
    machine.power_off()
    machines.wait_until(lambda: not gateway.is_serving())
    machines.reboot(machine)
    machines.wait_until(lambda: machine.process.poll() is not None or gateway.is_serving())


def test_a_worker_and_a_gateway_restart_on_a_full_disk(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1", "--no-worker")
        token = first.token("--gateway")
        second, third = (machines.join(each, token, "--gateway", "--no-worker") for each in ("b", "c"))
        worker = machines.join("worker", first.token())
        machines.wait_until(lambda: first.is_serving() and second.is_serving() and third.is_serving())

        for machine in worker, first:
            restart_with_no_room(machines, machine, first)

            assert machine.process.poll() is None
            with connect(first.url) as http:
                assert Reading(http, max_tokens=20).until().tokens == reference(20)


def test_a_worker_with_a_full_disk_refuses_a_removed_machine(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1", "--no-worker")
        full = machines.join("full", first.token())
        machines.wait_until(first.is_serving)
        removed = machines.join("removed", first.token())
        machines.wait_until(lambda: removed.folder.identity and removed.name in first.nodes())
        assert takes_link(first, full, removed, "worker")
        psutil.Process(full.process.pid).rlimit(resource.RLIMIT_FSIZE, (0, 0))

        assert first.operate("remove", removed.name).returncode == 0

        machines.wait_until(lambda: not takes_link(first, full, removed, "worker"))
        assert first.is_serving()


def test_a_worker_restarts_with_no_room_for_a_new_drafter(tmp_path: Path) -> None:
    model = shutil.copytree(TOY, tmp_path / "model", ignore=shutil.ignore_patterns("drafter.*"))
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve(str(model), "--stages=1", "--no-worker")
        worker = machines.join("worker", first.token())
        machines.wait_until(first.is_serving)
        worker.power_off()
        before = first.folder.replicas()
        shutil.copy(TOY / "drafter.safetensors", model)
        machines.wait_until(lambda: first.folder.replicas() != before)

        restart_with_no_room(machines, worker, first)

        assert worker.process.poll() is None


def test_a_front_with_a_full_disk_follows_new_gateways_and_settings_and_never_serves_a_replaced_model(
    tmp_path: Path,
) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--rings=1")
        front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
        machines.wait_until(front.is_serving)
        psutil.Process(front.process.pid).rlimit(resource.RLIMIT_FSIZE, (0, 0))
        second = machines.join("second", first.token("--gateway"), "--gateway")
        machines.wait_until(lambda: len(first.nodes()) == 4 and is_whole([first, second]))

        done = first.operate("config", "set", "kv-disk-gb=1")
        assert done.returncode == 0, done.stderr
        (coordinator := first.child("gateway")).suspend()
        try:
            machines.wait_until(lambda: ask(front.url).is_success)
            assert serves(front.url, TOY)
        finally:
            coordinator.resume()

        machines.wait_until(lambda: is_whole([first, second]))
        change(first, "replace", "toy", SIBLING, "--yes")
        assert ask(front.url).status_code == 503
