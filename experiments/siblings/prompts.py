"""The requests. The first half of each file is for tuning, and figures are reported on the second."""

from pathlib import Path
from typing import NamedTuple

TEXTS, HALF = ("chat", "code"), 32
TEMPERATURE, MAX_TOKENS = 0.7, 120
# What SmolLM2's template makes of a lone question.
CHAT = (
    "<|im_start|>system\nYou are a helpful AI assistant named SmolLM, trained by Hugging Face<|im_end|>\n"
    "<|im_start|>user\n{}<|im_end|>\n<|im_start|>assistant\n"
)


class Question(NamedTuple):
    words: str
    seed: int


def questions(text: str, *, for_tuning: bool) -> list[Question]:
    lines = Path(__file__).with_name(f"{text}.txt").read_text().splitlines()
    every = [Question(line, 1000 * TEXTS.index(text) + number) for number, line in enumerate(lines)]
    return every[:HALF] if for_tuning else every[HALF:]
