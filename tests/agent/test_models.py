"""`relay model`, and `relay serve` run again, on real machines."""

import json
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import httpx
import pytest

from relay.cluster.joining.replica import GIVE_UP_S
from relay.model.checkpoint import TOY
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.agent.changing import SIBLING, TOKENS, Changing, ask, change, harmed_by_change, serves
from tests.agent.machines import machines as machines
from tests.agent.machines import power_off, relay
from tests.gateway.stock_clients import stock_load
from tools.machines import Machine, Machines
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.long
on_one_cluster = pytest.mark.xdist_group("changing")


@pytest.fixture(scope="module")
def changing(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Changing]:
    with closing(Machines(tmp_path_factory.mktemp("changing"))) as machines:
        yield Changing(machines)


def refusal(machine: Machine, *words: object) -> str:
    before, done = machine.folder.roster.catalog, machine.operate("model", *map(str, words))
    assert (done.returncode, done.stderr.count("\n"), machine.folder.roster.catalog) == (1, 1, before)
    return done.stderr


@on_one_cluster
def test_a_second_model_is_added_and_removed_and_no_request_fails(changing: Changing) -> None:
    url, (first, second, _) = changing.front.url, changing.gateways
    with stock_load(url, 6, TOKENS) as calls:
        change(first, "add", SIBLING, "--name=small")
        with stock_load(url, 6, TOKENS, model="small") as small:
            changing.machines.wait_until(lambda: len(small) > 12)
        resumed = {"prompt": [7], "max_tokens": 3, "seed": 1, "user": "both", "resume": {"token_ids": [5]}}
        resumed["allowed_token_ids"] = [5]
        for name in ("small", "toy"):  # Neither may be billed as the other's sequel.
            httpx.post(f"{url}/v1/completions", json=resumed | {"model": name}, timeout=None, trust_env=False)
        usage = json.loads(first.operate("usage", "--tenant=both", "--json").stdout)
        assert [(row["model"], row["requests"]) for row in usage] == [("small", 1), ("toy", 1)]
        body = {"model": "small", "prompt": "def", "max_tokens": 2000, "ignore_eos": True, "stream": True}
        with httpx.stream("POST", f"{url}/v1/completions", json=body, timeout=None, trust_env=False) as last:
            change(second, "remove", "small")
            assert [ask(each.url, "small").status_code for each in (changing.front, first)] == [404, 404]
            assert last.read().endswith(b"data: [DONE]\n\n")
        changing.settle()

    assert harmed_by_change(calls, TOY, TOY, 0) == harmed_by_change(small, SIBLING, SIBLING, 0) == []


@on_one_cluster
@pytest.mark.parametrize(
    "faults",
    [
        [("recorded", "command"), ("moving", "gateway")],
        [("moving", "moving worker"), ("switched", "old worker")],
    ],
    ids=["gateways", "workers"],
)
def test_a_model_is_replaced_and_no_request_fails_whoever_dies(changing: Changing, faults: list) -> None:
    for fault, (old, new) in zip(faults, [(TOY, SIBLING), (SIBLING, TOY)], strict=True):
        with stock_load(changing.front.url, 6, TOKENS) as calls:
            changed_s = changing.replace_despite(new, *fault)

        assert harmed_by_change(calls, old, new, changed_s) == []
        assert serves(changing.front.url, new) and not serves(changing.front.url, old)
    folders = [each.folder for each in (*changing.gateways, *changing.workers, changing.front)]
    changing.machines.wait_until(
        lambda: all(len(each.recorded_specs()) == 1 >= len(list(each.files.glob("*"))) for each in folders)
    )


def test_one_rings_machines_are_changed_only_with_consent_and_a_reboot_undoes_nothing(
    machines: Machines, tmp_path: Path
) -> None:
    first = machines.serve("toy")
    machines.wait_until(first.is_serving)

    assert "needs 2 machines" in refusal(first, "replace", "toy", "toy", "--stages=2")
    assert "--stages must be" in refusal(first, "replace", "toy", "toy", "--stages=9")
    assert "no model at" in refusal(first, "replace", "toy", "/no/such")
    assert "no model called" in refusal(first, "replace", "tot", "toy")
    assert "can have none" in refusal(first, "add", SIBLING, "--name=small")
    assert "already called" in refusal(first, "add", SIBLING, "--name=toy")
    assert "only model" in refusal(first, "remove", "toy")
    assert "downtime" in refusal(first, "replace", "toy", SIBLING)
    assert serves(first.url, TOY)

    with stock_load(first.url, 6, TOKENS) as calls:
        change(first, "replace", "toy", copy := shutil.copytree(SIBLING, tmp_path / "copy"), "--yes")
        changed_s = time.monotonic()
    assert harmed_by_change(calls, TOY, SIBLING, changed_s) == [] and serves(first.url, SIBLING)

    power_off(machines, first)
    machines.reboot(first)
    machines.wait_until(first.is_serving)
    assert serves(first.url, SIBLING)

    power_off(machines, first)
    copy.rename(tmp_path / "unmounted")
    machines.reboot(first)
    assert f"{copy}, which has changed or gone" in first.refusal()

    first.folder.serve_command.unlink()
    machines.reboot(first)
    machines.wait_until(first.is_serving)
    assert serves(first.url, TOY)


