"""On real machines: whoever holds usage keeps it until a disk has it, or says what is lost (P201 to P204)."""

import json
import resource
import shutil
import signal
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import httpx
import psutil
import pytest

from relay.accounts import gaps
from relay.accounts.database import FILE, Database
from relay.accounts.holders import owner_of
from relay.cluster.roster import site_of
from tests.agent.machines import is_whole, power_off
from tests.agent.machines import machines as machines
from tests.gateway.readings import connect, metric
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long


def tokens_from(machine: Machine, most: int) -> int:
    """Those of a whole reply, or of its error."""
    body = {"prompt": "def f(", "max_tokens": most, "ignore_eos": True}
    reply = httpx.post(f"{machine.url}/v1/completions", json=body, timeout=300, trust_env=False).json()
    return len(reply["error"]["committed"]["token_ids"]) if "error" in reply else most


def has_a_token(front: Machine) -> bool:
    with connect(front.url) as http:
        return metric(http, "vllm:generation_tokens_total") > 0


def billed(gateway: Machine) -> int | None:
    done = gateway.operate("usage", "--json")
    return None if done.returncode else sum(row["output_tokens"] for row in json.loads(done.stdout))


def is_total_whole(gateway: Machine) -> bool:
    return gateway.operate("usage", "--strict").returncode == 0


def gaps_named_by(gateway: Machine) -> str:
    done = gateway.operate("usage", "--strict")
    return done.stderr if done.returncode else ""


def usage_logs_on(gateway: Machine) -> list[str]:
    with closing(Database(gateway.folder.accounts)) as database:
        return list(database.versions())


def fill_disk(machine: Machine) -> None:
    for each in (top := psutil.Process(machine.process.pid), *top.children(recursive=True)):
        with suppress(psutil.Error):
            each.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))


def gateways_of(machines: Machines, count: int, *flags: str) -> list[Machine]:
    gateways = [machines.serve("toy", "--speculation=off", "--layer-step-ms=3", *flags)]
    token = gateways[0].token("--gateway")
    gateways += [machines.join(f"g{number}", token, "--gateway", "--no-worker") for number in range(1, count)]
    machines.wait_until(lambda: is_whole(gateways))
    return gateways


def test_a_front_keeps_its_counts_for_longer_than_it_waits_for_a_coordinator(machines):
    (gateway,) = gateways_of(machines, 1, "--stall-s=20")
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    with ThreadPoolExecutor() as threads:
        stalled = threads.submit(tokens_from, front, 8000)
        machines.wait_until(lambda: has_a_token(front))
        power_off(machines, gateway)
    assert httpx.get(f"{front.url}/status", timeout=300, trust_env=False).status_code == 503

    machines.reboot(gateway)
    assert 0 < stalled.result() < 8000
    machines.wait_until(lambda: billed(gateway) == stalled.result())


@pytest.mark.parametrize("is_draining", [False, True])
def test_a_gateway_that_is_removed_while_it_serves_first_gives_up_its_usage(machines, is_draining):
    first, second = gateways_of(machines, 2)
    with ThreadPoolExecutor() as threads:
        cut = threads.submit(tokens_from, second, 8000)
        machines.wait_until(lambda: has_a_token(second))
        if is_draining:
            second.process.terminate()
        assert (done := first.operate("remove", second.name)).returncode == 0, done.stderr

    assert billed(first) == cut.result() > 0
    machines.wait_until(lambda: is_total_whole(first))


