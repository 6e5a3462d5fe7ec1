"""Anthropic's `context_management`. Old thoughts are cleared. Any other edit is refused once it is due."""

from typing import Annotated, Literal, Self

from pydantic import Field, model_validator

from relay.front.body.bodies import JsonObject
from relay.front.body.fields import Body, LenientBody, edit_is_due

_CLEAR_THINKING = "clear_thinking"
_USUAL_TRIGGER_TOKENS = {"clear_tool_uses": 100_000, "compact": 150_000}  # Of a kind not known, none.


class Amount(Body):
    type: Literal["input_tokens", "tool_uses", "thinking_turns", "all"]
    value: Annotated[int, Field(ge=0)] | None = None


class ContextEdit(LenientBody):
    type: str
    keep: Amount | Literal["all"] = Amount(type="thinking_turns", value=1)
    trigger: Amount | None = None

    @property
    def kind(self) -> str:
        """Without its date."""
        return self.type.rpartition("_")[0]

    @model_validator(mode="after")
    def _note(self) -> Self:
        return self if self.kind == _CLEAR_THINKING else self.ignoring(self.type)


class ContextEdits(Body):
    edits: list[ContextEdit] = []

    def applied(self, messages: list[JsonObject]) -> list[JsonObject]:
        """A turn is all that the assistant does between two of the user's messages."""
        keeps = [edit.keep for edit in self.edits if edit.kind == _CLEAR_THINKING]
        counts = [keep.value for keep in keeps if isinstance(keep, Amount) and keep.value is not None]
        turn, thinking_turns, edited = 0, set[int](), []
        for message in reversed(messages):
            turn += message["role"] == "user"
            if message.get("reasoning_content"):
                thinking_turns.add(turn)
            is_cleared = counts and len(thinking_turns) > min(counts)
            edited.append(message | {"reasoning_content": ""} if is_cleared else message)
        return edited[::-1]

    def check_none_is_due(self, input_tokens: int, tool_uses: int) -> None:
        for edit in (each for each in self.edits if each.kind != _CLEAR_THINKING):
            usual = Amount(type="input_tokens", value=_USUAL_TRIGGER_TOKENS.get(edit.kind, 0))
            trigger = edit.trigger or usual
            if (tool_uses if trigger.type == "tool_uses" else input_tokens) > (trigger.value or 0):
                raise edit_is_due(edit.type)
