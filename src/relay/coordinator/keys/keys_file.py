"""A file of API keys, as --api-keys and `relay keys import` take it. Relay never writes one.

A line is `KEY TENANT` or `KEY`, and a `#` that begins a word begins a remark. Any other line gives no key.
It is named by its number and never quoted, since it may hold one.
"""

import asyncio
import hashlib
import re
from collections.abc import Container, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from relay.cluster.keys.key_commands import some_of
from relay.cluster.keys.key_shapes import (
    KEY_SECOND,
    MIN_KEY_CHARS,
    is_generated,
    is_readable,
    may_be_a_name,
    may_be_swapped,
    why_no_key,
)
from relay.cluster.keys.keyring import MAX_KEYS, digest_of, id_of, is_tenant
from relay.errors import UserError

LOOK_EVERY_S = 0.2
SETTLE_S = 0.1  # For a writer that empties the file before it fills it.
TOO_SHORT = f"has a key of under {MIN_KEY_CHARS} characters, which could be guessed"

_REMARK = re.compile(r"(?:^|\s)#.*")
# What a header can carry, less what would make it a comment, a section, a placeholder, a cell or a setting.
_KEY = re.compile(r"""(?!//|/\*|<!--|\[.*]$|<.*>$)(?=.*[A-Za-z0-9])(?:(?![,;"'`=])[!-~])+(?<!:)=*""")
_BLOCK_MARK = re.compile(r"(?:^|\s)(?P<opening>/\*|<!--)|\*/|-->")
_DIVIDER = re.compile(r"[:|]")
_MAY_BE_A_TITLE = "may be a title, since it is made of words and stands above a generated key"


class Line(Struct, frozen=True, gc=False):
    """What one line says. A blank one has no key, and nor has a flawed one."""

    key: str = ""
    digest: str = ""
    tenant: str = ""
    flaw: str | None = None
    may_be_a_title: bool = False
    opens_block: bool | None = None  # Of comment. False if it closes one.


class Listing(NamedTuple):
    lines: list[Line]
    numbers: dict[str, int]  # Of the line that gives each key, by the key's digest.
    flaws: list[str]

    def items(self) -> Iterator[tuple[int, Line]]:
        return ((number, self.lines[number - 1]) for number in self.numbers.values())


def _listing_of(lines: list[Line], taken: Container[str] = ()) -> Listing:
    """A key that is `taken` already is no title, but a start could not know that, so it is still named."""
    numbers, flaws = dict[str, int](), []
    for number, (line, flaw) in enumerate(zip(lines, _flaws_in_place(lines), strict=True), 1):
        if flaw:
            flaws.append(f"line {number} {flaw}")
        gives_key = line.key and (not flaw or (flaw == _MAY_BE_A_TITLE and line.digest in taken))
        if gives_key and lines[(first := numbers.setdefault(line.digest, number)) - 1].tenant != line.tenant:
            flaws.append(f"line {number} has the key of line {first}, with another tenant")
    return Listing(lines, numbers, flaws)


def _flaws_in_place(lines: list[Line]) -> Iterator[str | None]:
    """Each line's own, or one that it has by where it stands."""
    generated = (at for at in reversed(range(len(lines))) if is_generated(lines[at].key))
    last_generated, is_in_block = next(generated, 0), False
    for at, line in enumerate(lines):
        if line.key and is_in_block:
            yield "is inside a /* or <!-- comment"
        elif line.may_be_a_title and at < last_generated:
            yield _MAY_BE_A_TITLE
        else:
            yield line.flaw
        is_in_block = is_in_block if line.opens_block is None else line.opens_block


def words_of(text: str) -> list[str]:
    return _REMARK.sub("", text).split()


def parse_line(text: str) -> Line:
    if not (words := words_of(text)):
        return Line()
    if flaw := _flaw_in(*words):
        marks = [bool(mark["opening"]) for mark in _BLOCK_MARK.finditer(" ".join(words))]
        return Line(flaw=flaw, opens_block=marks[-1] if marks else None)
    digest = digest_of(words[0])
    tenant = words[1] if words[1:] else id_of(digest)
    return Line(words[0], digest, tenant, may_be_a_title=may_be_a_name(words[0]))


