"""The forms in which models write reasoning and tool calls."""

from collections.abc import Iterable
from enum import StrEnum
from typing import Literal, NamedTuple

THINK, END_THINK = "<think>", "</think>"
CALL, END_CALL = "<tool_call>", "</tool_call>"
MESSAGE, END_MESSAGE = "<|message|>", "<|end|>"  # Harmony's. Each message has a header before it.
HEADER_MARKS = ("<|start|>", "<|channel|>")
SEPARATORS = (",", ";")  # One may part two calls that share a tag.
# The members of a call that is a JSON object, beside its name. A note means nothing to us.
ARGUMENTS_KEYS, NOTE_KEYS = ("arguments", "parameters"), ("id", "type")
# After JSON with no closing mark, a line that begins with one of these may be more of it, and is no prose.
NOT_PROSE = '"\\,:;<[]{}'
PYTHON_TAG = "<|python_tag|>"  # Llama 3 may write it before a call.
PYTHON_WORDS = {"True": "true", "False": "false", "None": "null"}


class CallFormat(StrEnum):
    TAGGED_JSON = "tagged_json"  # Hermes, Qwen 2.5 and Qwen 3.
    XML = "xml"  # Qwen3-Coder and Qwen 3.5.
    BARE_JSON = "bare_json"  # Llama 3, whose whole reply is a call.
    GLM = "glm"
    GLM_4_7 = "glm_4_7"
    MINIMAX = "minimax"
    DEEPSEEK = "deepseek"
    DEEPSEEK_R1 = "deepseek_r1"  # And V3 before V3.1.
    KIMI = "kimi"
    MISTRAL = "mistral"
    MISTRAL_LIST = "mistral_list"  # Nemo and older.
    HARMONY = "harmony"


class Marks(NamedTuple):
    """Calls are `begin`, then each `call` NAME `named` ARGUMENTS `end_call` with `between` them, then `end`.

    That is the canonical spelling. A model may write any white space, or none, for a newline.
    """

    signs: tuple[str, ...]  # A chat template that has all of these writes this format.
    call: str = ""
    named: str | None = None  # None if a call is one JSON object with its name inside. `#` is a number.
    end_call: str = ""
    begin: str = ""
    between: str | None = ""  # None if there is only ever one call.
    end: str = ""
    # Unless arguments are JSON: what comes before a parameter's name, before its value, after it, and then.
    parameter: tuple[str, str, str, str] | None = None
    has_python_words: bool = False  # Its template writes a parameter's true, false and null as Python does.
    namespace: str = ""  # Before each name.
    around_thought: tuple[str, str] | None = None  # The white space, if it is not `THOUGHTS`'.
    call_id: str = ""  # What the model expects a past call to be known by.

    @property
    def opening(self) -> list[str]:
        """The marks before a call. It may begin at any of them."""
        return lines_of(self.begin.removesuffix("["), self.call)

    @property
    def quoted_whole(self) -> tuple[str, str] | None:
        """The tags around calls, if a call may also begin at a later mark, which is no tag.

        Between quotes of these two, that mark is quoted too.
        """
        is_wrapped = self.parameter and len(self.opening) > 1
        return (self.opening[0], lines_of(self.end_call, self.end)[-1]) if is_wrapped else None

    @property
    def is_numbered(self) -> bool:
        return "#" in (self.named or "")

    @property
    def name_ends(self) -> str:
        """The characters at which a name ends that follows `call`."""
        return "\n<[{" + ("" if self.is_numbered else (self.named or "")[:1])

    @property
    def after_name(self) -> list[str]:
        """What shows a tool's name to begin a call, though it lacks a `call` of its own before it."""
        named = self.named or ""
        if not self.parameter:
            return [named.partition("#")[0], "{"]
        is_in_tag = bool(named.strip())
        return (
            []
            if is_in_tag
            else [line + tag for line in ("", "\n") for tag in (self.parameter[0], self.end_call)]
        )

    @property
    def after_value(self) -> list[str]:
        """A value's closing tag ends it only if one of these comes next, another call's name, or nothing."""
        assert self.parameter
        return [self.parameter[0], *lines_of(self.end_call, self.end), *self.opening]

    def neighbours(self, tools: Iterable[str]) -> list[str]:
        """How a call begins that shares its opening mark with the one before. It names a known tool."""
        return [self.namespace + name + end for name in tools for end in self.after_name]

    @property
    def after_parameter_name(self) -> list[str]:
        return lines_of(self.parameter[1].replace("><", ">\n<")) if self.parameter else []


def _deepseek(words: str) -> str:
    bar, space = "\N{FULLWIDTH VERTICAL LINE}", "\N{LOWER ONE EIGHTH BLOCK}"
    return f"<{bar}tool {words}{bar}>".replace(" ", space)


