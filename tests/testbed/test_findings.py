"""The checks that need more than one stream's record each catch a planted fault."""

from pathlib import Path

import pytest

from relay.gateway.status import Node, RingSummary, Status
from relay.testbed.traffic.promises import Expected, Judge, Promise
from relay.testbed.traffic.record import Exchange, Record
from relay.testbed.traffic.workload import Request
from tools.chaos.findings import Findings, examine, held_pages, judge_under, tracebacks
from tools.chaos.injector import Fault
from tools.chaos.script import Action, random_script
from tools.chaos.stalls import TWIN_GAP_S, Stall, misses, stall_after

REQUEST = Request("w-0-code", 0, "t", "prompt", 2, 1.0, 1.0, 7)


def status(*used_pages: int, reserved_pages: int = 0) -> Status:
    nodes = [Node(f"w{stage}", "stage", "perth", "", "healthy", 0, stage) for stage in range(2)]
    report = {"loads": [{"used_pages": pages} for pages in used_pages], "reserved_pages": reserved_pages}
    return Status("toy", True, 0, nodes, [RingSummary(0, 1, "serving", report)])


@pytest.mark.parametrize(
    ("told", "broken"),
    [
        (status(0, 0), []),
        (status(0, 1), [Promise.LEAKED_PAGES]),
        (status(0, 0, reserved_pages=3), [Promise.LEAKED_PAGES]),
        (status(0), [Promise.NOT_HEALED]),
        (None, [Promise.NOT_HEALED]),
    ],
)
def test_pages_are_free_only_if_every_stage_says_so(told: Status | None, broken: list[Promise]) -> None:
    assert [breach.promise for breach in held_pages(told)] == broken


@pytest.mark.parametrize(
    ("at_s", "action", "name", "excused"),
    [
        (15, "kill", "ours", True),
        (15, "kill", "theirs", False),
        (15, "drain", "ours", False),
        (5, "kill", "ours", False),
        (25, "kill", "ours", False),
    ],
)
def test_only_its_own_gateways_death_excuses_a_broken_connection(
    at_s: float, action: Action, name: str, excused: bool
) -> None:
    judge = judge_under([Fault(at_s, action, ("gateway",), (name,), None)], {"ours": "a", "theirs": "b"})
    assert judge.gateway_died(Exchange("a", 10, 20, "disconnected")) == excused


def test_a_request_that_never_finishes_is_caught() -> None:
    record = Record(REQUEST, [Exchange("a", 0, 1, "unreachable")])
    findings = examine([record], lambda _: Expected([1, 2], "ab"), Judge())
    assert [breach.promise for breach in findings.breaches] == [Promise.UNFINISHED]


def test_a_traceback_in_a_log_is_caught(tmp_path: Path) -> None:
    (tmp_path / "quiet.log").write_text("joined\n")
    (tmp_path / "loud.log").write_text("joined\nTraceback (most recent call last):\n")
    assert [breach.subject for breach in tracebacks(tmp_path)] == ["loud"]


def test_tokens_already_on_their_way_do_not_count_as_resuming() -> None:
    streams = [(9, 10.125, 12, 20), (9, 10.25, 15, 16), (9, 10.125), (11, 30)]
    records = [Record(REQUEST, [Exchange("a", 0, arrivals=[(at, 1) for at in times])]) for times in streams]
    assert stall_after([10], records) == Stall(
        streams=2, first_resumed_s=2, last_resumed_s=5, longest_gap_s=8
    )


def test_a_stall_counts_from_the_first_of_several_faults_though_the_last_began_it() -> None:
    record = Record(REQUEST, [Exchange("a", 0, arrivals=[(at, 1) for at in (9.5, 10.5, 11.5, 12, 20)])])
    assert stall_after([10, 12], [record]) == Stall(1, 10, 10, 8)


@pytest.mark.parametrize(
    ("stall", "has_standby", "verdict"),
    [
        (Stall(300, 3, 22, 22), False, "every promise kept"),
        (Stall(300, 3.01, 14, 14), False, "no breach; LATE: the first stream took 3.01 s, against 3"),
        (Stall(300, 2, 24.3, 24), False, "no breach; LATE: the last stream took 24.30 s, against 22"),
        (Stall(300, 1, 1.1, 1), True, "every promise kept"),
        (Stall(300, 1, 1.2, 1.1), True, "no breach; LATE: the longest gap took 1.10 s, against 1"),
    ],
)
def test_a_late_recovery_is_told_apart_from_a_breach(stall: Stall, has_standby: bool, verdict: str) -> None:
    findings = Findings(
        300, 1, {}, [], {}, stall=stall, misses=misses(stall, max_gap_s=TWIN_GAP_S if has_standby else None)
    )
    (line,) = findings.lines()
    assert line.endswith(f": {verdict}")


def test_a_run_with_no_bounds_does_not_claim_to_have_kept_them() -> None:
    (line,) = Findings(300, 1, {}, [], {}, stall=Stall(300, 17, 27, 27)).lines()
    assert line.endswith(": no breach; times not judged")


def test_a_seed_fixes_the_faults() -> None:
    first, again, other = (list(random_script(seed, 600, 20, 4, standby=True)) for seed in (1, 1, 2))
    assert first == again != other
