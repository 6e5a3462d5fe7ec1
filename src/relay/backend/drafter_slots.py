"""The room that each slot of a first stage's KV cache has for the memory of a drafter."""

from relay.model.config import Config

HEAD_WIDTH, QUERIES_A_HEAD = 64, 2
MAX_SKETCH_WORDS, WORD_BITS = 32, 32


def attention_heads(config: Config) -> int:
    """It depends only on the model, as does `correction_key_width`, so any drafter fits the same pages."""
    return min(max(config.width // (HEAD_WIDTH * QUERIES_A_HEAD), 1), 8)


def correction_key_width(config: Config) -> int:
    return 64 if config.width <= 256 else 128


def error_words(config: Config) -> int:
    """Two columns go in a word, and kernels read 32 words at a time."""
    return -(-config.width // 64) * 32


def slot_words(config: Config) -> tuple[int, int]:
    """The words of keys, and of values, that a drafter keeps for each slot."""
    head_words = attention_heads(config) * HEAD_WIDTH // 2
    return head_words + correction_key_width(config) // 2 + 1, head_words * 3 // 2 + error_words(config)


def sketch_slot_words(config: Config) -> int:
    """Retrieval uses only this many of the words of keys: for the row's token, and for its sketch."""
    return 1 + min(-(-config.width // WORD_BITS), MAX_SKETCH_WORDS)