def _flaw_in(key: str, tenant: str = "", *rest: str) -> str | None:
    if any("\ufffd" in word or "\0" in word for word in (key, tenant, *rest)):
        return "is not UTF-8 text"
    is_odd_tenant = tenant and (not is_tenant(tenant) or _BLOCK_MARK.search(tenant) or _DIVIDER.match(tenant))
    if rest or is_odd_tenant or not _KEY.fullmatch(key):
        return "is not KEY or KEY TENANT"
    first, *others = _DIVIDER.split(key)
    if others and (not tenant or (is_readable(others[-1]) and is_generated(first))):
        return "seems to have : or | in place of the space before its tenant"
    if may_be_swapped(key, tenant):
        return KEY_SECOND
    return why_no_key(key, tenant) or (TOO_SHORT if len(key) < MIN_KEY_CHARS else None)


def read_lines(path: Path) -> dict[int, Line]:
    """Those that give a key, by their numbers. Raises UserError unless every line is plain."""
    try:
        listing = _listing_of([parse_line(each) for each in _text_of(path).split("\n")])
    except OSError as error:
        raise UserError(
            f"Cannot read {path} ({error.strerror}). Check --api-keys, or the command's FILE."
        ) from None
    if listing.flaws:
        raise UserError(
            f"{path}: {some_of(listing.flaws)}. Write KEY TENANT on each line, and # before a remark. "
            "`openssl rand -hex 16` prints a good key."
        )
    if not listing.numbers:
        raise UserError(f"{path} holds no API key. Write one on each line, as KEY or KEY TENANT.")
    if len(listing.numbers) > MAX_KEYS:
        raise UserError(f"{path} has {len(listing.numbers):,} keys, and the limit is {MAX_KEYS:,}.")
    return dict(listing.items())


def read_keys(path: Path) -> dict[str, str]:
    """Each key's tenant, for a client. Raises UserError."""
    return {line.key: line.tenant for line in read_lines(path).values()}


class KeysFile:
    """The keys that a file lists now. While it is missing it lists none."""

    def __init__(self, path: Path) -> None:
        self.path, self.tenants, self.problem = path, dict[str, str](), ""
        self.digest = b""
        self._text: str | None = ""
        self._parsed: dict[str, Line] = {}  # By their texts, so that an edit parses only what it changed.
        self._ends_its_lines = False  # Some tools never end the last.
        self.look()
        self._ends_its_lines = (self._text or "\n").endswith("\n")

    @property
    def is_missing(self) -> bool:
        return self._text is None

    async def follow(self) -> None:
        """For ever. A large file takes a while, so this reads it in a thread."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if await asyncio.to_thread(self._read) != self._text:
                await asyncio.sleep(SETTLE_S)
                await asyncio.to_thread(self.look)

    def look(self) -> None:
        if (text := self._read()) == self._text:
            return
        self._ends_its_lines |= _finishes_a_line(text or "", of=self._text or "")
        texts = (text or "").split("\n")
        lines = [self._parsed.get(each) or parse_line(each) for each in texts]
        listing, last = _listing_of(lines, self.tenants), lines[-1]
        self._parsed = dict(zip(texts, lines, strict=True))
        tenants, flaws = {line.digest: line.tenant for _, line in listing.items()}, listing.flaws
        is_new = (
            listing.numbers.get(last.digest) == len(lines) and self.tenants.get(last.digest) != last.tenant
        )
        if is_new and self._ends_its_lines:
            del tenants[last.digest]
            flaws.append(f"line {len(lines)} has no line break yet, so it may be half written")
        if text is None:
            self.problem = f"{self.path} is missing or cannot be read, so this gateway takes none of its keys"
        else:
            self.problem = (
                f"Some lines of {self.path} give no key, or would stop a start: {some_of(flaws)}"
                if flaws
                else ""
            )
        self.digest = hashlib.sha256(repr(sorted(tenants.items())).encode()).digest()
        self._text, self.tenants = text, tenants

    def _read(self) -> str | None:
        try:
            return _text_of(self.path)
        except (FileNotFoundError, PermissionError, IsADirectoryError, NotADirectoryError):
            return None
        except OSError:  # Out of descriptors, say, which tells nothing of the file.
            return self._text


def _finishes_a_line(text: str, *, of: str) -> bool:
    """Whether it shows that the earlier text was cut in the middle of a line."""
    rest, line_break, _ = text[len(of) :].partition("\n")
    return bool(of and not of.endswith("\n") and text.startswith(of) and rest and line_break)


def _text_of(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig", errors="replace")
