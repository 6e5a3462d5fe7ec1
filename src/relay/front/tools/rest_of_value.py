"""Whether the text after a call may be the rest of one of its values, which held the call's closing marks.

If so, the call is not whole: an error is better than half a command. `journal/bugs/w1-faulty-tool-calls.md`
has the outputs that each rule is for.
"""

import re
from itertools import accumulate

from relay.grammar.calls.formats import NOT_PROSE, Marks, lines_of
from relay.grammar.calls.values import decoded

_ESCAPE = re.compile(r"\\.")
_END_OF_STRING = re.compile(r'"\s*[,:}\]]')
_STRING = r'"(?:[^"\\]|\\.)*+"'
_FLAT_OBJECT = re.compile(rf'{{\s*+{_STRING}\s*+:(?:{_STRING}|[^{{}}"\\])*+}}')
# The brace that ends a call's arguments has the last quote of a value before it, so it is none of these.
_PAIR_WITHOUT_QUOTES = re.compile(r'{[^{}"]*+}')
_MAX_NESTING = 8  # Of the JSON that prose after a call is known to quote.
# The brace after an object's last value, and what a reader takes in place of a closing mark.
_UNMARKED_END = re.compile(
    rf'(?:["\d\]}}]|true|false|null)\s*+}}(?:\s*+(?:\Z|<)|[^\S\n]*+\n\s*+[^{re.escape(NOT_PROSE)}])'
)
_FENCED = re.compile(r"^ *+```.*?\n *+```", re.DOTALL | re.MULTILINE)
_BEFORE_CODE = re.compile(r"\n[^\S\n]*+(?=[^\w\s<]|[\d_])")


def is_rest_of_call(text: str, marks: Marks) -> bool:
    """Whether the call could as well end in this text, which would then begin inside one of its values."""
    if marks.parameter:
        return marks.parameter[0] in text or marks.parameter[2].strip() in text
    if not (end_of_string := _END_OF_STRING.search(text)):
        return False
    outside_strings = "".join(_ESCAPE.sub("", text).split('"')[1::2])
    lacks_its_marks = any(map(_closes_unopened, (text, outside_strings)))
    return lacks_its_marks or _has_end_of_call(text, end_of_string.start(), marks)


def _has_end_of_call(text: str, start: int, marks: Marks) -> bool:
    """It counts nothing that opens, since a faulty value's quotes and braces need not pair up."""
    has_braces = text.count("}", start) >= (2 if marks.named is None else 1)
    if not marks.end_call:
        return has_braces and not _quotes_one_object(text)
    closing = "|".join(map(re.escape, lines_of(marks.end_call, marks.end)))
    if re.search(rf"}}\s*({closing})", text[start:]):
        return True
    # Between two fences, a line that begins with no letter is more of the code, and no prose after a call.
    text = _FENCED.sub(lambda block: _BEFORE_CODE.sub("\n;", block[0]), text)
    for whole in (_PAIR_WITHOUT_QUOTES, _FLAT_OBJECT):  # In this order: the second takes quotes away.
        for _ in range(_MAX_NESTING):  # A call may lack its closing mark, but prose may quote whole objects.
            text = whole.sub("0", text)
    return has_braces and bool(_UNMARKED_END.search(text))


def _quotes_one_object(text: str) -> bool:
    """Whether all of its braces and quotes belong to one object of strict JSON, which has a member."""
    before, brace, rest = text.partition("{")
    inside, _, after = rest.rpartition("}")
    quoted = decoded(brace + inside + "}")
    return isinstance(quoted, dict) and bool(quoted) and not set(before + after) & set('{}"')


def _closes_unopened(text: str) -> bool:
    return any(
        depth < 0 for depth in accumulate(1 if each == "{" else -1 for each in re.findall("[{}]", text))
    )
