"""Keeps what a client writes from turning into the model's *control tokens*, or into any part of one.

`<|im_end|>` in a message, or in a file that an agent has read, would otherwise end the turn and could forge
the next. A tokenizer looks for added tokens first and normalizes afterwards. So we break each such text
with a mark that our normalizer then removes, and it is tokenized as the ordinary characters that it is.
"""

import re
import unicodedata
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise

from tokenizers import AddedToken, Tokenizer, normalizers, pre_tokenizers

from relay.front.prompt.authorship import plain, shadow_of
from relay.gateway.errors import ApiError

_BREAK = "\ufdd0\ufdd1"  # Noncharacters, which Unicode keeps for a program's own use.
_CUT = "\ufdd2\ufdd3"  # It stays until words are split, for a vocabulary that would join the pieces again.
UNBREAKING = normalizers.Replace(_BREAK, "")
_SPACE_MARK = "\N{LOWER ONE EIGHTH BLOCK}"
_IN_TERMS = "-\u2010\u2011\u2013'\u2019.,/+&#@%$\u00b7\u00b0"
_PIECE = re.compile(r"[^\W\d_]+|[^\s\d]")  # A word, or a sign.
_ROLES = ("system", "user", "assistant", "tool")
# Gemma has added tokens for these, and has learned web pages with them.
_HTML = re.compile(
    r"</?(?:[abisu]|h[1-6]|t[rhd]|t(?:able|head|body|foot)|caption|blockquote|strong|em|su[bp]|code|html|body"
    r"|img|span|bbox|ul|li|div|iframe|footer)>"
)


def _is_control(token: AddedToken, template: str, pieces: set[str]) -> bool:
    """DeepSeek's tokenizers do not call their turns' marks special. So all are, but for ordinary text."""
    text = token.content.replace(_SPACE_MARK, " ").strip()
    if token.special:
        return bool(text)
    if _HTML.fullmatch(text):
        return text in template
    signs = "".join(char for char in text if not _is_of_words(char))
    if not signs or not re.search(r"\w", text):
        return False
    could_be_joined = any(map(str.isalpha, text)) and pieces.issuperset(_PIECE.findall(text.casefold()))
    return text in template or could_be_joined or not _is_term(text, signs)


def _is_of_words(char: str) -> bool:
    """Python's `\\w` leaves out vowel signs, accents and joiners."""
    kind = unicodedata.category(char)
    return kind[0] in "LMN" or kind == "Cf" or char == "_" or char.isspace()


def _is_term(text: str, signs: str) -> bool:
    """Such as `COVID-19`, `C++` or `.NET`, which fine-tunes add. A mark has brackets, or signs around it."""
    is_enclosed = text[0] in signs and (text[-1] in signs or not text[1].isalnum())
    return not signs.strip(_IN_TERMS) and not is_enclosed


class SpecialTokens:
    def __init__(
        self, tokenizer: Tokenizer, template: str, literals: Iterable[str], padding: str = ""
    ) -> None:
        """Changes the tokenizer, though not its tokens for any text without the mark.

        A template may join a mark from its `literals` and a role, so that its source never has it whole.
        A single character that only serves as `padding` is text too.
        """
        pieces = {*_ROLES, *_PIECE.findall(" ".join(literals).casefold())}
        added = tokenizer.get_added_tokens_decoder()
        added = {
            token: entry for token, entry in added.items() if len(padding) != 1 or entry.content != padding
        }
        control = {token: entry for token, entry in added.items() if _is_control(entry, template, pieces)}
        # The tokenizer would look for these after normalizing, when the mark has gone.
        tokenizer.add_tokens([_unnormalized(entry) for entry in control.values() if entry.normalized])
        own = [tokenizer.normalizer] if tokenizer.normalizer is not None else []
        tokenizer.normalizer = normalizers.Sequence([UNBREAKING, *own])
        self._tokenizer, self._ids = tokenizer, {entry.content: token for token, entry in control.items()}
        self._rejoined = {mark for mark in self._ids if len(mark) > 1 and self._survives_break(mark)}
        if self._rejoined:
            splits = [tokenizer.pre_tokenizer] if tokenizer.pre_tokenizer is not None else []
            tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
                [pre_tokenizers.Split(_CUT, "removed"), *splits]
            )
        self._lengths = sorted({*map(len, self._ids)})
        by_first = groupby(sorted(self._ids), lambda text: text[0])
        firsts = (
            f"{re.escape(c)}(?={'|'.join(re.escape(text[1:]) for text in texts)})" for c, texts in by_first
        )
        self._first_chars = re.compile("|".join(firsts) or "(?!)")

    def escaped(self, text: str) -> str:
        """With no control token but those that the template wrote whole: none, in an ordinary `str`."""
        shadow, text = shadow_of(text), plain(text)
        ours = f"{_BREAK}|{_CUT}" if self._rejoined else _BREAK
        cuts, broken = {found.start() + 1: found[0] for found in re.finditer(ours, text)}, set()
        for start, mark in self._marks_in(text):
            if not shadow.startswith(mark, start):
                # Beside a character of the client's, so never inside a token of the template's.
                foreign = next(at for at, char in enumerate(mark) if shadow[start + at] != char)
                place = start + max(foreign, 1)
                cuts[place] = _CUT if mark in self._rejoined else cuts.get(place, _BREAK)
                broken.add(mark)
        for mark in broken:
            self._check_spelling(mark)
        pieces = pairwise([0, *sorted(cuts), len(text)])
        return "".join(cuts.get(start, "") + text[start:stop] for start, stop in pieces)

    def _marks_in(self, text: str) -> Iterator[tuple[int, str]]:
        """Each control token's text, and where it starts. They may overlap."""
        for found in self._first_chars.finditer(text):
            start = found.start()
            yield from (
                (start, mark) for n in self._lengths if (mark := text[start : start + n]) in self._ids
            )

    def _spelled(self, mark: str, gap: str) -> list[int]:
        return list(self._tokenizer.encode(mark[0] + gap + mark[1:], add_special_tokens=False).ids)

    def _survives_break(self, mark: str) -> bool:
        return self._ids[mark] in self._spelled(mark, _BREAK)

    def _check_spelling(self, mark: str) -> None:
        """One of a single character cannot be broken, and some tokenizers put a space at a cut."""
        if mark in self._rejoined:
            cut, whole = (self._tokenizer.decode(self._spelled(mark, each), False) for each in (_CUT, _BREAK))
            is_text = cut == whole
        else:
            is_text = not self._survives_break(mark)
        if not is_text:
            problem = f"This model cannot read {mark!r} as text: it is always a control token."
            raise ApiError(400, "invalid_value", problem)


def _unnormalized(token: AddedToken) -> AddedToken:
    edges = {"single_word": token.single_word, "lstrip": token.lstrip, "rstrip": token.rstrip}
    return AddedToken(token.content, **edges, normalized=False, special=token.special)
