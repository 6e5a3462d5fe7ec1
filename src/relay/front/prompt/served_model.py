"""The model as a front knows it: its names, limits, tokenizer and chat template, but no weights."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from relay.control.fingerprint import differences, system_fingerprint
from relay.front.prompt.chat_template import ChatTemplate
from relay.front.prompt.prompt_encoder import PromptEncoder
from relay.front.prompt.special_tokens import SpecialTokens
from relay.gateway.errors import ApiError, bad_field, context_exceeded, model_not_found
from relay.gateway.model_fingerprint import fingerprint_of
from relay.gateway.sampling_defaults import generation_defaults
from relay.grammar.engines import engines_of
from relay.grammar.lark.grammars import grammars_of
from relay.model.chat_templates import DEFAULT, TOOL_USE, templates_in
from relay.model.checkpoint import Checkpoint
from relay.model.token_bytes import hidden_tokens
from relay.model.token_table import token_table_of

MIN_TOKENIZED_LIMIT = 2**16
COUNTED_CHARS = 2**14


@dataclass(eq=False, repr=False)
class ModelFacts:
    """All that the event loop needs of a model. It is plain data, so another process can load it."""

    names: Sequence[str]
    fingerprint: str
    system_fingerprint: str
    context: int
    end_tokens: frozenset[int]
    token_bytes: Sequence[bytes]
    plain_token_bytes: Sequence[bytes]
    template_source: str | None
    special_tokens: dict[str, str]
    sampling_defaults: dict[str, Any]
    tags: dict[int, str]  # See `relay.grammar.quotes`.

    @property
    def name(self) -> str:
        return self.names[0]

    def check_name(self, name: str | None) -> None:
        if name not in (None, *self.names):
            raise model_not_found([self.name])


class ServedModel(ModelFacts):
    def __init__(
        self,
        checkpoint: Checkpoint,
        names: Sequence[str] = (),
        template: Path | None = None,
        context: int | None = None,
        sampling_override: str | None = None,
    ) -> None:
        self.names = names or [checkpoint.name]
        self.context = context or checkpoint.config.context
        self._most_tokens = max(2 * self.context, MIN_TOKENIZED_LIMIT)
        self.end_tokens = frozenset(checkpoint.config.end_of_text)
        self.checkpoint, self._tokenizer = checkpoint, checkpoint.tokenizer()
        self.token_bytes, _, self.tags = token_table_of(checkpoint)
        sources = templates_in(template) if template else checkpoint.chat_templates
        templates = {name: ChatTemplate(each, checkpoint.special_tokens) for name, each in sources.items()}
        self.chat_template = templates.get(DEFAULT)
        self.tools_template = templates.get(TOOL_USE, self.chat_template)  # For a chat that has tools.
        literals = [literal for each in templates.values() for literal in each.literals]
        written = " ".join([*sources.values(), *checkpoint.special_tokens.values()])
        padding = checkpoint.special_tokens.get("pad_token", "")
        only_pads = [*checkpoint.special_tokens.values()].count(padding) == 1 and "pad_token" not in written
        self.escaped = SpecialTokens(self._tokenizer, written, literals, padding * only_pads).escaped
        self._encoder = PromptEncoder(self._tokenizer, written, self.context)
        hidden = hidden_tokens(self._tokenizer)
        self.plain_token_bytes = [
            b"" if token in hidden else each for token, each in enumerate(self.token_bytes)
        ]
        self.grammars, self.engines = grammars_of(checkpoint), engines_of(checkpoint)
        self.template_source, self.special_tokens = sources.get(DEFAULT), checkpoint.special_tokens
        defaults = generation_defaults(checkpoint, sampling_override)
        self.sampling_defaults, self.default_max_tokens = defaults.sampling, defaults.max_tokens
        self.fingerprint = fingerprint_of(checkpoint, template, context, sampling_override)
        self.system_fingerprint = system_fingerprint(self.fingerprint)

    def relabel(self, names: Sequence[str], fingerprint: str) -> None:
        """A front's own fingerprint lacks the arithmetic, so it adopts that of its first coordinator."""
        self.names = names
        if fingerprint != self.fingerprint:
            if differences(self.fingerprint, [fingerprint]):  # Only if it has had to be loaded again.
                raise ApiError(
                    503, "unavailable", "This front's files of the model have changed. Restart it."
                )
            self.fingerprint, self.system_fingerprint = fingerprint, system_fingerprint(fingerprint)

    def check_tokens(self, field: str, tokens: Iterable[int]) -> None:
        if max(tokens, default=0) >= len(self.token_bytes):
            raise bad_field(field, f"token ids must be below {len(self.token_bytes)}")

    def encode(self, text: str, *, add_special_tokens: bool = False, tenant: str | None = None) -> list[int]:
        """What a `tenant` has sent before is not tokenized again."""
        tokens = self._encoder.encode(text, tenant, self._check_length, add_special_tokens=add_special_tokens)
        self._check_count(len(tokens))
        return tokens

    def _check_length(self, text: str) -> None:
        """Count a long text's tokens a part at a time. All at once, they could take hundreds of megabytes."""
        count = 0
        for start in range(0, len(text) if len(text.encode()) > self._most_tokens else 0, COUNTED_CHARS):
            (encoding,) = self._tokenizer.encode_batch_fast([text[start : start + COUNTED_CHARS]])
            self._check_count(count := count + len(encoding))

    def _check_count(self, tokens: int) -> None:
        if tokens > self._most_tokens:
            raise context_exceeded("prompt", self.context, f"over {self._most_tokens}")

    def decode(self, tokens: Sequence[int]) -> str:
        return str(self._tokenizer.decode(tokens, skip_special_tokens=False))

    def token_named(self, text: str) -> int | None:
        return self._tokenizer.token_to_id(text)
