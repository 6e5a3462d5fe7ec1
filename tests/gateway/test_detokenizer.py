"""Text and endings are a function of the tokens alone, and agree with the tokenizer's own decoding."""

from itertools import pairwise

from hypothesis import given
from hypothesis import strategies as st
from tokenizers import Tokenizer, decoders, models

from relay.front.prompt.served_model import ServedModel
from relay.front.reply.detokenizer import Detokenizer
from relay.front.request.stop_criteria import StopCriteria
from relay.model.checkpoint import open_checkpoint
from relay.model.token_bytes import token_bytes_of

TOY = ServedModel(open_checkpoint())
# Stop strings overlap themselves and each other, and tokens split characters, in so small an alphabet.
TOKEN_BYTES = [b"a", b"b", b"ab", b"aab", b"\xc3", b"\xa9", b"\xa9a", b"\xe2\x82", b"\xac", b""]

outputs = st.lists(st.integers(0, len(TOKEN_BYTES) - 1), min_size=1, max_size=30)
stop_strings = st.lists(st.text("abé€", min_size=1, max_size=4), max_size=3).map(tuple)


def plainly(tokens: list[int], stops: tuple[str, ...]) -> tuple[list[int], str, str]:
    """The oracle: decode ever more tokens from scratch, and read the text a character at a time."""
    for count in range(1, len(tokens) + 1):
        text = b"".join(TOKEN_BYTES[token] for token in tokens[:count]).decode(errors="replace")
        for end in range(len(text) + 1):
            if found := [stop for stop in stops if text[:end].endswith(stop)]:
                return tokens[:count], text[: end - max(map(len, found))], "stop"
    return tokens, text, "length"


def take(detokenizer: Detokenizer, tokens: list[int]) -> tuple[list[int], str]:
    """Those of `tokens` that belong to the output, and the text that they release."""
    start = len(detokenizer.tokens)
    text = "".join(detokenizer.take_one(token) for token in tokens if detokenizer.finish_reason is None)
    return detokenizer.tokens[start:], text


@given(outputs, stop_strings, st.lists(st.integers(0, 30)))
def test_output_does_not_depend_on_how_tokens_are_grouped(tokens, stops, cuts):
    detokenizer = Detokenizer(TOKEN_BYTES, StopCriteria(len(tokens), stops=stops))
    edges = [0, *sorted(cuts), len(tokens) + 30]

    pieces = [take(detokenizer, tokens[start:stop]) for start, stop in pairwise(edges)]

    streamed = [token for taken, _ in pieces for token in taken], "".join(text for _, text in pieces)
    assert (*streamed, detokenizer.finish_reason) == plainly(tokens, stops)
    assert (detokenizer.tokens, detokenizer.text) == streamed


def test_only_a_possible_stop_string_is_held_back():
    detokenizer = Detokenizer(TOKEN_BYTES, StopCriteria(10, stops=("aba",)))

    assert [take(detokenizer, [token])[1] for token in (1, 0, 1, 1, 3, 0)] == ["b", "", "", "abb", "a", ""]
    assert detokenizer.finish_reason == "stop"


def test_a_stop_token_ends_the_output_and_releases_what_was_held():
    detokenizer = Detokenizer(TOKEN_BYTES, StopCriteria(10, stop_tokens=frozenset({3}), stops=("ab",)))

    assert take(detokenizer, [1, 0, 3, 1]) == ([1, 0, 3], "ba")
    assert detokenizer.finish_reason == "stop"


def test_the_stop_string_can_be_kept():
    detokenizer = Detokenizer(TOKEN_BYTES, StopCriteria(10, stops=("ba",), keep_stop=True))

    assert take(detokenizer, [1, 3]) == ([1, 3], "ba")


@given(st.lists(st.integers(0, 300) | st.integers(0, len(TOY.token_bytes) - 1), min_size=1))
def test_text_equals_the_tokenizers_decoding(tokens):
    _, text = take(Detokenizer(TOY.token_bytes, StopCriteria(len(tokens))), tokens)

    assert text == TOY.decode(tokens)


def test_sentence_piece_tokens_keep_their_spaces_and_fallback_bytes():
    tokenizer = Tokenizer(models.BPE({"▁caf": 0, "<0xC3>": 1, "<0xA9>": 2, "é": 3}, [], byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback()])

    assert token_bytes_of(tokenizer, 5) == [b" caf", b"\xc3", b"\xa9", "é".encode(), b""]


def test_a_stop_string_counts_if_it_ends_after_min_tokens():
    def text(tokens: list[int], *stops: str) -> tuple[str, str | None]:
        detokenizer = Detokenizer(TOKEN_BYTES, StopCriteria(len(tokens), stops=stops, min_tokens=3))
        return take(detokenizer, tokens)[1], detokenizer.finish_reason

    assert text([0, 1, 0, 1, 0], "ab") == ("ab", "stop")
    assert text([0, 0, 1, 0, 0], "ab") == ("aabaa", "length")
    assert text([0, 0, 1, 0, 0], "b", "aba") == ("a", "stop")
