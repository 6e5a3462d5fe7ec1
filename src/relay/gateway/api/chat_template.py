"""A chat template, rendered as `transformers` renders it.

A template is a stranger's code, so it runs in a sandbox. Compiling it evaluates its constants, so even that
waits for the first request, whose helper process has limits. Its clock stands still unless the request sets
it: a stream resumed on another day must get the same prompt.
"""

import json
from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import cached_property
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension
from jinja2.nodes import Node
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from relay.errors import UserError
from relay.gateway.api.tools.syntax import format_of, reasoning_of
from relay.gateway.errors import bad_field

DEFAULT_NOW = "2024-07-26"  # The day that Llama 3's templates assume when they have no clock.
MAX_TEMPLATE_CHARS = 2**19  # Three times the longest that llama.cpp ships.

Turn = dict[str, Any]  # A message, in the form that templates expect.


class _GenerationTags(Extension):
    """`{% generation %}` marks the text that training learns from. It changes nothing of a prompt."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> list[Node]:
        next(parser.stream)
        return parser.parse_statements(("name:endgeneration",), drop_needle=True)


class _Sandbox(ImmutableSandboxedEnvironment):
    def is_safe_attribute(self, obj: object, attr: str, value: object) -> bool:
        """Kimi's templates keep a queue of calls."""
        return (type(obj) is list and attr in ("append", "pop")) or super().is_safe_attribute(
            obj, attr, value
        )


class ChatTemplate:
    def __init__(self, source: str, special_tokens: Mapping[str, str]) -> None:
        self.call_format = format_of(source)
        self.reasoning = reasoning_of(source)
        self.shows_tools = "tools" in source
        self._special_tokens = special_tokens
        self._sandbox = _Sandbox(
            trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols", _GenerationTags]
        )
        self._sandbox.filters["tojson"] = _to_json  # Jinja's own escapes for HTML.
        try:
            if len(source) > MAX_TEMPLATE_CHARS:
                raise ValueError(f"it has over {MAX_TEMPLATE_CHARS} characters")
            self._parsed = self._sandbox.parse(source)
        except jinja2.TemplateSyntaxError as error:
            problem = f"Line {error.lineno} of the chat template is wrong: {error}"
            raise UserError(f"{problem} Give another with --chat-template.") from None
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"Cannot read the chat template: {error}. Give another with --chat-template."
            ) from None

    @cached_property
    def _template(self) -> jinja2.Template:
        return self._sandbox.from_string(self._parsed, {"raise_exception": _refuse, **self._special_tokens})

    def render(self, turns: Sequence[Turn], /, **variables: object) -> str:
        try:
            now = datetime.fromisoformat(str(variables.get("now", DEFAULT_NOW)))
        except ValueError:
            raise bad_field("chat_template_kwargs", f"'now' must be a date, such as {DEFAULT_NOW}") from None
        try:
            return self._template.render({**variables, "messages": [*turns], "strftime_now": now.strftime})
        except (
            jinja2.TemplateError,
            SyntaxError,
            TypeError,
            ValueError,
            LookupError,
            ArithmeticError,
        ) as error:
            raise bad_field("messages", f"the model's chat template refuses them: {error}") from None


def _refuse(reason: str) -> NoReturn:
    raise jinja2.TemplateError(reason)


def _to_json(value: object, ensure_ascii: bool = False, **options: Any) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)