def test_a_front_that_is_removed_while_it_serves_first_gives_up_its_usage(machines):
    polled, other = gateways_of(machines, 2)
    front = machines.join("front", polled.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    with ThreadPoolExecutor() as threads:
        cut = threads.submit(tokens_from, front, 8000)
        machines.wait_until(lambda: has_a_token(front))
        assert (done := other.operate("remove", front.name)).returncode == 0, done.stderr
        assert not front.child("front")

    assert 0 < cut.result() < 8000
    machines.wait_until(lambda: billed(other) == cut.result())


@pytest.mark.parametrize("hung", ["its agent", "all of it"])
def test_a_front_that_hangs_is_removed_only_once_it_has_stopped(machines, hung):
    first, other = gateways_of(machines, 2)
    front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    assert tokens_from(front, 5) == 5
    agent = psutil.Process(front.process.pid)
    frozen = [agent, *agent.children(recursive=True)] if hung == "all of it" else [agent]
    for each in frozen:
        each.suspend()
    refused = other.operate("remove", front.name)
    assert refused.returncode == 1 and "nothing has changed" in refused.stderr and "--force" in refused.stderr

    for each in frozen:
        each.resume()
    machines.wait_until(lambda: billed(other) == 5)
    assert front.name not in other.folder.roster.removed
    front.process.terminate()
    assert front.process.wait(300) == 0
    machines.wait_until(lambda: is_total_whole(other))
    machines.wait_until(lambda: other.operate("remove", front.name).returncode == 0)
    machines.wait_until(lambda: is_total_whole(other))  # A gap that the removal left would stay for good.


def test_a_front_that_hangs_in_a_request_is_not_taken_for_gone_once_its_links_are_dropped(machines):
    (gateway,) = gateways_of(machines, 1)
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    agent = psutil.Process(front.process.pid)
    frozen = [agent, *agent.children(recursive=True)]

    def is_linked() -> bool:
        with connect(gateway.url) as http:
            return any(node["name"].startswith(front.name) for node in http.get("/status").json()["nodes"])

    with ThreadPoolExecutor() as threads:
        cut = threads.submit(tokens_from, front, 8000)
        machines.wait_until(lambda: has_a_token(front))
        for each in frozen:
            each.suspend()
        try:
            machines.wait_until(lambda: not is_linked())
            refused = gateway.operate("remove", front.name)
        finally:
            for each in frozen:
                each.resume()
        assert refused.returncode == 1 and "--force" in refused.stderr
        machines.wait_until(is_linked)
        assert (done := gateway.operate("remove", front.name)).returncode == 0, done.stderr

    machines.wait_until(lambda: billed(gateway) == cut.result() > 0)


def test_a_front_that_hung_before_its_coordinator_started_again_is_not_taken_for_gone(machines):
    (gateway,) = gateways_of(machines, 1)
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    for each in (front.child("front"), psutil.Process(front.process.pid)):
        each.suspend()
    machines.reboot(gateway)
    machines.wait_until(gateway.is_serving)

    assert f"may lack usage of {front.name}" in gaps_named_by(gateway)
    refused = gateway.operate("remove", front.name)
    assert refused.returncode == 1 and "--force" in refused.stderr
    forced = gateway.operate("remove", front.name, "--force")
    assert forced.returncode == 0 and f"may lack usage of {front.name}" in forced.stderr
    assert f"may lack usage of {front.name}" in gaps_named_by(gateway)


def test_a_total_is_short_while_a_front_holds_counts_and_says_so_even_without_strict(machines):
    (gateway,) = gateways_of(machines, 1)
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=2")
    machines.wait_until(front.is_serving)
    with closing(sqlite3.connect(gateway.folder.accounts / FILE, timeout=120)) as stalled:
        stalled.execute("BEGIN IMMEDIATE")
        assert tokens_from(front, 5) == 5
        machines.wait_until(lambda: f"This lacks usage of {front.name}" in gateway.operate("usage").stderr)
        assert gateway.operate("remove", front.name).returncode == 1

    machines.wait_until(lambda: is_total_whole(gateway) and billed(gateway) == 5)


def test_counts_that_a_front_held_as_it_was_killed_are_a_gap_once_it_is_back(machines):
    (gateway,) = gateways_of(machines, 1)
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    with closing(sqlite3.connect(gateway.folder.accounts / FILE, timeout=120)) as stalled:
        stalled.execute("BEGIN IMMEDIATE")
        assert tokens_from(front, 5) == 5
        machines.wait_until(front.folder.unsaved_days.exists)
        for each in front, gateway:
            power_off(machines, each)
    for each in front, gateway:
        machines.reboot(each)

    machines.wait_until(lambda: gaps.DROPPED in gaps_named_by(gateway))
    machines.wait_until(lambda: gateway.operate("usage", "--strict", "--until=2020-01-31").returncode == 0)


def test_accounts_that_are_older_than_a_stop_by_ctrl_c_are_a_gap(machines):
    (gateway,) = gateways_of(machines, 1)
    assert tokens_from(gateway, 5) == 5
    machines.wait_until(lambda: billed(gateway) == 5)
    gateway.process.send_signal(signal.SIGINT)
    assert gateway.process.wait(300) == 0
    shutil.rmtree(gateway.folder.accounts)
    machines.reboot(gateway)

    machines.wait_until(lambda: gaps.LACKING in gaps_named_by(gateway))


def test_a_gateway_that_is_lost_as_it_joins_leaves_no_doubt_of_earlier_days(machines):
    (first,) = gateways_of(machines, 1)
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
    machines.wait_until(lambda: second.name in first.folder.roster.gateways)
    power_off(machines, second)

    assert first.operate("remove", second.name, "--force").returncode == 0
    assert first.folder.roster.statements[second.name].since
    machines.wait_until(lambda: first.operate("usage", "--strict", "--until=2020-01-31").returncode == 0)


def test_new_gateways_know_of_the_usage_that_they_have_yet_to_be_given(machines):
    (first,) = gateways_of(machines, 1)
    assert tokens_from(first, 5) == 5
    machines.upgrade(first, {})
    machines.wait_until(lambda: first.is_serving() and first.folder.roster.usage_logs)
    first.child("accounts").suspend()  # It alone copies the usage logs of earlier lives.
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
    machines.wait_until(second.is_serving)
    power_off(machines, first)

    assert second.operate("remove", first.name).returncode == 1
    assert second.operate("remove", first.name, "--force").returncode == 0
    machines.wait_until(lambda: "is on no gateway that answers" in gaps_named_by(second))


@pytest.mark.parametrize("count", [3, 2])  # Of two, etcd loses its quorum with either's agent.
def test_a_gateway_that_serves_while_its_agent_hangs_is_removed_only_once_it_has_stopped(machines, count):
    first, *_, hung = gateways_of(machines, count)
    hung.process.send_signal(signal.SIGSTOP)
    refused = first.operate("remove", hung.name)
    assert refused.returncode == 1 and "did not hand over" in refused.stderr

    assert tokens_from(hung, 5) == 5
    machines.wait_until(lambda: billed(first) == 5)
    hung.process.send_signal(signal.SIGCONT)
    machines.wait_until(lambda: is_total_whole(hung) and is_total_whole(first))
    hung.process.terminate()
    assert hung.process.wait(300) == 0
    machines.wait_until(lambda: first.operate("remove", hung.name).returncode == 0)
    machines.wait_until(lambda: is_total_whole(first) and billed(first) == 5)


def test_usage_outlives_a_gateway_whose_disk_is_full_and_whose_agent_hangs(machines):
    first, _, third = gateways_of(machines, 3)
    third.process.send_signal(signal.SIGSTOP)
    fill_disk(third)
    told = sum(tokens_from(third, 5) for _ in range(3))
    machines.wait_until(lambda: billed(first) == told)
    power_off(machines, third)

    done = first.operate("usage", "--json", "--strict")
    assert done.returncode == 1 and f"may lack usage of {third.name}" in done.stderr
    assert [(row["output_tokens"], row["may_lack"]) for row in json.loads(done.stdout)] == [
        (15, [third.name])
    ]


def test_usage_outlives_its_holders_if_they_are_lost_one_after_another(machines):
    first = machines.serve("toy", "--speculation=off", "--site=oslo")
    token, flags = first.token("--gateway"), ("--gateway", "--no-worker", "--front-processes=1")
    sites = ["lima", "lima", "pune", "pune", "oslo"]
    joined = [machines.join(f"g{n}", token, *flags, f"--site={site}") for n, site in enumerate(sites)]
    machines.wait_until(lambda: all(each.is_serving() for each in (first, *joined)))
    left, owner = {each.name: each for each in (first, *joined)}, joined[0].name
    told = tokens_from(joined[0], 5) + tokens_from(joined[2], 7)

    def holders() -> set[str]:
        return {name for name, each in left.items() if owner in map(owner_of, usage_logs_on(each))}

    def is_on_three_in_all_sites() -> bool:
        return len(holders()) >= 3 and set(map(site_of, holders())) == set(map(site_of, left))

    machines.wait_until(lambda: billed(first) == told and is_on_three_in_all_sites())
    assert [billed(each) for each in left.values()] == [told] * 6
    machines.wait_until(lambda: len(holders()) == 3)

    lost = []
    for name in sorted(holders(), key=lambda name: name != owner):
        lost.append(left.pop(name))
        power_off(machines, lost[-1])
        machines.wait_until(is_on_three_in_all_sites)
    asked = next(iter(left.values()))
    done = asked.operate("usage", "--json", "--strict")
    assert done.returncode == 1 and sum(row["output_tokens"] for row in json.loads(done.stdout)) == told
    assert all(f"may lack usage of {each.name}" in done.stderr for each in lost)

    refused = asked.operate("remove", owner)
    assert refused.returncode == 1 and "did not hand over" in refused.stderr and "--force" in refused.stderr
    for each in lost:
        machines.reboot(each)
        left[each.name] = each
    machines.wait_until(lambda: holders() == {each.name for each in lost})
    assert [billed(each) for each in left.values()] == [told] * 6


def test_a_lone_gateway_whose_disk_is_full_says_what_totals_lack_and_what_a_stop_loses(machines):
    (only,) = gateways_of(machines, 1)
    assert tokens_from(only, 2) == 2
    machines.wait_until(lambda: billed(only) == 2)
    for each in (psutil.Process(only.process.pid), only.child("gateway"), only.child("accounts")):
        each.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    assert tokens_from(only, 5) == 5
    machines.wait_until(
        lambda: "in memory" in (done := only.operate("usage")).stderr and done.returncode == 1
    )

    only.process.terminate()
    assert only.process.wait(300) != 0


def test_a_drain_is_not_confirmed_while_its_usage_is_on_no_other_gateway(machines):
    first, second = gateways_of(machines, 2)
    with closing(sqlite3.connect(first.folder.accounts / FILE, timeout=120)) as stalled:
        stalled.execute("BEGIN IMMEDIATE")  # So no regular copy can be saved there.
        assert tokens_from(second, 5) == 5
        refused = second.operate("drain", f"{second.name}-gateway")
    assert refused.returncode == 1 and "on no other gateway" in refused.stderr

    machines.wait_until(lambda: second.operate("drain", f"{second.name}-gateway").returncode == 0)
    power_off(machines, second)
    assert billed(first) == 5


def test_usage_is_whole_after_the_accounts_processes_are_killed(machines):
    gateways = gateways_of(machines, 2)
    tokens = tokens_from(gateways[0], 20)
    for each in gateways:
        each.child("accounts").kill()
    tokens += tokens_from(gateways[1], 30)

    assert [billed(each) for each in gateways] == [tokens, tokens]
    machines.wait_until(lambda: all(len(usage_logs_on(each)) == 2 for each in gateways))
