"""The bytes that each token stands for, so that detokenizing is only joining them."""

import re

from tokenizers import Tokenizer

# Byte-level vocabularies write a printable byte as itself, and the others, in order, from U+0100 on.
_PRINTABLE = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
_UNPRINTABLE = [byte for byte in range(256) if byte not in _PRINTABLE]
_TO_LATIN_1 = {0x100 + rank: byte for rank, byte in enumerate(_UNPRINTABLE)}
_FROM_LATIN_1 = {byte: char for char, byte in _TO_LATIN_1.items()}

_FALLBACK_BYTE = re.compile(r"<0x([0-9A-F]{2})>")
_SPACE_MARK = "\N{LOWER ONE EIGHTH BLOCK}"
# Those that frame tool calls and reasoning. Parsers and grammars take them for text, special or not.
TAGS = re.compile(
    r"(</?(?:think|(?:minimax:)?tool_call|arg_key|arg_value)>|\[(?:/?THINK|TOOL_CALLS|CALL_ID|ARGS)\]"
    r"|<\|(?:start|channel|constrain|message|end|tool_calls?_\w+)\|>|<\uff5ctool\u2581[^<>]+>)"
)


def hidden_tokens(tokenizer: Tokenizer) -> set[int]:
    """The special tokens that are no part of a text."""
    added = tokenizer.get_added_tokens_decoder()
    return {token for token, entry in added.items() if entry.special and not TAGS.fullmatch(entry.content)}


def token_bytes_of(tokenizer: Tokenizer, vocabulary: int) -> list[bytes]:
    """One entry for each of the model's tokens. Those that the tokenizer lacks are empty."""
    byte_level = tokenizer.decoder is not None and tokenizer.decoder.decode([chr(0x100)]) == "\0"
    decode = _bytes_of_byte_level if byte_level else _bytes_of_sentence_piece
    added = {token: entry.content.encode() for token, entry in tokenizer.get_added_tokens_decoder().items()}
    return [added.get(token) or decode(tokenizer.id_to_token(token) or "") for token in range(vocabulary)]


def piece_of(token: bytes) -> str:
    return token.decode("latin-1").translate(_FROM_LATIN_1)


def _bytes_of_byte_level(piece: str) -> bytes:
    try:
        return piece.translate(_TO_LATIN_1).encode("latin-1")
    except UnicodeEncodeError:
        return piece.encode()


def _bytes_of_sentence_piece(piece: str) -> bytes:
    if byte := _FALLBACK_BYTE.fullmatch(piece):
        return bytes.fromhex(byte[1])
    return piece.replace(_SPACE_MARK, " ").encode()
