"""Tells a key from the other words of a file of keys: titles, headers and tenants' names. No I/O.

Anyone could guess those, so none of them is ever a key, wherever it was written or stored.
"""

import re

GUESSABLE_BELOW_CHARS = 16
RANDOM_RUN_CHARS = 8  # Of letters and digits. Nearly every generated key has one.

_RUN = re.compile(r"[A-Za-z0-9]+")
_WORD = re.compile(r"[A-Za-z][a-z]*(?:[A-Z][a-z]{2,})*|[A-Z]+")
_NAME = re.compile(rf"(?![0-9a-f]{{12}})(?:{_WORD.pattern})?[0-9]{{0,8}}")
_NUMBER_OR_DATE = re.compile(r"\W*[0-9]{1,4}(?:\W[0-9]{1,4}){0,2}\W*")
# `sk-alice` and `alice-key` say that they are keys.
_MARKS = frozenset({"sk", "key", "token", "secret"})
# `api_key` and `x-access-token` name a column.
_OF_HEADERS = _MARKS - {"sk"} | {
    *("api", "apikey", "keys", "tokens", "id", "x", "access", "auth", "bearer", "value"),
    *("client", "customer", "tenant"),
}


def is_readable(text: str) -> bool:
    """Whether it is made of words and short numbers, as no generated key is."""
    return all(len(run) < GUESSABLE_BELOW_CHARS and _NAME.fullmatch(run) for run in _RUN.findall(text))


def is_generated(text: str) -> bool:
    return any(len(run) >= RANDOM_RUN_CHARS and not _NAME.fullmatch(run) for run in _RUN.findall(text))


def is_plain_word(text: str) -> bool:
    """Or a number, a date or a column's name, with any punctuation around it."""
    if not is_readable(text):
        return False
    runs = _RUN.findall(text)
    is_one_word = len(runs) == 1 and _WORD.fullmatch(runs[0])
    return bool(is_one_word or _NUMBER_OR_DATE.fullmatch(text)) or _OF_HEADERS.issuperset(
        map(str.lower, runs)
    )


def may_be_a_name(text: str) -> bool:
    """Such as `acme-corp`, which only its place in a file tells from a weak key."""
    return is_readable(text) and not _is_marked(text)


def why_no_key(key: str, tenant: str = "") -> str | None:
    """Said of a line that has these. None if it does give a key."""
    if any(_is_more_of_a_key(word, than=key) for word in tenant.split()):
        return "seems to have its key second"
    return "begins with a plain word, which is no key" if is_plain_word(key) else None


def _is_more_of_a_key(word: str, *, than: str) -> bool:
    if _is_marked(than):
        return False
    if len(word) < GUESSABLE_BELOW_CHARS or not is_generated(word):
        return word.startswith("sk-") and is_readable(than)
    if word.startswith(("sk-", "relay-")):
        return not than.startswith("relay-")
    return len(than) < GUESSABLE_BELOW_CHARS or not is_generated(than)


def _is_marked(text: str) -> bool:
    return not _MARKS.isdisjoint(_RUN.findall(text.lower()))
