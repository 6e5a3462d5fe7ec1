"""Whatever befalls three gateways and their workers, nothing confirmed is lost while a witness survives."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from relay.control.joining.catching_up import CatchUp
from relay.control.joining.keyring import Key, Keyring, digest_of, parse
from relay.control.joining.keys_file import Edit, KeysFile, Kind
from relay.control.joining.roster import Roster
from tools.histories import Rules, failure_of

SEEDS = range(1000)


def first_failure(seeds: Sequence[int], rules: Rules) -> str | None:
    return next(filter(None, (failure_of(seed, rules) for seed in seeds)), None)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("first", SEEDS[::250])
def test_no_confirmed_change_is_lost_or_undone(first: int) -> None:
    failure = first_failure(SEEDS[first : first + 250], Rules())

    assert failure is None, failure


class BelievesOneOther(CatchUp):
    def problem(self, roster: Roster) -> str | None:
        return None if len(self._met & roster.gateways.keys()) > 1 else super().problem(roster)


class BelievesItIsAlone(CatchUp):
    def problem(self, roster: Roster) -> str | None:
        return super().problem(roster) if len(roster.current_gateways) > 1 else None


def takes_any_text_for_an_edit(taken: KeysFile, text: str, written_ns: int, kind: Kind) -> Edit:
    edit = taken.edit(text, written_ns, kind)
    gone = {digest_of(key): Key(2) for key in taken.listed.keys() - parse(text).keys()}
    return edit._replace(change=edit.change.merge(Keyring(records=gone)))


def forgets_what_it_wrote_in(taken: KeysFile, text: str, written_ns: int, kind: Kind) -> Edit:
    return replace(taken, arrivals=()).edit(text, written_ns, kind)


def takes_a_backup_for_new(taken: KeysFile, text: str, written_ns: int, kind: Kind) -> Edit:
    return taken.edit(text, max(written_ns, taken.written_ns), kind)


def prefers_the_others_keys(ours: Roster, theirs: Roster) -> Roster:
    return replace(
        ours.merge(theirs), api_keys=Keyring(records=ours.api_keys.records | theirs.api_keys.records)
    )


@pytest.mark.parametrize(
    "rules",
    [
        Rules(catch_up=BelievesOneOther),
        Rules(catch_up=BelievesItIsAlone),
        Rules(edit=takes_any_text_for_an_edit),
        Rules(edit=forgets_what_it_wrote_in),
        Rules(edit=takes_a_backup_for_new),
        Rules(merge=prefers_the_others_keys),
        Rules(are_workers_witnesses=False),
    ],
)
def test_a_planted_bug_is_caught(rules: Rules) -> None:
    assert first_failure(SEEDS, rules)


def test_nor_by_an_editor_that_puts_a_byte_order_mark_before_the_version_line() -> None:
    assert failure_of(104_518, Rules()) is None
