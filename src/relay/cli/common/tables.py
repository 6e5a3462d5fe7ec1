"""How the commands for operators print what `/admin` has answered."""

from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
from typer import Option

# Output that a program can read. There is no gain to measure, and no journal entry. Off because people read
# tables more easily. Turn it on in scripts.
AsJson = Annotated[bool, Option("--json", help="Print JSON.")]


def json_text(value: object) -> str:
    return msgspec.json.format(msgspec.json.encode(value)).decode()


def table(heading: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Plain columns, since there may be 200,000 rows, and scripts cut them."""
    lines = [heading, *rows]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def shown(tenant: str) -> str:
    """Without keys a client names its own, so the name may be empty, or hold what would drive a terminal."""
    return tenant if tenant.isprintable() and tenant.split() == [tenant] else ascii(tenant)
