"""A message's content as text, whatever blocks it has, and in whichever dialect.

What must always hold: no type of block is refused. A client sends its whole history with each turn, so one
refusal would end the session. What is text is shown, and the model is told in words of what it cannot see.
"""

import base64
import json
import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Annotated, Any, Literal

from pydantic import BeforeValidator, Field

from relay.front.body.fields import PastBody

_TEXTS = ("text", "input_text", "output_text", "reasoning_text", "summary_text")
_THOUGHTS = ("thinking", "redacted_thinking")
_MEDIA = {
    **dict.fromkeys(("image", "image_url", "input_image", "computer_screenshot"), "A picture"),
    **dict.fromkeys(("audio", "audio_url", "input_audio"), "A recording"),
    **dict.fromkeys(("video", "video_url", "input_video", "input_video_reference"), "A video"),
    **dict.fromkeys(("document", "file", "input_file", "container_upload"), "A file"),
}
_ENCODED = re.compile(r"data:[^,]{0,256};base64,[A-Za-z0-9+/=]*+|[A-Za-z0-9+/=]{1024,}+")
_PRINTED = ("stdout", "stderr", "output", "logs", "text")  # These are text, whatever they look like.
_ENCODED_TEXT = re.compile(r"data:(?:text/[^,]*|application/(?:json|xml|yaml)[^,]*);base64,")
_FOR_SERVERS = re.compile(r"type|id|call_id|tool_use_id|cache_control|signature|encrypted_.*")


class TextPart(PastBody):
    type: Literal["text", "input_text", "output_text", "reasoning_text", "summary_text"]
    text: str


def text_part(text: str, *ignored: str) -> TextPart:
    return TextPart(type="text", text=text).ignoring(*ignored)


def as_text(block: object) -> TextPart:
    unseen: list[str] = []
    return text_part(_words(block, unseen), *unseen)


def others_as_text(*known: str) -> BeforeValidator:
    """For a block that may be of any type: text, one of these, or one that is put into words."""

    def read(block: object) -> object:
        if isinstance(block, str):
            return text_part(block)
        kind = block.get("type") if isinstance(block, dict) else None
        return as_text(block) if isinstance(kind, str) and kind not in (*_TEXTS, *known) else block

    return BeforeValidator(read)


Content = str | Annotated[list[Annotated[TextPart, others_as_text()]], Field(fail_fast=True)]


class ThinkingPart(PastBody):
    type: Literal["thinking", "redacted_thinking"]
    thinking: Content = ""


MessageContent = (
    str
    | Annotated[
        list[Annotated[TextPart | ThinkingPart, Field(discriminator="type"), others_as_text(*_THOUGHTS)]],
        Field(fail_fast=True),
    ]
)


def flatten(content: str | Collection[object]) -> str:
    """Its text, without its thoughts and calls."""
    if isinstance(content, str):
        return content
    return "\n".join(part.text for part in content if isinstance(part, TextPart))


def thought_in(content: str | Collection[object]) -> str:
    parts = () if isinstance(content, str) else content
    return "".join(flatten(part.thinking) for part in parts if isinstance(part, ThinkingPart))


def cannot_see(what: str) -> str:
    return f"[{what} was here. You read only text, so you cannot see it.]"


def _words(block: Any, unseen: list[str]) -> str:
    """Adds to `unseen` the type of each block that the model is not shown as its sender meant."""
    match block:
        case str():
            return block
        case list():
            return "\n".join(_words(each, unseen) for each in block)
        case {"type": kind, "text": str(text)} if kind in _TEXTS:
            return text
        case {"type": "refusal", "refusal": str(text)}:
            return text
        case {"type": "tool_reference", "tool_name": str(name)}:
            return f"You can call {name}."
        case {"type": "search_result", "content": content} | {
            "type": "document",
            "source": {"type": "text", "data": content} | {"type": "content", "content": content},
        }:
            unseen += ["citations"] * (block.get("citations") == {"enabled": True})
            return _titled(block, _words(content, unseen))
        case {"type": str(kind)} if kind in _MEDIA:
            file = block["file"] if isinstance(block.get("file"), dict) else block
            if (held := _text_of_file(file.get("file_data"))) is None:
                unseen.append(kind)
            return _titled(file, cannot_see(_MEDIA[kind]) if held is None else held)
        case {"type": str(kind)}:
            unseen.append(kind)
            shown = {name: each for name, each in block.items() if not _FOR_SERVERS.fullmatch(name)}
            said = _words(shown, unseen)
            return cannot_see(f"An item of the type {kind}") if said == "{}" else f"[{kind}: {said}]"
        case _:
            return json.dumps(_readable(block, unseen), ensure_ascii=False)


def _titled(block: Mapping[str, object], text: str) -> str:
    about = {name: block.get(name) for name in ("filename", "title", "source", "context")}
    lines = [f"{name.title()}: {each}" for name, each in about.items() if each and isinstance(each, str)]
    return "\n".join([*lines, text])


def _text_of_file(data: object) -> str | None:
    if isinstance(data, str) and (head := _ENCODED_TEXT.match(data)):
        with suppress(ValueError):
            return base64.b64decode(data[head.end() :]).decode("utf-8-sig")
    return None


def _readable(value: object, unseen: list[str]) -> object:
    """JSON, without what is encoded or encrypted."""
    match value:
        case {"type": str(kind)} if kind in _MEDIA:
            return _words(value, unseen)
        case dict():
            return {
                name: each if name in _PRINTED and isinstance(each, str) else _readable(each, unseen)
                for name, each in value.items()
                if each is not None and not name.startswith("encrypted_")
            }
        case list():
            return [_readable(each, unseen) for each in value]
        case str() if encoded := _ENCODED.match(value):
            unseen.append("base64")
            return cannot_see("Encoded data") + value[encoded.end() :]
        case _:
            return value
