"""What `relay keys revoke -` reads.

A word that is misread would be revoked as a key, while the key that was meant lived on. So each must be an id
or a key of the cluster's, or else one that a file could list, whatever its length.
"""

import re
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from relay.cluster.keys.key_commands import KeyInfo, some_of
from relay.cluster.keys.key_shapes import is_plain_word
from relay.cluster.keys.keyring import ID_DIGITS, digest_of, id_of
from relay.coordinator.keys.keys_file import TOO_SHORT, parse_line, words_of
from relay.errors import UserError

_LIKE_AN_ID = re.compile(rf"[0-9a-f]{{{ID_DIGITS // 2},{ID_DIGITS}}}", re.IGNORECASE)
_PREFIXED = re.compile(r"(?:.*:|[+-])(.+)")  # As by grep, or by diff.
_ALWAYS_KEYS = ("sk-", "relay-")


class Piped(NamedTuple):
    ids: list[str]
    digests: list[str]
    doubts: list[str]  # The lines that are taken for keys, but may be a file's key's id, or have a prefix.


def read_piped(text: str, every_key: Callable[[], Iterable[KeyInfo]]) -> Piped:
    """Raises UserError. The cluster is asked only in doubt, since a gateway that is behind lists nothing."""
    tenants = cache(lambda: {each.id: each.tenant for each in every_key()})
    ids_if_listed = cache(lambda: _ids_if_listed(tenants))
    piped, unclear = Piped([], [], []), []
    for number, words in enumerate(map(words_of, text.splitlines()), 1):
        if not words:
            continue
        word, *rest = words
        is_like_an_id, own_id = _LIKE_AN_ID.fullmatch(word), id_of(digest_of(word))
        key_id = word.lower() if is_like_an_id and word.lower() in tenants() else own_id
        if rest and not _is_tenant(rest, key_id, tenants()):
            unclear.append(f"line {number}")
        elif key_id != own_id:
            piped.ids.append(key_id)
        elif parse_line(" ".join(words)).flaw not in (None, TOO_SHORT) and key_id not in tenants():
            unclear.append(f"line {number}")
        else:
            piped.digests.append(digest_of(word))
            is_doubtful = is_like_an_id or _hides_a_key(word, tenants) or _is_context(word, ids_if_listed)
            if is_doubtful and not tenants().get(key_id):
                piped.doubts.append(f"line {number}")
    if unclear:
        raise UserError(f"nothing was revoked: each line must be one key or id alone ({some_of(unclear)})")
    if not (piped.ids or piped.digests):
        raise UserError("standard input held no key")
    return piped


def _hides_a_key(word: str, tenants: Callable[[], dict[str, str | None]]) -> bool:
    return (prefixed := _PREFIXED.fullmatch(word)) is not None and _is_a_key(prefixed[1], tenants)


def _is_context(word: str, ids: Callable[[], Collection[str]]) -> bool:
    """Grep ends the prefix of a line of context with a hyphen, which keys and files' names may have too."""
    tails = (word[at + 1 :] for at, letter in enumerate(word) if letter == "-")
    return any(_is_a_key(each, tuple if word.startswith(_ALWAYS_KEYS) else ids) for each in tails)


def _is_a_key(word: str, ids: Callable[[], Collection[str]]) -> bool:
    return word.startswith(_ALWAYS_KEYS) or any(each in ids() for each in (word, id_of(digest_of(word))))


def _ids_if_listed(tenants: Callable[[], Collection[str]]) -> Collection[str]:
    """A hyphen is too common to fail a revocation at a gateway that is behind."""
    with suppress(UserError):
        return tenants()
    return ()


def _is_tenant(words: list[str], key_id: str, tenants: dict[str, str | None]) -> bool:
    """Whether what follows a key is certainly no second one, as in a line from a file of keys."""
    if len(words) > 1 or id_of(digest_of(words[0])) in tenants:
        return False
    return words[0] == tenants.get(key_id) or is_plain_word(words[0])
