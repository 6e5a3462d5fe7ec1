"""A chat template, rendered as `transformers` renders it.

A template is a stranger's code, so it runs in a sandbox. Compiling it evaluates its constants, so even that
waits for the first request, whose helper process has limits. Its clock stands still unless the request sets
it: a stream resumed on another day must get the same prompt.

The prompt that comes out knows which characters the template wrote: see `authorship`.
"""

import json
import re
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cached_property, lru_cache, partial, wraps
from typing import Any, NoReturn

import jinja2
from jinja2 import nodes
from jinja2.ext import Extension
from jinja2.nodes import Node
from jinja2.parser import Parser
from jinja2.runtime import Context
from jinja2.sandbox import ImmutableSandboxedEnvironment
from jinja2.visitor import NodeTransformer

from relay.errors import UserError
from relay.front.prompt.authorship import Authored, joined, own, plain, traced
from relay.gateway.errors import bad_field
from relay.grammar.calls.formats import format_of, reasoning_of

DEFAULT_NOW = "2024-07-26"  # The day that Llama 3's templates assume when they have no clock.
MAX_TEMPLATE_CHARS = 2**19  # Three times the longest that llama.cpp ships.
MAX_KEPT_LITERALS = 4096
_DICTS_OWN = frozenset(dir(dict))
_UNLESS_GIVEN = {"tools": None, "documents": None}  # To Jinja, an undefined name "is not none".

Turn = dict[str, Any]  # A message, in the form that templates expect.

# For each past call, gpt-oss's template looks through all later messages for a reply, which over an agent's
# thousand calls takes seconds. It learns the same from the last reply, or from any turn if none follows.
_SCAN_FOR_A_REPLY = re.compile(
    r"""(\{%-? for (\w+) in loop_messages\[loop\.index:\])(?= -?%\}\s*"""
    r"""\{%-? if \2\.role == 'assistant' and "tool_calls" not in \2 -?%\}\s*"""
    r"""\{%-? set \w+\.\w+ = true -?%\}\s*\{%-? endif -?%\}\s*\{%-? endfor)"""
)
_LAST_REPLY_ALONE = r"\1[-_from_last_reply:][:1]"


class _GenerationTags(Extension):
    """`{% generation %}` marks the text that training learns from. It changes nothing of a prompt."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> list[Node]:
        next(parser.stream)
        return parser.parse_statements(("name:endgeneration",), drop_needle=True)


class _OwnText(NodeTransformer):
    """Makes the template's literals its own, and has `~` keep track of them."""

    def visit_Const(self, node: nodes.Const) -> Node:
        return _filtered(node, "_own") if isinstance(node.value, str) else node

    def visit_TemplateData(self, node: nodes.TemplateData) -> Node:
        return _filtered(nodes.Const(node.data, lineno=node.lineno), "_own")

    def visit_Concat(self, node: nodes.Concat) -> Node:
        return _filtered(nodes.List([*map(self.visit, node.nodes)], lineno=node.lineno), "_joined")


def _filtered(node: nodes.Expr, name: str) -> Node:
    return nodes.Filter(node, name, [], [], None, None, lineno=node.lineno)


def _traced_filter(function: Callable[..., Any]) -> Callable[..., Any]:
    """Jinja passes some filters its own state first, which is no operand."""

    @wraps(function)
    def run(*operands: Any, **named: Any) -> Any:
        state = int(hasattr(function, "jinja_pass_arg"))
        return traced(partial(function, *operands[:state]), *operands[state:], **named)

    return run


