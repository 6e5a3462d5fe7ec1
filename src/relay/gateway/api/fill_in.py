"""Prompts that ask a model for the text between a prefix and a suffix."""

from collections.abc import Sequence
from typing import NamedTuple

from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field

_BAR, _SPACE = "\N{FULLWIDTH VERTICAL LINE}", "\N{LOWER ONE EIGHTH BLOCK}"


class Marks(NamedTuple):
    prefix: str
    suffix: str
    middle: str
    repository: str = ""
    file: str = ""
    padding: str = ""


_KNOWN_MARKS = (
    Marks(
        "<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|repo_name|>", "<|file_sep|>", "<|fim_pad|>"
    ),  # Qwen
    Marks(
        "<fim_prefix>", "<fim_suffix>", "<fim_middle>", "<repo_name>", "<file_sep>", "<fim_pad>"
    ),  # StarCoder
    Marks(*(f"<{_BAR}fim{_SPACE}{word}{_BAR}>" for word in ("begin", "hole", "end"))),  # DeepSeek
)


class OtherFile(NamedTuple):
    name: str
    text: str


def marks_of(model: ServedModel) -> Marks | None:
    """With "" for any that the model lacks."""
    for known in _KNOWN_MARKS:
        marks = Marks(*(mark if model.token_named(mark) is not None else "" for mark in known))
        if marks.prefix and marks.suffix and marks.middle:
            return marks
    return None


def required_marks(model: ServedModel, field: str) -> Marks:
    if (marks := marks_of(model)) is None:
        raise bad_field(field, f"'{model.name}' has no fill-in tokens", "unsupported_parameter")
    return marks


def gap(marks: Marks, prefix: str, suffix: str) -> str:
    return f"{marks.prefix}{prefix}{marks.suffix}{suffix}{marks.middle}"


def repository(marks: Marks, files: Sequence[OtherFile]) -> str:
    """What goes before the gap, laid out as llama.cpp does it."""
    opening = f"{marks.repository}myproject\n" if marks.repository else ""
    if not marks.file:
        return opening + "".join(f"\n\n--- snippet ---\n\n{file.text}" for file in files)
    return opening + "".join(f"{marks.file}{name}\n{text}" for name, text in (*files, ("filename", "")))
