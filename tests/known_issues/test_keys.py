"""Keys that work, or can be found, though they should not."""

from relay.control.joining.keyring import digest_of
from relay.migrations.stored_keys import StoredKeys
from tests.known_issues.marks import known_issue

KEY = "sk-5d1c7e90ab34f268"
DIGEST = digest_of(KEY)


@known_issue("S410")
def test_a_backup_of_the_file_does_not_bring_back_a_key_that_was_deleted_under_0_3() -> None:
    upgraded = StoredKeys(2, "sk-91b0c4d7e2a6f353 kept\n").converted()

    assert upgraded.look_up(DIGEST, own_file={DIGEST: "deleted"}) is None
