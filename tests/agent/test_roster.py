"""Gateways' rosters agree however they meet, and nothing that shuts a machine out is ever forgotten."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.witness import EVERY_S, MAX_PAUSE_S, Witness
from relay.cluster.catching_up import LISTENING, LONG_PATIENCE_ROUNDS, PATIENCE_ROUNDS, UNACCOMPANIED, CatchUp
from relay.cluster.joining.messages import ClusterUpdate, Encrypted
from relay.cluster.roster import EtcdChoice, Gateway, Roster, Statement, Written
from relay.migrations.roster import successors_in

words, stamps = st.sampled_from("abc"), st.integers(0, 2)
rosters = st.builds(
    Roster,
    st.dictionaries(words, words),
    st.dictionaries(words, st.builds(Gateway, stamps, words, words)),
    st.frozensets(words),
    st.frozensets(words),
    stamps,
    st.booleans(),
    successors=st.dictionaries(words, st.builds(Gateway, stamps, words, words)),
    statements=st.dictionaries(words, st.builds(Statement, stamps, words, st.booleans(), stamps)),
    usage_logs=st.dictionaries(words, st.builds(Written, stamps, words, words)),
    removed_on=st.dictionaries(words, words),
    restored=st.frozensets(st.tuples(words, words, words)),
)


def after_starts(*starts: tuple[str, str], roster: Roster | None = None) -> Roster:
    """Each is a gateway's name, and its address."""
    roster = roster or Roster()
    for name, address in starts:
        roster = roster.merge(roster.announcement(name, address, address, now_s=0))
    return roster


@given(rosters, rosters, rosters)
def test_neither_the_order_of_merging_nor_repeating_it_matters(a: Roster, b: Roster, c: Roster) -> None:
    merged = a.merge(b).merge(c)

    assert merged == c.merge(b.merge(a)) == merged.merge(a)
    assert merged.current_gateways == c.merge(b.merge(a)).current_gateways
    assert merged.removed >= a.removed and merged.revoked >= a.revoked
    assert not merged.current_gateways.keys() & a.removed


def test_a_gateway_that_lost_its_disk_gives_way_to_the_new_one_at_its_address() -> None:
    roster = after_starts(("z-old", "here"), ("a-new", "here"))

    assert roster.current_gateways == {"a-new": roster.gateways["a-new"]}


def test_it_stays_away_when_the_new_one_moves_unless_it_comes_back_itself() -> None:
    moved = after_starts(("old", "here"), ("new", "here"), ("new", "there"))

    assert list(moved.current_gateways) == ["new"]
    assert list(after_starts(("old", "here"), roster=moved).current_gateways) == ["new", "old"]


def test_so_does_one_that_gave_way_before_the_upgrade() -> None:
    roster = Roster(gateways={"old": Gateway(1, "here", ""), "new": Gateway(2, "here", "")})

    roster = roster.merge(successors_in(roster))

    assert list(after_starts(("new", "there"), roster=roster).current_gateways) == ["new"]


def test_a_gateway_that_is_only_down_is_awaited_by_one_that_restarts_at_its_address() -> None:
    roster = after_starts(("a", "here"), ("b", "there"), ("a", "there"))
    catching_up = CatchUp("a", is_new=False, needs_company=False)

    for _ in range(PATIENCE_ROUNDS):
        catching_up.on_round(roster)

    assert "Start b" in (catching_up.problem(roster) or "")
    assert list(roster.reachable_gateways) == ["a"]


def test_a_lone_gateway_opens_without_a_silent_worker_that_it_does_not_need() -> None:
    roster = Roster(machines={"only": "", "silent": ""}, gateways={"only": Gateway(1, "here", "")})
    catching_up, problems = CatchUp("only", is_new=False, needs_company=False), []

    for _ in range(PATIENCE_ROUNDS):
        catching_up.on_round(roster)
        problems.append(catching_up.problem(roster))

    assert all(problems[:-1]) and problems[-1] is None


