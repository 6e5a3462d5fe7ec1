"""The spellings of a string that llguidance forbids: `\\/`, a raw DEL, and any escape in a listed value.

`ANY` is the body of a Lark terminal, and the functions `of_` give others. What must always hold: these
match no string that the schema forbids.
"""

import json
import re
from collections.abc import Mapping
from typing import Any

from relay.grammar.lark.schema_numbers import copy_of, subschemas

_ESCAPE = r'\\(["\\\/bfnrt]|u([0-9a-cefA-CEF]H|[dD][0-7]|[dD][89abAB]HH\\u[dD][c-fC-F])HH)'
ANY = rf'/"([^"\\\x00-\x1f]|{_ESCAPE.replace("H", "[0-9a-fA-F]")})*"/'
_OFTEN_ESCAPED = re.compile(r"(/|[^\x00-\x7e]+)")

_GROUP, _OCTET = "[0-9a-fA-F]{1,4}", "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])"
# What may stand before a dotted tail: six groups, or fewer and `::`.
_SIX_GROUPS = "|".join(
    [f"({_GROUP}:){{6}}", f"::({_GROUP}:){{0,5}}"]
    + [f"({_GROUP}:){{{count}}}:({_GROUP}:){{0,{5 - count}}}" for count in range(1, 6)]
)
_DATE, _TIME = "(#Y(#M)?(#D)?|#M(#D)?|#D)", r"T(#H(#M)?(#(\.#)?S)?|#M(#(\.#)?S)?|#(\.#)?S)"
# The values of a `format` that llguidance's regex lacks. A duration is as ISO 8601 and Pydantic have it.
_FORMATS = {
    "ipv6": rf"^({_SIX_GROUPS})({_OCTET}\.){{3}}{_OCTET}$",
    "duration": f"^-?P({_DATE}({_TIME})?|{_TIME})$".replace("#", "[0-9]+"),
}


def of_text(text: str) -> str:
    """Slashes may be escaped, as PHP does it, and so may each run that is not ASCII, as Python does."""
    pieces = _OFTEN_ESCAPED.split(json.dumps(text, ensure_ascii=False))
    written = [json.dumps(each, ensure_ascii=False) for each in pieces]
    for at in range(1, len(pieces), 2):
        escaped = json.dumps(pieces[at])[1:-1].replace("/", r"\/")
        forms = dict.fromkeys([pieces[at], escaped, escaped.upper().replace("U", "u")])
        written[at] = f"({' | '.join(json.dumps(each, ensure_ascii=False) for each in forms)})"
    return " ".join(each for each in written if each != '""').replace("\x7f", r"\u007f")


def of_list(values: list[Any]) -> str:
    """Or "", if nothing is lacking."""
    return " | ".join(of_text(each) for each in values if isinstance(each, str) and has_escapes(each))


def has_escapes(text: str) -> bool:
    return bool(_OFTEN_ESCAPED.search(text))


def with_whole_formats(schema: Mapping[str, Any]) -> dict[str, Any]:
    for holder in [*subschemas(copy := copy_of(schema))]:
        pattern, parts = _FORMATS.get(str(holder.get("format"))), holder.get("allOf", [])
        if pattern and isinstance(parts, list):
            holder["allOf"] = [*parts, {"anyOf": [{"format": holder.pop("format")}, {"pattern": pattern}]}]
    return copy