class _Sandbox(ImmutableSandboxedEnvironment):
    intercepted_binops = frozenset("+*%")
    concat = staticmethod(joined)

    def __init__(self) -> None:
        super().__init__(
            trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols", _GenerationTags]
        )
        # Kimi's templates keep a queue of calls.
        self._is_safe: dict[tuple[type, str], bool] = {(list, "append"): True, (list, "pop"): True}
        self.filters["tojson"] = _to_json  # Jinja's own escapes for HTML.
        self.filters["safe"] = str  # And its own makes `+` escape the other side, whose length would change.
        self.filters = {name: _traced_filter(function) for name, function in self.filters.items()}
        # Taking the context keeps Jinja from folding these into plain strings as it compiles.
        literal = lru_cache(MAX_KEPT_LITERALS)(own)
        self.filters["_own"] = jinja2.pass_context(lambda _, text: literal(text))
        self.filters["_joined"] = jinja2.pass_context(lambda _, parts: joined(map(str, parts)))

    def call_binop(self, context: Context, operator: str, left: Any, right: Any) -> Any:
        if operator == "+" and {type(left), type(right)} <= {str, Authored}:
            return joined([left, right])
        if not isinstance(left, str) and not isinstance(right, str):
            return self.binop_table[operator](left, right)
        return traced(self.binop_table[operator], left, right)

    def getattr(self, obj: Any, attribute: str) -> Any:
        if (
            type(obj) is dict and attribute not in _DICTS_OWN
        ):  # As Jinja would, but for two exceptions raised.
            return obj[attribute] if attribute in obj else self.undefined(obj=obj, name=attribute)
        look_up = super().getattr
        if not isinstance(obj, Authored):
            return look_up(obj, attribute)
        if isinstance(found := look_up(plain(obj), attribute), jinja2.Undefined):
            return found
        return partial(
            traced, lambda text, *rest, **named: look_up(plain(text), attribute)(*rest, **named), obj
        )

    def is_safe_attribute(self, obj: object, attr: str, value: object) -> bool:
        """Jinja's own answer goes by the type, and is slow."""
        if (asked := (type(obj), attr)) not in self._is_safe:
            self._is_safe[asked] = super().is_safe_attribute(obj, attr, value)
        return self._is_safe[asked]


class ChatTemplate:
    def __init__(self, source: str, special_tokens: Mapping[str, str]) -> None:
        self.call_format = format_of(source)
        self.reasoning = reasoning_of(source)
        self.shows_tools = "tools" in source
        self.numbers_calls_by_turn = (
            "':' + loop.index0" in source
        )  # As Kimi K2's first does, whatever their ids.
        self._special_tokens = {name: own(text) for name, text in special_tokens.items()}
        self._sandbox = _Sandbox()
        try:
            if len(source) > MAX_TEMPLATE_CHARS:
                raise ValueError(f"it has over {MAX_TEMPLATE_CHARS} characters")
            source = _SCAN_FOR_A_REPLY.sub(_LAST_REPLY_ALONE, source)
            self._parsed = _OwnText().visit(self._sandbox.parse(source)).set_environment(self._sandbox)
        except jinja2.TemplateSyntaxError as error:
            problem = f"Line {error.lineno} of the chat template is wrong: {error}"
            raise UserError(f"{problem} Give another with --chat-template.") from None
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"Cannot read the chat template: {error}. Give another with --chat-template."
            ) from None

    @property
    def literals(self) -> list[str]:
        """All the text that it has to write with."""
        return [node.value for node in self._parsed.find_all(nodes.Const) if isinstance(node.value, str)]

    @cached_property
    def _template(self) -> jinja2.Template:
        return self._sandbox.from_string(self._parsed, {"raise_exception": _refuse, **self._special_tokens})

    def render(self, turns: Sequence[Turn], in_any_order: bool = False, /, **variables: object) -> str:
        try:
            now = datetime.fromisoformat(str(variables.get("now", DEFAULT_NOW)))
        except ValueError:
            raise bad_field("chat_template_kwargs", f"'now' must be a date, such as {DEFAULT_NOW}") from None
        messages = [turn | {"role": own(turn["role"])} for turn in turns]  # Some make a token of the role.
        variables |= {"messages": messages, "strftime_now": now.strftime}
        variables |= {"raise_exception": _refuse_unless_for_order} if in_any_order else {}
        render = partial(self._template.render, _from_last_reply=len(turns) - last_reply(turns))
        try:
            with suppress(TypeError):  # Hermes' templates go through the tools, even if there are none.
                return render(_UNLESS_GIVEN | variables)
            return render(variables)
        except (
            jinja2.TemplateError,
            SyntaxError,
            TypeError,
            ValueError,
            LookupError,
            ArithmeticError,
            RecursionError,  # Hermes' templates, for a parameter that has a list of types.
        ) as error:
            raise bad_field("messages", f"the model's chat template refuses them: {error}") from None


def last_reply(turns: Sequence[Turn]) -> int:
    """The place of the assistant's last turn without calls, or the one before the first."""
    replies = (
        at for at, turn in enumerate(turns) if turn["role"] == "assistant" and "tool_calls" not in turn
    )
    return max(replies, default=-1)


def _refuse(reason: str) -> NoReturn:
    raise jinja2.TemplateError(reason)


def _refuse_unless_for_order(reason: str) -> str:
    """Mistral's templates want the user and the assistant to take turns, but can write any order."""
    return "" if "must alternate" in reason else _refuse(reason)


def _to_json(value: object, ensure_ascii: bool = False, **options: Any) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)
