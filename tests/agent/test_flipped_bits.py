"""No flipped bit in a gateway's roster or keys is read as an edit, which would spread to them all (P8)."""

import asyncio
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.catching_up import CatchUp
from relay.cluster.keys.keyring import Issue, Keyring
from relay.cluster.merging import canonical
from relay.cluster.roster import Roster

POOL = Pool(Phase.OPEN, 1, "0" * 16, ("toy",), lineage=1)
ROSTER = Roster(removed=frozenset({"perth-1"}), catalog=Catalog({POOL.id: POOL}))
KEYS = Keyring.of({"0" * 64: Issue(1, "acme")}, revoked=["00" + "1" * 62])


def flips_of(path: Path) -> Iterator[None]:
    whole = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for bit in range(8 * len(whole)):
            file.seek(0)
            file.write((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
            yield


def test_a_file_is_read_as_it_was_written_or_not_at_all(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path)
    folder.save_roster(ROSTER)
    folder.save_keys(KEYS)
    assert (folder.roster, folder.keys) == (ROSTER, KEYS)

    assert all(folder.roster in (ROSTER, Roster()) for _ in flips_of(folder.roster_file))
    assert all(folder.keys in (KEYS, Keyring()) for _ in flips_of(folder.keys_folder / "00.json"))


def test_a_damaged_roster_is_kept_for_a_person_to_repair(tmp_path: Path) -> None:
    (folder := StateFolder(tmp_path)).save_roster(ROSTER)
    folder.roster_file.write_text(damaged := folder.roster_file.read_text().replace("perth-1", "perth-0"))

    assert [path.read_text() for path in folder.set_aside_damaged()] == [damaged]


def test_a_roster_that_is_put_back_is_merged_before_a_running_gateway_writes_over_it(tmp_path: Path) -> None:
    folder, changed = StateFolder(tmp_path), asyncio.Event()
    rule = CatchUp("a", is_new=True, needs_company=False)
    gossiper = Gossiper(folder, "a", rule, Mock(), Mock(), lambda *_: changed.set())
    folder.roster_file.write_bytes(canonical(ROSTER))

    async def run() -> None:
        running = asyncio.create_task(gossiper.run())
        await asyncio.wait_for(changed.wait(), 60)
        running.cancel()

    asyncio.run(run())

    assert folder.roster == gossiper.roster == ROSTER


def test_a_file_from_before_checksums_opens_whole(tmp_path: Path) -> None:
    (folder := StateFolder(tmp_path)).roster_file.write_bytes(canonical(ROSTER))

    assert (folder.set_aside_damaged(), folder.roster) == ([], ROSTER)
