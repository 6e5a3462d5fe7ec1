"""The bytes that each token stands for, so that detokenizing is only joining them.

What must always hold: joined, they are the text that the tokenizer's own decoder gives. The one exception
is an added word such as `café`, which a byte-level decoder takes for bytes that are no text.
"""

import re
from collections.abc import Collection

from tokenizers import Tokenizer

from relay.model.errors import CheckpointError

# Byte-level vocabularies write a printable byte as itself, and the others, in order, from U+0100 on.
_PRINTABLE = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
_UNPRINTABLE = [byte for byte in range(256) if byte not in _PRINTABLE]
_TO_LATIN_1 = {0x100 + rank: byte for rank, byte in enumerate(_UNPRINTABLE)}
_FROM_LATIN_1 = {byte: char for char, byte in _TO_LATIN_1.items()}
_ALPHABET = frozenset(map(chr, (*_PRINTABLE, *_TO_LATIN_1)))

_FALLBACK_BYTE = re.compile(r"<0x([0-9A-Fa-f]{2})>")
_SPACE_MARK = "\N{LOWER ONE EIGHTH BLOCK}"
_CHECKED_AT_ONCE = 4096  # Tokens. A call holds the interpreter's lock.
# Those that frame tool calls and reasoning. Each has its text, whether it is special or not.
TAGS = re.compile(
    r"(</?(?:think|(?:minimax:)?tool_call|arg_key|arg_value)>|\[(?:/?THINK|TOOL_CALLS|CALL_ID|ARGS)\]"
    r"|<\|(?:start|channel|constrain|message|end|tool_calls?_\w+)\|>|<\uff5ctool\u2581[^<>]+>)"
)


def hidden_tokens(tokenizer: Tokenizer) -> set[int]:
    """The special tokens that are no part of a text."""
    added = tokenizer.get_added_tokens_decoder()
    return {token for token, entry in added.items() if entry.special and not TAGS.fullmatch(entry.content)}


def tag_tokens(tokenizer: Tokenizer, vocabulary: int, ends: Collection[int]) -> dict[int, str]:
    """The tags that a model can write as one token of their own, and go on."""
    added = {token: entry.content for token, entry in tokenizer.get_added_tokens_decoder().items()}
    tags = {token: text for token, text in sorted(added.items()) if TAGS.fullmatch(text)}
    return {token: text for token, text in tags.items() if token < vocabulary and token not in ends}


def token_bytes_of(tokenizer: Tokenizer, vocabulary: int) -> list[bytes]:
    """One entry for each of the model's tokens. Those that the tokenizer lacks are empty.

    Raises CheckpointError if the tokenizer decodes in some way that no such table can.
    """
    pieces = [tokenizer.id_to_token(token) or "" for token in range(vocabulary)]
    if _decodes(tokenizer, chr(0x100), "\0"):
        table = [_bytes_of_byte_level(piece) for piece in pieces]
    else:
        space = " " if _decodes(tokenizer, _SPACE_MARK, " ") else _SPACE_MARK
        falls_back = _decodes(tokenizer, "<0x41>", "A")
        table = [_bytes_of_sentence_piece(piece, space, falls_back) for piece in pieces]
    _hold_to_decoder(tokenizer, pieces, table)
    for token, entry in tokenizer.get_added_tokens_decoder().items():
        if token < vocabulary and _is_garbled(table[token]):
            table[token] = entry.content.encode()
    return table


def _is_garbled(added: bytes) -> bool:
    """A single byte is not: a letter that is added gets the token of the byte that it stands for."""
    return len(added) > 1 and added.decode(errors="ignore").encode() != added


def piece_of(token: bytes) -> str:
    return token.decode("latin-1").translate(_FROM_LATIN_1)


def _decodes(tokenizer: Tokenizer, piece: str, text: str) -> bool:
    return tokenizer.decoder is not None and tokenizer.decoder.decode(["a", piece, "a"]) == f"a{text}a"


def _hold_to_decoder(tokenizer: Tokenizer, pieces: list[str], table: list[bytes]) -> None:
    """Each token goes between two plain ones, since a decoder may trim the ends of a text."""
    plain = next((token for token, piece in enumerate(pieces) if piece.isascii() and piece.isalnum()), 0)

    def agree(tokens: range) -> bool:
        framed = [plain, *(each for token in tokens if token != plain for each in (token, plain))]
        ours = b"".join(table[token] for token in framed).decode(errors="replace")
        return bool(tokenizer.decode(framed, skip_special_tokens=False) == ours)

    for start in range(0, len(table), _CHECKED_AT_ONCE):
        if not agree(tokens := range(start, min(start + _CHECKED_AT_ONCE, len(table)))):
            token = next((each for each in tokens if not agree(range(each, each + 1))), start)
            raise CheckpointError(
                f"the tokenizer's decoder is not supported: Relay would spell {pieces[token]!r} otherwise"
            )


def _bytes_of_byte_level(piece: str) -> bytes:
    """An added token may be plain text."""
    return piece.translate(_TO_LATIN_1).encode("latin-1") if _ALPHABET.issuperset(piece) else piece.encode()


def _bytes_of_sentence_piece(piece: str, space: str, falls_back: bool) -> bytes:
    if falls_back and (byte := _FALLBACK_BYTE.fullmatch(piece)):
        return bytes.fromhex(byte[1])
    return piece.replace(_SPACE_MARK, space).encode()