# The first whose signs fit is taken.
MARKS = {
    CallFormat.XML: Marks(
        ("tools", CALL, "<function="),
        f"{CALL}\n<function=",
        ">\n",
        f"</function>\n{END_CALL}",
        between="\n",
        parameter=("<parameter=", ">\n", "\n</parameter>", "\n"),
        has_python_words=True,
    ),
    CallFormat.GLM_4_7: Marks(
        ("<|observation|>", "</arg_key><arg_value>"),
        CALL,
        "",
        END_CALL,
        parameter=("<arg_key>", "</arg_key><arg_value>", "</arg_value>", ""),
        around_thought=("", ""),
    ),
    CallFormat.GLM: Marks(
        ("<|observation|>", "<arg_key>"),
        CALL,
        "\n",
        END_CALL,
        between="\n",
        parameter=("<arg_key>", "</arg_key>\n<arg_value>", "</arg_value>", "\n"),
        around_thought=("\n", "\n"),
    ),
    CallFormat.MINIMAX: Marks(
        ("<minimax:tool_call>",),
        '<invoke name="',
        '">\n',
        "</invoke>\n",
        begin="<minimax:tool_call>\n",
        end="</minimax:tool_call>",
        parameter=('<parameter name="', '">', "</parameter>", "\n"),
    ),
    CallFormat.DEEPSEEK_R1: Marks(
        (_deepseek("sep"), "```json"),
        f"{_deepseek('call begin')}function{_deepseek('sep')}",
        "\n```json\n",
        f"\n```{_deepseek('call end')}",
        begin=_deepseek("calls begin"),
        between="\n",
        end=_deepseek("calls end"),
    ),
    CallFormat.DEEPSEEK: Marks(
        (_deepseek("sep"),),
        _deepseek("call begin"),
        _deepseek("sep"),
        _deepseek("call end"),
        begin=_deepseek("calls begin"),
        around_thought=("", ""),
        end=_deepseek("calls end"),
    ),
    CallFormat.KIMI: Marks(
        ("<|tool_call_argument_begin|>",),
        "<|tool_call_begin|>",
        ":#<|tool_call_argument_begin|>",
        "<|tool_call_end|>",
        begin="<|tool_calls_section_begin|>",
        end="<|tool_calls_section_end|>",
        namespace="functions.",
        around_thought=("", ""),
        call_id="functions.{name}:{index}",
    ),
    CallFormat.MISTRAL: Marks(("[TOOL_CALLS]", "[ARGS]"), "[TOOL_CALLS]", "[ARGS]", call_id="call{index:05}"),
    CallFormat.MISTRAL_LIST: Marks(
        ("[TOOL_CALLS]",), begin="[TOOL_CALLS][", between=", ", end="]", call_id="call{index:05}"
    ),
    CallFormat.HARMONY: Marks(
        ("<|channel|>", MESSAGE),
        "to=functions.",
        f" <|constrain|>json{MESSAGE}",
        begin="<|channel|>commentary ",
        between=None,
    ),
    CallFormat.BARE_JSON: Marks(("tools", "<|start_header_id|>", '"parameters": '), between=None),
    CallFormat.TAGGED_JSON: Marks(("tools", CALL), f"{CALL}\n", None, f"\n{END_CALL}", between="\n"),
}


class Thought(NamedTuple):
    begin: str
    end: str
    then: str = ""
    answer: str = ""  # What opens a reply that is no call, whether or not there was a thought.
    is_spelled: bool = False  # Ordinary tokens opened it, so they may end it too.


# Whether the output begins with reasoning: never, because the prompt opened it, or if it opens it itself.
Reasoning = Literal["none", "open", "possible", "continued", "bracketed", "open_bracket", "harmony"]
THOUGHTS: dict[Reasoning, Thought] = {
    "open": Thought("", END_THINK, "\n\n"),
    "possible": Thought(THINK, END_THINK, "\n\n"),
    "continued": Thought("", END_THINK, "\n\n", is_spelled=True),
    "bracketed": Thought("[THINK]", "[/THINK]"),
    "open_bracket": Thought("", "[/THINK]", is_spelled=True),
    "harmony": Thought(
        f"<|channel|>analysis{MESSAGE}", END_MESSAGE, "<|start|>assistant", f"<|channel|>final{MESSAGE}"
    ),
}
# The thoughts that a model opens itself, and what each is once a message that is continued has opened it.
OPENED: dict[Reasoning, Reasoning] = {"possible": "continued", "bracketed": "open_bracket"}


def around_thought(thought: Thought, form: CallFormat) -> tuple[str, str]:
    """What a grammar puts before a thought, and after it."""
    return MARKS[form].around_thought or ("", thought.then)


def lines_of(*marks: str) -> list[str]:
    """The parts of these marks between which any white space may come."""
    return [line.strip() for mark in marks for line in mark.split("\n") if line]


def format_of(template: str) -> CallFormat | None:
    """The one that a chat template writes past calls in, if we can read it."""
    form = next(
        (form for form, marks in MARKS.items() if all(sign in template for sign in marks.signs)), None
    )
    is_other = form is CallFormat.TAGGED_JSON and any(
        sign in template for sign in ("<arg_key>", "invoke name")
    )
    return None if is_other else form


def reasoning_of(template: str) -> Reasoning:
    """How its model may open a thought."""
    if format_of(template) is CallFormat.HARMONY:
        return "harmony"
    return "possible" if END_THINK in template else "bracketed" if "[THINK]" in template else "none"
