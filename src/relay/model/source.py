"""What every checkpoint format provides."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tokenizers import Tokenizer

from relay.backend.interface import Floats
from relay.model.config import Config


class Source(NamedTuple):
    """An opened checkpoint. Nothing large has been read yet."""

    config: Config
    weight_files: tuple[Path, ...]
    tensor: Callable[[str], Floats]  # By its Hugging Face name, in Hugging Face's layout.
    tokenizer: Callable[[], Tokenizer]
    chat_template: str | None
    special_tokens: dict[str, str]  # Such as `eos_token`: the variables that a chat template expects.
