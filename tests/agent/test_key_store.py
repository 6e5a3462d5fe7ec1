"""What a gateway confirms is on its disk, whatever has happened to the files since it wrote them."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.key_store import KeyStore
from relay.cluster.keys.keyring import Issue, Keyring

KEPT, REVOKED, FORGOTTEN = (f"00{digit * 62}" for digit in "123")  # All of one shard.
EARLIER = Keyring.of({KEPT: Issue(1, "alice"), REVOKED: Issue(1, "bob")})
LATER = EARLIER.merge(Keyring.of(revoked=[REVOKED]).shards)

HARMS: dict[str, Callable[[StateFolder], object]] = {
    "lost": lambda folder: (folder.keys_folder / "00.json").unlink(),
    "torn": lambda folder: (folder.keys_folder / "00.json").write_text('{"issued": {'),
    "old": lambda folder: folder.save_keys(EARLIER),
}


def after(harm: Callable[[StateFolder], object], path: Path) -> tuple[Keyring, Keyring]:
    """What is in memory and on disk, once a revocation has been confirmed again."""
    folder = StateFolder(path)

    async def confirm_twice() -> Keyring:
        store = KeyStore(folder)
        await store.merge(LATER.shards)
        assert await store.save()
        harm(folder)
        assert await store.save()
        return store.keys

    return asyncio.run(confirm_twice()), folder.keys


@pytest.mark.parametrize("how", HARMS)
def test_a_file_that_is_harmed_is_written_again_before_a_change_is_confirmed(
    how: str, tmp_path: Path
) -> None:
    assert after(HARMS[how], tmp_path) == (LATER, LATER)


def test_a_backup_that_is_put_back_meanwhile_adds_its_keys_and_revives_none(tmp_path: Path) -> None:
    backup = EARLIER.merge(Keyring.of({FORGOTTEN: Issue(1, "carol")}).shards)

    in_memory, on_disk = after(lambda folder: folder.save_keys(backup), tmp_path)

    assert in_memory == on_disk and dict(on_disk.in_use()).keys() == {KEPT, FORGOTTEN}
