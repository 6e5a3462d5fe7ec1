"""Copies of the keys agree however they meet, a revocation is for ever, and a change costs one shard."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relay.cluster.joining import encryption
from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys import key_commands
from relay.cluster.keys.key_commands import CreateKey, ImportedKey, RevokeKeys
from relay.cluster.keys.key_lists import KeyList, KeyLists
from relay.cluster.keys.keyring import (
    MAX_KEYS,
    MAX_ROUND_TRIPS,
    Issue,
    Keyring,
    Offer,
    Shard,
    digest_of,
    id_of,
)
from relay.cluster.roster import Roster
from relay.errors import UserError
from relay.migrations.encrypted import decrypt_copy

SECRET = b"the authority's"
FIRST, SECOND, THIRD = map(digest_of, ("first", "second", "third"))
BOTH = Keyring.of({FIRST: Issue(1, "alice"), SECOND: Issue(1, "bob")})

words, numbers = st.sampled_from("abc"), st.integers(0, 2)
lists = st.builds(
    KeyLists, st.frozensets(st.builds(KeyList, numbers, words, st.tuples(st.tuples(words, words)))), numbers
)
issues = st.builds(Issue, numbers, words, revision=numbers)
shards = st.builds(Shard, st.dictionaries(words, issues), st.frozensets(words), lists)


def many(count: int, start: int = 0) -> Keyring:
    return Keyring.of({digest_of(str(number)): Issue(1, "many") for number in range(start, start + count)})


def call_gateway(
    held: dict[str, Encrypted], copy: encryption.EncryptedCopy
) -> tuple[dict[str, Encrypted], int]:
    """A worker that knows nothing new. Returns what it then holds, and the bytes of content moved."""
    answer, moved_bytes = dict[str, Encrypted](), 0
    for _ in range(MAX_ROUND_TRIPS):
        shown = encryption.to_show(held, answer)
        answer = copy.answer(shown, roster_has_keys=False)
        held = encryption.after_answer(held, shown, answer)
        moved_bytes += sum(len(part.content) for part in (*shown.values(), *answer.values()))
    assert not answer
    return held, moved_bytes


@given(shards, shards, shards)
def test_neither_the_order_of_merging_nor_the_wire_changes_a_shard(a: Shard, b: Shard, c: Shard) -> None:
    merged, other = a.merge(b).merge(c), c.merge(b.merge(a))
    received = msgspec.json.decode(msgspec.json.encode(other), type=Shard)

    assert merged.hash == other.hash == received.hash
    assert merged.merge(a) is merged
    assert not merged.in_use.keys() & (a.revoked | b.revoked | c.revoked)


def test_two_copies_that_differ_everywhere_agree_within_the_limit_on_round_trips() -> None:
    copies, hashes, covered = [many(2000), many(2000, 2000)], None, []
    for turn in range(2 * MAX_ROUND_TRIPS):
        offer = copies[turn % 2].offer(hashes)
        copies[1 - turn % 2], hashes = copies[1 - turn % 2].merge(offer.shards), offer.hashes
        covered.append((copies[1 - turn % 2].covers(offer), copies[1 - turn % 2].count_in_use() == 4000))

    assert copies[0] == copies[1] == many(4000)
    assert all(has_all for is_covered, has_all in covered if is_covered) and covered[-1][0]


def test_one_change_moves_one_shard_in_gossip_and_to_a_worker() -> None:
    before, roster = many(5000), Roster()
    after = before.merge(Keyring.of(revoked=[digest_of("7")]).shards)
    held, all_bytes = call_gateway({}, last := encryption.EncryptedCopy(roster, before, SECRET))

    held, moved_bytes = call_gateway(held, encryption.EncryptedCopy(roster, after, SECRET, last))

    assert list(after.offer(before.hashes).shards) == [digest_of("7")[:2]]
    assert moved_bytes < all_bytes / 50
    assert decrypt_copy(held, SECRET).keys == after


def test_a_worker_can_forge_no_part_and_drops_one_that_cannot_be_opened() -> None:
    held, _ = call_gateway({}, copy := encryption.EncryptedCopy(Roster(), BOTH, SECRET))
    forged, _ = call_gateway({}, encryption.EncryptedCopy(Roster(), many(1), b"another's"))
    swapped = {ROSTER: held[FIRST[:2]], SECOND[:2]: held[FIRST[:2]]}

    assert decrypt_copy(forged, SECRET) == decrypt_copy(swapped, SECRET) == (Roster(), Keyring(), False)
    assert call_gateway(forged, copy)[0].keys() == held.keys()


def test_a_shards_name_from_the_wire_leads_to_no_other_file() -> None:
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(b'{"shards": {"../roster": {}}}', type=Offer)


def test_a_revocation_holds_though_its_gateway_was_cut_off_while_the_key_was_imported_again() -> None:
    ours = BOTH.merge(Keyring.of(revoked=key_commands.select(BOTH, RevokeKeys(ids=[id_of(SECOND)]))).shards)
    theirs = Keyring().merge(key_commands.import_keys(Keyring(), [ImportedKey(SECOND, "bob")], 9)[0].shards)

    for met in ours.merge(theirs.shards), theirs.merge(ours.shards):
        assert met.look_up(SECOND) is met.look_up(SECOND, {SECOND: "bob"}) is None
        assert met.look_up(FIRST) == Issue(1, "alice")


@pytest.mark.parametrize(
    ("key", "reason"), [(FIRST, "cannot change its tenant"), (SECOND, "never taken again")]
)
def test_an_import_names_the_line_of_a_revoked_key_or_of_a_new_tenant(key: str, reason: str) -> None:
    keys = BOTH.merge(Keyring.of(revoked=[SECOND]).shards)

    with pytest.raises(UserError, match=rf"{reason} \(line 2\)"):
        key_commands.import_keys(keys, [ImportedKey(THIRD, "carol", 1), ImportedKey(key, "bob", 2)], 9)


def test_an_import_makes_no_admin_and_unmakes_none() -> None:
    keys = Keyring.of({FIRST: Issue(5, "ops", is_admin=True)})

    change, counts = key_commands.import_keys(keys, [ImportedKey(FIRST, "ops"), ImportedKey(THIRD, "ops")], 1)

    assert (counts.added, counts.known) == (1, 1)
    assert {key: each.is_admin for key, each in keys.merge(change.shards).in_use()} == {
        FIRST: True,
        THIRD: False,
    }
    assert key_commands.select(keys.merge(change.shards), RevokeKeys(not_in=[])) == {THIRD}


def test_the_keys_file_is_read_only_to_select_by_tenant() -> None:
    readings = [{THIRD: "only-in-the-file"}]

    for request in RevokeKeys(ids=[id_of(SECOND)]), RevokeKeys(sha256=[SECOND]):
        assert key_commands.select(BOTH, request, readings.pop) == {SECOND}

    assert key_commands.select(BOTH, RevokeKeys(tenant="only-in-the-file"), readings.pop) == {THIRD}


def test_a_key_that_is_given_as_an_id_is_neither_kept_nor_repeated() -> None:
    with pytest.raises(UserError, match="relay keys revoke -") as refusal:
        key_commands.select(BOTH, RevokeKeys(ids=[THIRD]))

    assert THIRD[:8] not in str(refusal.value)


@pytest.mark.long
def test_a_full_cluster_takes_no_more_keys_until_one_is_revoked() -> None:
    full = many(MAX_KEYS)

    with pytest.raises(UserError, match="200,000 keys"):
        key_commands.create(full, CreateKey("alice"), FIRST, 1)
    with pytest.raises(UserError, match="200,000 keys"):
        key_commands.import_keys(full, [ImportedKey(FIRST)], 1)

    ended = key_commands.select(full, RevokeKeys(sha256=[digest_of("7"), SECOND]))
    assert key_commands.create(
        full.merge(Keyring.of(revoked=ended).shards), CreateKey("alice"), FIRST, 1
    ).shards
