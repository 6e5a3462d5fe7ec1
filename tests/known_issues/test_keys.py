"""Keys that work, though they should not."""

from pathlib import Path

from relay.cluster.keys.keyring import digest_of
from relay.coordinator.keys.keys_file import KeysFile
from tests.known_issues.marks import known_issue

KEY = "sk-5d1c7e90ab34f268"


@known_issue("S412")
def test_a_file_that_is_still_being_written_at_the_start_gives_no_key_half_a_tenant(tmp_path: Path) -> None:
    with (path := tmp_path / "keys").open("w") as writer:
        writer.write(f"{KEY} ac")
        writer.flush()

        assert KeysFile(path).tenants.get(digest_of(KEY)) != "ac"
