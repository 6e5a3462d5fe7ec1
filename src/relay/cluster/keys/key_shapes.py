"""Tells a key from the other words of a file of keys: titles, headers and tenants' names. No I/O.

Anyone could guess those, so none of them is ever a key, wherever it was written or stored.
"""

import re

MIN_KEY_CHARS = 16  # A shorter key can be found from its digest or its id, by trying them all.
RANDOM_RUN_CHARS = 8  # Of letters and digits. Nearly every generated key has one.
RANDOM_CHARS = 12  # In all. Even a UUID has so many, and a name such as `b2b-prod-8f3a9c21` has not.
PASSPHRASE_WORDS = 4
KEY_SECOND = "seems to have its key second"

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
    return all(len(run) < MIN_KEY_CHARS and _NAME.fullmatch(run) for run in _RUN.findall(text))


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
    """Said of a line that has these. A key that is not made of words is one, whatever its tenant is."""
    if is_readable(key) and any(_is_more_of_a_key(word, than=key) for word in tenant.split()):
        return KEY_SECOND
    return "begins with a plain word, which is no key" if is_plain_word(key) else None


def may_be_swapped(key: str, tenant: str) -> bool:
    """Reason enough to have a file's writer look again, but not to refuse a key that is stored."""
    if not _is_like_a_key(tenant):
        return False
    is_short = len(key) < MIN_KEY_CHARS and not _is_marked(key)
    return is_short or (tenant.startswith("sk-") and not key.startswith(("sk-", "relay-")))


def _is_more_of_a_key(word: str, *, than: str) -> bool:
    if not _is_like_a_key(word):
        return word.startswith("sk-") and not _is_marked(than)
    is_a_name = not _is_marked(than) and len(_RUN.findall(than)) < PASSPHRASE_WORDS
    is_weak = len(than) < MIN_KEY_CHARS or not any(map(str.isdigit, than))
    has_a_long_run = max(map(len, _RUN.findall(word))) >= MIN_KEY_CHARS
    return is_a_name or word.startswith("sk-") or (is_weak and has_a_long_run)


def _is_like_a_key(word: str) -> bool:
    random_chars = sum(len(run) for run in _RUN.findall(word) if not _NAME.fullmatch(run))
    return len(word) >= MIN_KEY_CHARS and random_chars >= RANDOM_CHARS


def _is_marked(text: str) -> bool:
    return not _MARKS.isdisjoint(_RUN.findall(text.lower()))
