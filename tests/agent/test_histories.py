"""Whatever befalls the gateways and their workers, nothing confirmed is lost while a witness survives."""

from collections.abc import Mapping, Sequence

import pytest
from msgspec.structs import replace

from relay.cluster.catching_up import CatchUp
from relay.cluster.keys.keyring import Keyring, Shard
from relay.cluster.roster import Roster
from relay.migrations.stored_keys import StoredKeys
from tools.histories import Rules, failure_of

pytestmark = pytest.mark.long

SEEDS = range(1000)


def first_failure(seeds: Sequence[int], rules: Rules) -> str | None:
    return next(filter(None, (failure_of(seed, rules) for seed in seeds)), None)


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


def revokes_keys_that_are_in_use(stored: StoredKeys) -> Keyring:
    return stored.converted().merge(Keyring.of(revoked=stored.records).shards)


def forgets_deletions(stored: StoredKeys) -> Keyring:
    return replace(
        stored, records={key: each for key, each in stored.records.items() if each.secret}
    ).converted()


def prefers_the_others_shards(ours: Keyring, theirs: Mapping[str, Shard]) -> Keyring:
    return Keyring(ours.shards | dict(theirs)) if theirs else ours


def believes_its_own_file(keys: Keyring, digest: str, own_file: Mapping[str, str] | None) -> object:
    return keys.look_up(digest) if own_file is None else own_file.get(digest)


@pytest.mark.parametrize(
    "rules",
    [
        Rules(catch_up=BelievesOneOther),
        Rules(catch_up=BelievesItIsAlone),
        Rules(convert=revokes_keys_that_are_in_use),
        Rules(convert=forgets_deletions),
        Rules(merge_keys=prefers_the_others_shards),
        Rules(covers=lambda *_: True),
        Rules(look_up=believes_its_own_file),
        Rules(are_workers_witnesses=False),
        Rules(may_select=lambda *_: True),
        Rules(confirms_all_keys=False),
    ],
)
def test_a_planted_bug_is_caught(rules: Rules) -> None:
    assert first_failure(SEEDS, rules)