def test_a_reboot_does_not_depend_on_the_files_of_a_model_that_was_replaced(
    machines: Machines, tmp_path: Path
) -> None:
    first = machines.serve(str(old := write_random_checkpoint(tmp_path / "old")))
    machines.wait_until(first.is_serving)
    worker = first.child("worker")
    with ThreadPoolExecutor() as threads:
        replacing = threads.submit(change, first, "replace", "old", SIBLING, "--yes")
        machines.wait_until(lambda: first.folder.roster.catalog.retiring)
        worker.suspend()
        try:
            _, new = json.loads(first.operate("model", "list", "--json").stdout)
        finally:
            worker.resume()
        assert (new["state"], new["is_settled"]) == ("starting", False) and new["detail"]
        replacing.result()

    for befall in (partial(write_random_checkpoint, seed=1), shutil.rmtree):
        power_off(machines, first)
        befall(old)
        machines.reboot(first)
        machines.wait_until(lambda: first.process.poll() is not None or first.is_serving())
        assert serves(first.url, SIBLING, "old")


def test_a_model_whose_files_have_gone_keeps_no_other_from_starting(
    machines: Machines, tmp_path: Path
) -> None:
    first = machines.serve("toy", "--rings=1")
    machines.join("second", first.token())
    machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)
    change(first, "add", small := write_random_checkpoint(tmp_path / "small"), "--name=small")

    write_random_checkpoint(small, seed=1)
    refused = first.operate("config", "set", "speculation=off", "--model=small", "--yes")
    assert f"{small} has changed" in refused.stderr

    power_off(machines, first)
    shutil.rmtree(small)
    machines.reboot(first)
    machines.wait_until(first.is_serving, timeout_s=GIVE_UP_S / 2)
    assert serves(first.url, TOY)
    asked = {"model": "small", "max_tokens": 1, "messages": [{"role": "user", "content": "Hi"}]}
    for route in ("chat/completions", "messages"):  # A lone model answers the second under any name.
        assert httpx.post(f"{first.url}/v1/{route}", json=asked, trust_env=False).status_code == 503


def test_a_setting_or_a_flag_never_takes_away_a_model_that_was_chosen(machines: Machines) -> None:
    first = machines.serve("toy", "--rings=1")
    machines.join("second", first.token())
    machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)

    with ThreadPoolExecutor() as threads:
        cancelled = threads.submit(first.operate, "model", "replace", "toy", str(SIBLING))
        machines.wait_until(lambda: first.folder.roster.catalog.assignments)
        change(first, "cancel", "toy")
        assert "since a later command" in cancelled.result().stderr

        replacing = threads.submit(change, first, "replace", "toy", SIBLING)
        machines.wait_until(lambda: first.folder.roster.catalog.starting)
        assert "under way" in first.operate("config", "set", "speculation=off").stderr
        replacing.result()
    assert serves(first.url, SIBLING)

    change(first, "add", SIBLING, "--name=small")
    change(first, "remove", "toy")
    power_off(machines, first)
    first.command.append("--speculation=off")
    machines.reboot(first)
    machines.wait_until(lambda: first.is_serving() and first.has_said("not with this MODEL"))
    assert ask(first.url).status_code == 404 and serves(first.url, SIBLING, "small")


def test_serving_again_with_too_many_stages_waits_for_machines_and_serves_meanwhile(
    machines: Machines,
) -> None:
    first = machines.serve("toy", "--stages=2")
    machines.join("second", first.token())
    machines.wait_until(first.is_serving)
    power_off(machines, first)

    first.command.append("--stages=3")
    machines.reboot(first)

    machines.wait_until(first.is_serving)
    assert serves(first.url, TOY) and first.has_said("it needs 3 machines, and can have 2")
    machines.join("third", first.token())
    machines.wait_until(lambda: [node.stage for node in first.nodes().values()] == [None, 0, 1, 2])
    machines.wait_until(first.is_serving)


@pytest.mark.parametrize("in_place", [False, True])
def test_serving_again_with_another_model_is_healthy_only_with_that(
    machines: Machines, tmp_path: Path, in_place: bool
) -> None:
    first = machines.serve(str(model := shutil.copytree(TOY, tmp_path / "old" / "toy")), "--stages=2")
    machines.join("second", first.token())
    machines.wait_until(first.is_serving)
    power_off(machines, first)
    if in_place:
        shutil.rmtree(model)

    first = machines.serve(
        str(shutil.copytree(SIBLING, model if in_place else tmp_path / "toy")), "--stages=2"
    )

    machines.wait_until(first.is_serving)
    assert serves(first.url, SIBLING)


def test_the_model_of_relay_up_is_replaced_by_url_on_its_twin(monkeypatch: pytest.MonkeyPatch) -> None:
    with local_cluster(Options(profile="lan", stages=2, spares=0, standby=True)) as cluster:
        key = relay("keys", "create", "ops", "--admin", f"--state-dir={cluster.state_dir}").strip()
        monkeypatch.setenv("RELAY_API_KEY", key)
        with stock_load(cluster.url, 6, TOKENS, key) as calls:
            relay("model", "replace", "toy", SIBLING, f"--url={cluster.url}")
            changed_s = time.monotonic()
            cluster.wait_until(
                lambda: len({each["pool"] for each in cluster.status()}) == 2 and cluster.is_whole()
            )

        assert harmed_by_change(calls, TOY, SIBLING, changed_s) == []
        [pool] = json.loads(relay("model", "list", "--json", f"--url={cluster.url}"))
        assert (pool["model"], pool["machines"]) == ("sibling", 4)
