"""`relay keys revoke -` ends every key that it is given, or names the line that it could not read."""

from contextlib import suppress
from unittest.mock import Mock

import pytest

from relay.cli.common.piped_keys import Piped, read_piped
from relay.cluster.keys.key_commands import KeyInfo
from relay.cluster.keys.keyring import digest_of, id_of
from relay.errors import UserError

ONE, TWO, IN_A_FILE = "sk-5d1c7e90ab34f268", "sk-91b0c4d7e2a6f353", "sk-0c7f3a5b8d2e6149"
TENANTS = {ONE: "acme-2", TWO: "globex", "Production": "keys"}


def key_id(key: str) -> str:
    return id_of(digest_of(key))


def read(text: str) -> Piped:
    return read_piped(text, lambda: [KeyInfo(key_id(key), tenant, False) for key, tenant in TENANTS.items()])


def test_ids_keys_and_lines_of_a_file_are_each_read_as_what_they_are() -> None:
    text = f"# Leaked.\r\n{key_id(TWO).upper()}\n\n{ONE} acme-2\n{IN_A_FILE}\tbob # laptop\nProduction"

    assert read(text) == ([key_id(TWO)], list(map(digest_of, (ONE, IN_A_FILE, "Production"))), [])


@pytest.mark.parametrize("between", [" ", "\t", ",", ":", "|", " acme-2 "])
@pytest.mark.parametrize(
    "words", [(ONE, TWO), (key_id(ONE), key_id(TWO)), (ONE, IN_A_FILE), (ONE, "Production")]
)
def test_two_on_one_line_are_refused(words: tuple[str, str], between: str) -> None:
    with pytest.raises(UserError, match=r"nothing was revoked.*\(line 2\)"):
        read(f"{TWO}\n{between.join(words)}\n")


@pytest.mark.parametrize("word", [key_id(IN_A_FILE), key_id(ONE)[:12]])
def test_an_id_that_the_cluster_lacks_does_not_pass_for_a_key(word: str) -> None:
    assert read(word).doubts == ["line 1"]


@pytest.mark.parametrize("prefix", ["keys:", "3:", "etc/keys.txt:3:", "-", "+"])
@pytest.mark.parametrize("key", [ONE, IN_A_FILE, "Production"])
def test_what_grep_or_diff_puts_before_a_key_does_not_pass_for_part_of_it(prefix: str, key: str) -> None:
    with suppress(UserError):
        assert read(f"{prefix}{key} bob").doubts == ["line 1"]


@pytest.mark.parametrize("prefix", ["2-", "keys-", "etc/api-keys.txt-2-"])
@pytest.mark.parametrize("key", [ONE, IN_A_FILE, "Production"])
def test_nor_does_what_grep_puts_before_a_line_of_context(prefix: str, key: str) -> None:
    with suppress(UserError):
        assert read(f"{prefix}{key} bob").doubts == ["line 1"]


def test_keys_with_hyphens_are_revoked_though_the_gateway_is_too_far_behind_to_list_any() -> None:
    keys, every_key = (
        [f"0c7f3a5b-8d2e-4149-91b0-c4d7e2a6f35{n}" for n in "12"],
        Mock(side_effect=UserError("no")),
    )

    assert read_piped("\n".join(keys), every_key) == ([], [*map(digest_of, keys)], [])
    assert every_key.call_count == 1


@pytest.mark.parametrize("key", ["+Zk3u9Qm1x7VbT0aLw5e", "team:0c7f3a5b8d2e6149zz"])
def test_a_files_key_may_begin_as_if_they_had(key: str) -> None:
    assert read(f"{key} bob") == ([], [digest_of(key)], [])


def test_a_key_is_revoked_without_asking_a_gateway_that_may_be_behind_for_its_list() -> None:
    assert read_piped(ONE, pytest.fail) == ([], [digest_of(ONE)], [])


def test_a_key_that_is_too_short_to_work_holds_up_no_other() -> None:
    assert read(f"sk-1234\n{ONE}\n") == ([], [digest_of("sk-1234"), digest_of(ONE)], [])
