"""What a grammar makes of the candidates after one row: each token, with its probability of following."""

import numpy as np

from relay.grammar.constraint import Place
from relay.grammar.interface import GetScores, GrammarState
from relay.grammar.states import DeadEnd
from relay.speculation.interface import CANDIDATES

_FEW_TOKENS = 12  # If the grammar allows no more tokens than this, all of them become candidates.
_LEAST_UNKNOWN = 0.05  # The least probability that is left for tokens which are not candidates.
_WORTH_REVIEWING, _WORTH_REPLACING = 0.02, 0.15  # Probabilities. A replacement takes a search.


def reviewed_hints(
    state: GrammarState, hints: dict[int, float], expected: dict[int, float]
) -> dict[int, float]:
    """With no mask and no drafter: prompt lookup's hints, and what the layout so far makes `expected`."""
    merged = expected | {token: max(each, expected.get(token, 0)) for token, each in hints.items()}
    allowed = {
        token: each for token, each in merged.items() if each > _WORTH_REVIEWING and state.allows(token)
    }
    whole = max(sum(allowed.values()), 1)
    return _best({token: each / whole for token, each in allowed.items()}, state)


def reviewed_draws(
    place: Place, draws: dict[int, float], get_scores: GetScores, forced_rate: float
) -> dict[int, float]:
    """With no mask, from a drafter's ranking of the model's own draw.

    To save work, all draws that are refused get one replacement.
    """
    state, ranked = place.state, {token: each for token, each in draws.items() if each > _WORTH_REVIEWING}
    allowed = {token: each for token, each in ranked.items() if state.allows(token)}
    unranked = max(1 - sum(ranked.values()), 0)
    refused = sum(each for token, each in ranked.items() if token not in allowed)
    if place.forced:
        replacement, replaced = place.forced[0], refused + unranked * forced_rate
    elif refused > _WORTH_REPLACING:
        try:
            replacement = state.review(next(token for token in ranked if token not in allowed), get_scores)
        except DeadEnd:
            return _best(allowed, state)
        replaced = refused + unranked * refused / sum(ranked.values())
    else:
        return _best(allowed, state)
    return _best(allowed | {replacement: allowed.get(replacement, 0) + replaced}, state)


def _best(candidates: dict[int, float], state: GrammarState) -> dict[int, float]:
    """Nothing follows the end, so its row would be wasted."""
    best = sorted(candidates, key=lambda token: -candidates[token])[:CANDIDATES]
    return {token: candidates[token] for token in best if token not in state.end_tokens}


def within_mask(state: GrammarState, mask: bytes, named: dict[int, float]) -> dict[int, float]:
    """The probabilities of the `named` tokens, given that the next token is one that the grammar allows."""
    if state.forced:
        return _best({state.forced[0]: 1.0}, state)
    allowed = {token: probability for token, probability in named.items() if state.allows(token)}
    unknown = max(1 - sum(named.values()), _LEAST_UNKNOWN)
    if few := _few(state, mask):
        others = [token for token in few if token not in allowed]
        allowed |= dict.fromkeys(others, unknown / max(len(others), 1))
        unknown = 0
    elif len(allowed) == len(named):
        return {token: each for token, each in named.items() if token not in state.end_tokens}
    whole = sum(allowed.values()) + unknown or 1
    return _best({token: each / whole for token, each in allowed.items()}, state)


def _few(state: GrammarState, mask: bytes) -> list[int]:
    """All the tokens that it allows, if they are few."""
    octets = np.frombuffer(mask, np.uint8)
    if np.count_nonzero(octets) > _FEW_TOKENS:
        return []
    tokens = [8 * at + bit for at in np.flatnonzero(octets).tolist() for bit in range(8)]
    allowed = list(filter(state.allows, tokens))
    return allowed if len(allowed) <= _FEW_TOKENS else []
