"""What kinds of text a drafter learns from, and how much of each. None of it is a tenant's."""

import numpy as np

from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.training.chats import Chats, Template
from relay.speculation.drafters.distilled.training.corpus import Excerpts
from relay.speculation.drafters.distilled.training.samples import (
    Kind,
    Use,
    random_sampling,
    random_temperature,
)
from relay.speculation.drafters.distilled.training.scripts import Passage, Passages, Script

# The share of each `Kind`.
WITHOUT_TEMPLATE = (0, 0, 0, 1)
WITH_TEMPLATE = (0.82, 0.08, 0.08, 0.02)
WITH_OWN_CORPUS = (0.3, 0.05, 0.35, 0.3)

LONGEST_SAMPLE = 4096
# Of an excerpt. Lengths are log-normal, so that a few are very long.
MEDIAN_PROMPT_TOKENS, MEDIAN_REQUEST_TOKENS, SPREAD = 256, 128, 0.8
CHAT_TEMPERATURES = 0.6, 1.0  # A cooler chat falls into loops, and a hotter one into noise.
MOST_TOOLS = 3


class Syllabus:
    def __init__(
        self, model: Checkpoint, corpus: str, template: Template | None, *, is_own_corpus: bool = False
    ) -> None:
        tokenizer, self._longest = model.tokenizer(), min(model.config.context, LONGEST_SAMPLE)
        self._excerpts = Excerpts(corpus, tokenizer)
        self._chats = template and Chats(template, tokenizer, model.config.end_of_text)
        self._shares = (WITH_OWN_CORPUS if is_own_corpus else WITH_TEMPLATE) if template else WITHOUT_TEMPLATE

    def draw(self, rng: np.random.Generator) -> Script:
        kind = Kind(rng.choice(len(Kind), p=self._shares))
        if not self._chats or kind is Kind.CONTINUATIONS_OF_THE_CORPUS:
            temperature = random_temperature(rng)
            return Script(kind, temperature, self._continuation(rng, temperature), self._longest)
        temperature, request = rng.uniform(*CHAT_TEMPERATURES), ""
        if kind is Kind.CHATS_ABOUT_THE_CORPUS:
            request = self._excerpts.request(rng, self._length(rng, MEDIAN_REQUEST_TOKENS))
        tool_count = int(rng.integers(MOST_TOOLS)) + 1 if kind is Kind.TOOL_CALLS else 0
        passages = self._chats.passages(rng, temperature, request, tool_count)
        return Script(kind, temperature, passages, self._longest)

    def _continuation(self, rng: np.random.Generator, temperature: float) -> Passages:
        prompt = self._excerpts.prompt(rng, self._length(rng, MEDIAN_PROMPT_TOKENS))
        while True:
            yield Passage(prompt, random_sampling(rng, temperature), Use.JUDGED, given_use=Use.STUDIED)

    def _length(self, rng: np.random.Generator, median: int) -> int:
        return min(int(median * rng.lognormal(0, SPREAD)) + 1, self._longest)
