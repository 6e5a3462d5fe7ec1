"""Fill-in-the-middle prompts, which ask a model for the text between a prefix and a suffix."""

from collections.abc import Sequence
from typing import NamedTuple

from relay.front.prompt.served_model import ServedModel
from relay.gateway.errors import bad_field

_BAR, _SPACE = "\N{FULLWIDTH VERTICAL LINE}", "\N{LOWER ONE EIGHTH BLOCK}"


class FimTokens(NamedTuple):
    prefix: str
    suffix: str
    middle: str
    repository: str = ""
    file: str = ""
    padding: str = ""


# Qwen's, StarCoder's and DeepSeek's.
_KNOWN_TOKENS = (
    FimTokens(
        "<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|repo_name|>", "<|file_sep|>", "<|fim_pad|>"
    ),
    FimTokens("<fim_prefix>", "<fim_suffix>", "<fim_middle>", "<repo_name>", "<file_sep>", "<fim_pad>"),
    FimTokens(*(f"<{_BAR}fim{_SPACE}{word}{_BAR}>" for word in ("begin", "hole", "end"))),
)


class OtherFile(NamedTuple):
    name: str
    text: str


def fim_tokens_of(model: ServedModel) -> FimTokens | None:
    """The model's FIM tokens, with "" for any that it lacks. None if it cannot fill in."""
    for known in _KNOWN_TOKENS:
        fim_tokens = FimTokens(*(mark if model.token_named(mark) is not None else "" for mark in known))
        if fim_tokens.prefix and fim_tokens.suffix and fim_tokens.middle:
            return fim_tokens
    return None


def required_fim_tokens(model: ServedModel, field: str) -> FimTokens:
    if (fim_tokens := fim_tokens_of(model)) is None:
        raise bad_field(field, f"'{model.name}' has no fill-in tokens", "unsupported_parameter")
    return fim_tokens


def gap(fim_tokens: FimTokens, prefix: str, suffix: str) -> str:
    return f"{fim_tokens.prefix}{prefix}{fim_tokens.suffix}{suffix}{fim_tokens.middle}"


def repository(fim_tokens: FimTokens, files: Sequence[OtherFile]) -> str:
    """What goes before the gap, laid out as llama.cpp does it."""
    opening = f"{fim_tokens.repository}myproject\n" if fim_tokens.repository else ""
    if not fim_tokens.file:
        return opening + "".join(f"\n\n--- snippet ---\n\n{file.text}" for file in files)
    return opening + "".join(f"{fim_tokens.file}{name}\n{text}" for name, text in (*files, ("filename", "")))


def ends_of_gap(fim_tokens: FimTokens, model: ServedModel) -> frozenset[int]:
    """After any of these, a model goes on to another file."""
    marks = filter(None, (fim_tokens.repository, fim_tokens.file, fim_tokens.padding))
    return frozenset(token for token in map(model.token_named, marks) if token is not None)
