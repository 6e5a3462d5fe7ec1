"""What every checkpoint format provides."""

from collections.abc import Callable
from typing import NamedTuple

from tokenizers import Tokenizer

from relay.model.config import Config
from relay.model.stored import Extent, StoredTensor


class Source(NamedTuple):
    """An opened checkpoint. No weights have been read yet."""

    config: Config
    tensors: dict[str, StoredTensor]  # Each of `config.shapes`.
    header_extents: tuple[Extent, ...]  # The bytes that opening it, and its tokenizer, read.
    tokenizer: Callable[[], Tokenizer]
    chat_template: str | None
    special_tokens: dict[str, str]  # Such as `eos_token`: the variables that a chat template expects.
