"""A Hugging Face folder's tokenizer: `tokenizer.json`, with the tokens that the files beside it declare."""

import reprlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NotRequired, TypedDict

import msgspec
from msgspec import Struct
from tokenizers import AddedToken, Tokenizer

from relay.model.chat_templates import (
    DEFAULT,
    JINJA_FILES,
    PROCESSOR_FILES,
    Templates,
    folders_templates,
    tokenizers_templates,
)
from relay.model.end_tokens import end_tokens
from relay.model.entries import typed
from relay.model.errors import CheckpointError, unsupported
from relay.model.gguf.tokenizer import from_tiktoken
from relay.system.user_files import read_json, read_text

TOKENIZER, TIKTOKEN = "tokenizer.json", "tiktoken.model"
SETTINGS, OLD_NAMES, OLD_ADDED = "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"
TOKENIZER_FILES = TOKENIZER, SETTINGS, *JINJA_FILES
FALLBACK_FILES = OLD_NAMES, OLD_ADDED, TIKTOKEN, *PROCESSOR_FILES  # Read only for what the others lack.
TOKEN_OPTIONS = ("single_word", "lstrip", "rstrip", "normalized", "special")
# `tokenizer.json` says all of how a text is split. Only these settings would overrule it.
OVERRULING_SETTINGS = ("split_special_tokens", "do_lower_case", "remove_space")


class _Model(Struct):
    vocab: dict[str, int] | list[tuple[str, float]] = {}


class _Added(TypedDict):
    id: int
    content: str
    special: NotRequired[bool]


class _Outline(Struct):
    """As much of `tokenizer.json` as names its tokens. Workers need that, and building it takes seconds."""

    model: _Model = msgspec.field(default_factory=_Model)
    added_tokens: list[_Added] = []


class FolderTokenizer:
    def __init__(self, folder: Path, *, may_be_tiktoken: bool) -> None:
        self._folder, self._settings = folder, read_json(folder / SETTINGS)
        self.file_name = TIKTOKEN if may_be_tiktoken and not (folder / TOKENIZER).is_file() else TOKENIZER
        declared = self._settings.get("added_tokens_decoder")
        if declared is None:  # Only then does `transformers` read the older files.
            self._settings |= read_json(folder / OLD_NAMES)
            old = typed(OLD_ADDED, read_json(folder / OLD_ADDED), dict[str, int])
            declared = {str(token): {"content": text} for text, token in old.items()}
        self._declared = typed("added_tokens_decoder", declared, dict[int, dict[str, Any]])
        for entry in self._declared.values():
            _text(entry)
        for setting in OVERRULING_SETTINGS:
            if self._settings.get(setting):
                raise unsupported(f"a tokenizer with {setting}")

    @property
    def special_tokens(self) -> dict[str, str]:
        """Every token that the settings give a role, since a template may name any."""
        given = ((name, value) for name, value in self._settings.items() if name.endswith("_token"))
        return {name: _text(value) for name, value in given if isinstance(value, str | dict) and value}

    @property
    def chat_templates(self) -> Templates:
        return folders_templates(self._folder, self._folder / SETTINGS)

    def end_tokens(self, listed: list[int], vocabulary: int) -> tuple[int, ...]:
        outline = self._outline()
        added: dict[int, dict[str, Any]] = {entry["id"]: {**entry} for entry in outline.added_tokens}
        added |= {token: added.get(token, {}) | entry for token, entry in self._declared.items()}
        pieces = outline.model.vocab
        texts = (
            {token: text for text, token in pieces.items()}
            if isinstance(pieces, dict)
            else {token: text for token, (text, _) in enumerate(pieces)}
        )
        texts |= {token: entry["content"] for token, entry in added.items()}
        eos = self.special_tokens.get("eos_token")
        named = [token for token, text in texts.items() if text == eos]
        special = {token for token, entry in added.items() if entry.get("special")}
        return end_tokens([*listed, *named], texts.items(), special, vocabulary)

    def build(self, vocabulary: int) -> Tokenizer:
        if self.file_name == TIKTOKEN:
            return from_tiktoken((self._folder / TIKTOKEN).read_bytes(), self._declared, vocabulary)
        tokenizer = Tokenizer.from_str(read_text(self._folder / TOKENIZER))
        # A fine-tuned model's tokenizer may keep these from training, and would silently change prompts.
        tokenizer.no_truncation()
        tokenizer.no_padding()
        if getattr(tokenizer.model, "dropout", None):
            tokenizer.model.dropout = None
        self._add_declared(tokenizer, vocabulary)
        added = {entry.content for entry in tokenizer.get_added_tokens_decoder().values()}
        for text in self._named():
            # As in `transformers`, a new one takes the next id, if the model has a row for that.
            has_row = tokenizer.token_to_id(text) is not None or tokenizer.get_vocab_size() < vocabulary
            if text not in added and has_row:
                tokenizer.add_special_tokens([text])
        return tokenizer

    def _add_declared(self, tokenizer: Tokenizer, vocabulary: int) -> None:
        own = {token: entry.__getstate__() for token, entry in tokenizer.get_added_tokens_decoder().items()}
        wanted = {
            token: own.get(token, {})
            | {name: entry[name] for name in ("content", *TOKEN_OPTIONS) if name in entry}
            for token, entry in sorted(self._declared.items())
            if token < vocabulary
        }
        if changed := [AddedToken(**entry) for token, entry in wanted.items() if entry != own.get(token)]:
            tokenizer.add_tokens(changed)
        for token, entry in wanted.items():
            if tokenizer.token_to_id(entry["content"]) != token:
                raise CheckpointError(
                    f"the tokenizer's files in {self._folder} disagree on the id of {entry['content']!r}"
                )

    def _named(self) -> Iterator[str]:
        """The tokens that the settings give a role, or list as special."""
        for name, value in self._settings.items():
            if name.endswith("_token") and isinstance(value, str | dict) and value:
                yield _text(value)
            elif name.endswith("_special_tokens") and isinstance(value, list | dict):
                yield from map(_text, value.values() if isinstance(value, dict) else value)

    def _outline(self) -> _Outline:
        if self.file_name == TIKTOKEN:
            return _Outline()
        try:
            return msgspec.json.decode(read_text(self._folder / TOKENIZER), type=_Outline)
        except msgspec.DecodeError as error:
            raise CheckpointError(
                f"cannot read the tokenizer in {self._folder / TOKENIZER}: {error}"
            ) from None


def fallbacks_wanted(folder: Path) -> Iterator[str]:
    """Those of `FALLBACK_FILES` that would be read, given the folder's `TOKENIZER_FILES`."""
    if not (folder / TOKENIZER).is_file():
        yield TIKTOKEN
    if read_json(folder / SETTINGS).get("added_tokens_decoder") is None:
        yield from (OLD_NAMES, OLD_ADDED)
    if DEFAULT not in tokenizers_templates(folder, folder / SETTINGS):
        yield from PROCESSOR_FILES


def _text(token: object) -> str:
    if isinstance(text := token.get("content") if isinstance(token, dict) else token, str):
        return text
    raise CheckpointError(f"the tokenizer's settings list {reprlib.repr(token)}, which is no token")