@pytest.mark.parametrize("worker", ["listed", "joined-after-the-backup"])
def test_it_waits_longer_for_the_word_of_a_worker_that_polls_but_not_for_ever(worker: str) -> None:
    roster = Roster(machines={"only": "", "listed": ""}, gateways={"only": Gateway(1, "here", "")})
    told, untold = (CatchUp("only", is_new=False, needs_company=False) for _ in range(2))
    for catching_up in told, untold:
        catching_up.on_poll(worker)
        for _ in range(LONG_PATIENCE_ROUNDS - 2):
            catching_up.on_round(roster)

    told.on_worker(worker)
    told.on_round(roster)
    untold.on_round(roster)
    assert told.problem(roster) is None and untold.problem(roster) == LISTENING

    untold.on_round(roster)
    assert untold.problem(roster) is None


def test_a_witness_pauses_by_the_number_of_workers_and_not_by_the_rosters_history(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path)
    folder.encrypted_roster.write_bytes(msgspec.msgpack.encode(Encrypted(b"digest", bytes(2**20))))
    witness = Witness(folder)
    assert witness.pause_s() == MAX_PAUSE_S

    witness.on_update("gateway", ClusterUpdate([], [], None, workers=2))
    witness.on_no_update()

    assert witness.pause_s() == EVERY_S


def test_a_witness_calls_every_gateway_within_its_longest_pause(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder, uncalled, paused_s = StateFolder(tmp_path), list("abcde"), list[float]()
    folder.worker.gateways.publish("\n".join(uncalled))
    witness, let_others_run = Witness(folder), asyncio.sleep
    witness.on_update("a", ClusterUpdate([], [], None, workers=10_000))
    witness.on_no_update()

    async def call(_tell: object, _control_servers: object, address: str) -> None:
        uncalled.remove(address)

    async def pause(seconds: float) -> None:
        paused_s.append(seconds)
        await let_others_run(0)
        if not uncalled:
            raise asyncio.CancelledError

    monkeypatch.setattr(asyncio, "to_thread", call)
    monkeypatch.setattr(asyncio, "sleep", pause)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(witness.run())

    assert sum(paused_s) <= MAX_PAUSE_S


def after_homecoming(name: str, *starts: tuple[str, str]) -> Roster:
    roster = after_starts(*starts, (name, "here"))
    return roster.merge(roster.homecoming(name))


def test_a_gateway_whose_disk_is_back_succeeds_its_stand_ins_for_good() -> None:
    for stand_ins in "s", "ss", "st", "sts":
        roster = after_homecoming("own", ("own", "here"), *((name, "here") for name in stand_ins))

        assert list(after_starts(("own", "there"), roster=roster).current_gateways) == ["own"]
        assert "s" in after_starts(("s", "there"), roster=roster).current_gateways


def test_it_succeeds_none_that_has_moved_there_or_away() -> None:
    replaced = ("own", "here"), ("new", "here"), ("other", "far")
    roster = after_homecoming("own", *replaced, ("new", "there"), ("other", "here"))

    assert list(roster.current_gateways) == ["new", "other", "own"]


def test_a_machine_asks_its_own_site_first_and_never_two_gateways_of_one_site_among_three() -> None:
    names = [f"{site}-{number}" for site in "abcd" for number in range(4)]
    roster = Roster(gateways={name: Gateway(0, name, "") for name in names})
    firsts = [roster.addresses_for(f"b-worker{number}")[:3] for number in range(100)]

    assert all(len({name[0] for name in each}) == 3 and each[0][0] == "b" for each in firsts)
    assert {name for each in firsts for name in each} == set(names)


def test_a_gateway_that_reaches_itself_by_another_address_is_no_company() -> None:
    roster = Roster(gateways={"a": Gateway(1, "host:7401", "")})
    catching_up = CatchUp("a", is_new=False, needs_company=True)

    for _ in range(PATIENCE_ROUNDS):
        catching_up.on_gateway(catching_up.standing(roster), roster)
        catching_up.on_round(roster)

    assert catching_up.problem(roster) == UNACCOMPANIED


def test_equal_rosters_have_one_digest_however_they_were_made() -> None:
    made = Roster({"here-1": ""}, removed=frozenset(), etcd_choice=EtcdChoice())
    assert made.digest() == made.merge(made).digest() == Roster({"here-1": ""}).digest()
