"""Random requests that between them reach every path: shared prefixes, penalties, grammars and more."""

from random import Random

from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.grammar.forms import json_form
from relay.grammar.lark.grammars import regex_grammar
from relay.grammar.spec import Grammar
from relay.model.checkpoint import Checkpoint
from relay.ring.messages import Job
from tools.simulator.models import unsplit_to_dead_end

MAX_PREFIX_TOKENS, MAX_OWN_TOKENS, MAX_OUTPUT_TOKENS = 120, 40, 100
TENANTS = ("one", "another")
GRAMMAR = regex_grammar("([a-h]{1,6}(and|or|andalso)[0-9]+)+STOP")  # Free runs, forced runs and an end.


def _schema(has_quotes: bool, with_dead_ends: bool) -> dict[str, object]:
    """A model that is lured to write exponents begins many trials under it. Some pass, and most are dropped.

    Without `steer`, a number that it ends out of bounds is a dead end.
    """
    number = {"type": "integer", "minimum": 10 if with_dead_ends else 0, "maximum": 10**6}
    if not has_quotes and with_dead_ends:
        return {"type": "integer", "minimum": 10**12, "maximum": 10**60}
    if not has_quotes:
        return {"type": "array", "items": number, "minItems": 12}
    record = {
        "type": "object",
        "properties": {
            "a": {"type": "null"},
            "e": {"type": "array", "items": number, "maxItems": 4},
            "ee": {"type": "string", "maxLength": 3},
        },
        "required": ["a", "e"],
        "additionalProperties": False,
    }
    return {"type": "array", "minItems": 3, "items": record}


def with_trials(sampling: Sampling, checkpoint: Checkpoint, with_dead_ends: bool = False) -> Sampling:
    """Under a schema. The tiny models have no quotes, so theirs is of numbers."""
    token_of = checkpoint.tokenizer().token_to_id
    lures = {"e": 7.0, ",": 5.0, **dict.fromkeys("1234", 5.0)}
    bias = {token_of(text): each for text, each in lures.items()} | {checkpoint.config.end_of_text[0]: 6.0}
    schema = _schema(token_of('"') is not None, with_dead_ends)
    return replace(
        sampling, grammar=Grammar(json_form(schema, steer=not with_dead_ends)), logit_bias=tuple(bias.items())
    )


class Jobs:
    def __init__(self, rng: Random, checkpoint: Checkpoint, with_dead_ends: bool) -> None:
        self._rng, self._checkpoint, self._with_dead_ends = rng, checkpoint, with_dead_ends
        self._texts = [self._tokens(MAX_PREFIX_TOKENS)]

    def draw(self) -> tuple[Job, list[int]]:
        """A job and its true output. Its prompt may begin like an earlier one's prompt and output."""
        rng = self._rng
        prefix = rng.choice(self._texts)[: rng.choice([0, 32, rng.randint(0, MAX_PREFIX_TOKENS)])]
        prompt = prefix + self._tokens(rng.choice([not prefix, rng.randint(1, MAX_OWN_TOKENS)]))
        max_tokens = rng.choice([rng.randint(1, 3), *rng.choices(range(1, MAX_OUTPUT_TOKENS), k=5)])
        job = Job(rng.choice(TENANTS), prompt, max_tokens, self._sampling())
        output = unsplit_to_dead_end(self._checkpoint, job)
        self._texts.append((*prompt, *output))
        predicted = rng.random() < 0.3
        prediction = tuple(token if rng.random() < 0.9 else 1 for token in output) if predicted else ()
        job = replace(job, prediction=prediction, speculate=rng.random() < 0.9, trace=rng.random() < 0.2)
        return job, output

    def _tokens(self, count: int) -> tuple[int, ...]:
        return tuple(self._rng.choices(range(self._checkpoint.config.vocabulary), k=count))

    def _sampling(self) -> Sampling:
        rng = self._rng
        sampling = Sampling(
            rng.getrandbits(64),
            temperature=rng.choice([0, 0.3, 1]),
            top_p=rng.choice([1, 0.8]),
            top_k=rng.choice([None, 3]),
            logprobs=rng.choice([None, None, 2]),
        )
        if sampling.seed % 5 == 0:
            sampling = replace(sampling, grammar=Grammar(lark=GRAMMAR))
        elif sampling.seed % 5 == 1:
            sampling = with_trials(sampling, self._checkpoint, self._with_dead_ends)
        penalised = replace(sampling, frequency_penalty=0.4, presence_penalty=0.3, repetition_penalty=1.2)
        return penalised if rng.random() < 0.3 else sampling
