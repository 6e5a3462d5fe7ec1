"""The model as a gateway knows it: a name, limits, and the way between text and tokens. No weights."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from relay.control.fingerprint import gateway_fingerprint, system_fingerprint
from relay.gateway.api.bodies import Message
from relay.gateway.api.chat_template import ChatTemplate
from relay.gateway.errors import ApiError, bad_field
from relay.model.checkpoint import Checkpoint
from relay.model.spelling import spell_tokens

# The marks before the prefix, the suffix and the middle: Qwen's, then StarCoder's.
_FILL_IN_MARKS = (
    ("<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>"),
    ("<fim_prefix>", "<fim_suffix>", "<fim_middle>"),
)


class ServedModel:
    def __init__(
        self, checkpoint: Checkpoint, names: Sequence[str] = (), template: Path | None = None
    ) -> None:
        self.names = names or [checkpoint.name]
        self.name = self.names[0]
        self.context = checkpoint.config.context
        self.end_tokens = frozenset(checkpoint.config.end_of_text)
        self._tokenizer = checkpoint.tokenizer()
        self.spellings = spell_tokens(self._tokenizer, checkpoint.config.vocabulary)
        added = self._tokenizer.get_added_tokens_decoder()
        self.plain_spellings = [
            b"" if token in added and added[token].special else spelling
            for token, spelling in enumerate(self.spellings)
        ]
        source = template.read_text(encoding="utf-8") if template else checkpoint.chat_template
        self._chat_template = ChatTemplate(source, checkpoint.special_tokens) if source else None
        self.fingerprint = gateway_fingerprint(checkpoint, source)
        self.system_fingerprint = system_fingerprint(self.fingerprint)

    def check_name(self, name: str | None) -> None:
        if name not in (None, *self.names):
            raise ApiError(404, "model_not_found", f"model: this cluster serves only '{self.name}'", "model")

    def check_tokens(self, field: str, tokens: Iterable[int]) -> None:
        if max(tokens, default=0) >= len(self.spellings):
            raise bad_field(field, f"token ids must be below {len(self.spellings)}")

    def encode(self, text: str, *, add_special_tokens: bool = False) -> list[int]:
        # Unlike `encode`, the batch form lets go of the interpreter's lock.
        (encoding,) = self._tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
        return list(encoding.ids)

    def decode(self, tokens: Sequence[int]) -> str:
        return str(self._tokenizer.decode(tokens, skip_special_tokens=False))

    def encode_chat(self, messages: Sequence[Message], *, add_generation_prompt: bool) -> list[int]:
        if self._chat_template is None:
            raise bad_field("messages", f"'{self.name}' has no chat template; use /v1/completions")
        return self.encode(self._chat_template.render(messages, add_generation_prompt=add_generation_prompt))

    def fill_in(self, prefix: str, suffix: str) -> str:
        """The prompt that asks for what lies between the two."""
        for marks in _FILL_IN_MARKS:
            if all(self._tokenizer.token_to_id(mark) is not None for mark in marks):
                return f"{marks[0]}{prefix}{marks[1]}{suffix}{marks[2]}"
        raise bad_field("suffix", f"'{self.name}' has no fill-in tokens", "unsupported_parameter")
