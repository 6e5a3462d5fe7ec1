"""Excerpts of a corpus, for the model to continue or to be asked about.

The corpus only steers the model. What the drafter learns is the model's own opinion of each next token.
"""

import importlib.util
import random
import sysconfig
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from relay.errors import UserError
from relay.system.user_files import ENCODING

PACKAGES = ("numpy", "sympy", "networkx", "torch", "scipy", "numba")  # None is quoted by a benchmark.
SKIPPED_FOLDERS = {"site-packages", "dist-packages", "test", "tests", "encodings", "_vendor", ".git"}
FILES_EACH = 600
FILE_CHARACTERS = range(200, 40_000)  # Shorter files are skipped, and longer ones cut.
CHARACTERS_A_TOKEN = 6  # Seldom more.

TABLE_SHARE = 0.03
TASKS = (
    "Explain what this code does.",
    "Complete the following Python code.",
    "Write the rest of this function.",
    "Write a Python function that does the following.",
    "Rewrite this code with type hints.",
    "Add comments to this code, and return all of it.",
    "Find and fix the bug in this code.",
    "Write tests for this code.",
    "Refactor this to be easier to read.",
)


def read_corpus(paths: Sequence[Path], tell: Callable[[str], object] = print) -> str:
    """The text files at or under `paths`; by default, Python's library and those of `PACKAGES` installed."""
    found = (importlib.util.find_spec(name) for name in PACKAGES)
    packages = [Path(spec.origin).parent for spec in found if spec and spec.origin]
    roots, shuffler, texts = paths or [Path(sysconfig.get_path("stdlib")), *packages], random.Random(0), []
    left_out = []
    for root in roots:
        files = [root] if root.is_file() else _files(root, "*" if paths else "*.py")
        for file in shuffler.sample(files, min(len(files), FILES_EACH)):
            try:
                texts.append(_read(file))
            except (OSError, UnicodeDecodeError):
                left_out.append(file)
    if paths and left_out:
        tell(f"Left out {len(left_out)} that cannot be read as UTF-8 text, of which one is {min(left_out)}.")
    texts = [text for text in texts if len(text) in FILE_CHARACTERS and "\0" not in text]
    if not texts:
        raise UserError(
            f"the corpus has no text file of {FILE_CHARACTERS.start} characters or more, in UTF-8"
        )
    shuffler.shuffle(texts)
    return "\n".join(texts)


def _files(root: Path, pattern: str) -> list[Path]:
    files = (file for file in root.rglob(pattern) if file.is_file())
    return sorted(file for file in files if SKIPPED_FOLDERS.isdisjoint(file.relative_to(root).parts))


def _read(file: Path) -> str:
    with file.open(encoding=ENCODING) as stream:
        return stream.read(FILE_CHARACTERS[-1])


class Excerpts:
    def __init__(self, corpus: str, tokenizer: Tokenizer) -> None:
        self._corpus, self._tokenizer = corpus, tokenizer

    def prompt(self, rng: np.random.Generator, length: int) -> list[int]:
        """About `length` tokens to continue."""
        if rng.random() < TABLE_SHARE:
            return self._encode(_table(rng, length))[:length]
        return self._excerpt(rng, length)

    def request(self, rng: np.random.Generator, length: int) -> str:
        """A user's words, around about `length` tokens."""
        return f"{rng.choice(TASKS)}\n\n```python\n{self._tokenizer.decode(self._excerpt(rng, length))}\n```"

    def _excerpt(self, rng: np.random.Generator, length: int) -> list[int]:
        """Exactly `length` tokens, beginning as the model's prompts do. A short corpus goes round again."""
        tokens: list[int] = []
        while len(tokens) < length:
            start = int(rng.integers(len(self._corpus)))
            tokens += self._encode(
                self._corpus[start : start + length * CHARACTERS_A_TOKEN], bare=bool(tokens)
            )
        return tokens[:length]

    def _encode(self, text: str, *, bare: bool = False) -> list[int]:
        tokens: list[int] = self._tokenizer.encode(text, add_special_tokens=not bare).ids
        return tokens


def _table(rng: np.random.Generator, count: int) -> str:
    """Random numbers, from which a drafter learns that a match can be worthless."""
    columns, limit = int(rng.integers(2, 14)), rng.choice([2, 10, 10, 100, 256, 1000, 65536])
    slot, line = rng.choice(["{}", "{}", "{:#x}", "0.{}"]), rng.choice(["    [{}],", "    {},"])
    rows = rng.integers(limit, size=(count // columns + 1, columns))
    return "\n".join(["table = [", *(line.format(", ".join(map(slot.format, row))) for row in rows)])
