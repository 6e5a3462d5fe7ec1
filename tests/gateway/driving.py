"""A scripted model under a grammar, with the rule's own trials."""

from collections.abc import Callable, Sequence

import numpy as np

from relay.front.prompt.served_model import ServedModel
from relay.grammar.interface import TrialDropped
from relay.grammar.spec import Grammar
from relay.grammar.states import DeadEnd
from tests.gateway.scripted import END

Scorer = Callable[[Sequence[int]], np.ndarray]  # Of the next token, given the output so far.


def decoded(model: ServedModel, grammar: Grammar, score: Scorer, max_tokens: int = 600) -> list[int]:
    states, tokens, is_refused = [model.engines.start(grammar)], [], False
    while tokens[-1:] != [END] and len(tokens) < max_tokens:
        scores = score(tokens)
        try:
            token = states[-1].review(int(scores.argmax()), scores.copy, is_refused=is_refused)
        except TrialDropped:
            fork = len(tokens) - states[-1].tentative
            states, tokens, is_refused = states[: fork + 1], tokens[:fork], True
            continue
        except DeadEnd as error:
            raise DeadEnd(f"a dead end after {model.decode(tokens)!r}") from error
        states, tokens, is_refused = [*states, states[-1].after([token])], [*tokens, token], False
    return tokens


def driven(model: ServedModel, grammar: Grammar, meant: str) -> str:
    """The output of a model that means this text. Once it has been driven off that, it only wants to end."""
    script = [*model.encode(meant), END]
    others = np.array([len(each) / 99 for each in model.token_bytes], np.float32)
    for token, text in enumerate(model.token_bytes):
        others[token] += 2 * (text in (b'"', b"}", b"]", b"</")) - 9 * (text.isspace() or b"," in text)
    others[END] = 5

    def score(tokens: Sequence[int]) -> np.ndarray:
        scores = others.copy()
        if tokens == script[: len(tokens)]:
            scores[script[len(tokens)]] = 9
        return scores

    return model.decode([token for token in decoded(model, grammar, score) if token != END])
