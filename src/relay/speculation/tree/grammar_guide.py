"""Keeps one draft tree within its sequence's grammar, and drafts the tokens that the grammar forces.

Forced tokens travel as drafts. Under a mask they are certain. A grammar with no mask lets the model spell
them its own way, so they are as likely as they have been in this request. Nothing here decides a token: the
last stage applies the grammar itself. The compiled code that grows the tree knows no grammar, so the guide
corrects the tree between calls: it rewrites each new node's candidates, and removes forbidden drafts.

A mask can cost more than a row, and a tenant's time for masks is limited. So the guide works only in time
that the tenant has to spare, and lets no draft go whose mask it has not computed: the last stage would have
to wait for that one too.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import numpy as np

from relay.backend.interface import Draw
from relay.grammar.constraint import Constraint, Place
from relay.grammar.interface import GetScores, GrammarState
from relay.grammar.states import GrammarError
from relay.speculation.interface import CANDIDATES
from relay.speculation.tree.nodes import MAX_FORCED, TREE_SLOTS, Tree

_FEW_TOKENS = 12  # If the grammar allows no more tokens than this, all of them become candidates.
_LEAST_UNKNOWN = 0.05  # The least probability that is left for tokens which are not candidates.


class GrammarGuide:
    def __init__(self, tree: Tree, constraint: Constraint, text: Sequence[int]) -> None:
        """`text` is the sequence's own list, which grows as tokens are committed."""
        self.constraint, self._text = constraint, text
        self._forced_hits = _HitRate()
        self._state, self._nodes = tree.state[0], tree.nodes

    @property
    def _places(self) -> dict[int, Place]:
        """The grammar's state after each slot. A row has none, and no drafts, if its tenant had to wait."""
        return self.constraint.by_slot

    def constrained(self, draw: Draw, slot: int) -> Draw:
        """For the drafter, which is to propose the token after this row."""
        if not (place := self._places.get(slot)):
            return draw
        mask = place.state.mask
        return draw._replace(allowed=mask, review=None if mask else _Forecast(self.constraint, place))

    def plant(self) -> None:
        """The tree has a new root."""
        root, self.constraint.by_slot = int(self._state["root"]), {}
        if self.constraint.has_time_to_spare and (place := self._follow_text()):
            self._places[root] = place
        self.steer(root)

    def check_fresh(self) -> None:
        """Check this step's drafts, and take them back from the first that is forbidden, or has no mask."""
        state = self._state
        if not state["has_root"] or state["fresh"] == state["stop"]:
            return
        root, fresh, stop = int(state["root"]), int(state["fresh"]), int(state["stop"])
        for slot in range(max(fresh, root + 1), stop):
            node = self._nodes[slot % TREE_SLOTS]
            if not (place := self._after(int(node["parent"]), int(node["token"]))):
                self._state["stop"] = slot
                break
            forced = self._places[int(node["parent"])].forced
            if forced and forced[0] == node["token"] and forced[1:]:
                place.forced = forced[1:]
            self._places[slot] = place
            self.steer(slot)
        self._forget_before(root)

    def _after(self, slot: int, token: int) -> Place | None:
        parent = self._places.get(slot)
        with suppress(GrammarError):
            if parent and self.constraint.has_time_to_spare:
                return self.constraint.child(parent, token)
        return None

    def steer(self, slot: int) -> None:
        """Rewrite the candidates after a row."""
        node, place = self._nodes[slot % TREE_SLOTS], self._places.get(slot)
        if not place:
            node["candidates"] = node["claim"] = node["forced"] = 0
            return
        count, mask = int(node["candidates"]), place.state.mask
        named = dict(
            zip(node["tokens"][:count].tolist(), node["probabilities"][:count].tolist(), strict=True)
        )
        if mask:
            candidates, forced = _within(place.state, mask, named), place.state.forced
        else:
            candidates = self._reviewed(place, named, is_drafters=bool(node["queried"]))
            forced = place.forced or ()
        for token in place.state.end_tokens:
            candidates.pop(token, None)  # Nothing follows the end, so its row would be wasted.
        if [*candidates.items()] != [*named.items()]:
            if mask or [*candidates][:1] != [*named][:1]:
                node["claim"] = 0  # Its verdict would say nothing of the drafter.
            node["candidates"], node["forced"] = len(candidates), 0
            node["tokens"][: len(candidates)] = list(candidates)
            node["probabilities"][: len(candidates)] = list(candidates.values())
        if forced[:1] == tuple(candidates)[:1] and (later := forced[1 : 1 + MAX_FORCED]):
            node["forced"], node["forced_tokens"][: len(later)] = len(later), later
            node["forced_probability"] = 1 if mask else self._forced_hits.rate

    def _reviewed(self, place: Place, named: dict[int, float], *, is_drafters: bool) -> dict[int, float]:
        """The candidates under a grammar that has no mask. A drafter's have been reviewed already."""

        def check() -> dict[int, float]:
            place.forced = place.state.forced if place.forced is None else place.forced
            return {token: probability for token, probability in named.items() if place.state.allows(token)}

        allowed = dict(named) if is_drafters else self.constraint.if_time_to_spare(check) or {}
        if forced := place.forced:
            others = sum(allowed.values()) - (own := allowed.pop(forced[0], 0))
            rate = self._forced_hits.rate
            probability = own + (1 - others - own) * rate if is_drafters else max(own, rate)
            scale = min((1 - probability) / others, 1) if others > 0 else 0
            allowed = {token: each * scale for token, each in allowed.items()} | {forced[0]: probability}
        return {token: allowed[token] for token in sorted(allowed, key=lambda t: -allowed[t])[:CANDIDATES]}

    def _forget_before(self, root: int) -> None:
        """Drop the states above the root. Without this, a long run of accepted drafts would keep them all."""
        if self._places and next(iter(self._places)) < root:
            self.constraint.by_slot = {slot: place for slot, place in self._places.items() if slot >= root}
            self._follow_text()

    def _follow_text(self) -> Place | None:
        """The place after the committed tokens. On the way, see how many of them had been forced."""
        place, length = self.constraint.reached
        for token in self._text[length:]:
            if not place:
                break
            if place.forced:
                self._forced_hits.observe(token == place.forced[0])
            place = place.children.get(token)
        with suppress(GrammarError):  # The last stage will meet it too, and end the sequence.
            return self.constraint.at(self._text)
        return None


class _Forecast:
    """Reviews the drafter's choices after one row. To save work, all that are refused get one replacement."""

    def __init__(self, constraint: Constraint, place: Place) -> None:
        self._constraint, self._state = constraint, place.state
        self._replacement = place.forced[0] if place.forced else None

    def __call__(self, drawn: int, get_scores: GetScores) -> int:
        token = self._constraint.if_time_to_spare(partial(self._review, drawn, get_scores))
        return drawn if token is None else token

    def _review(self, drawn: int, get_scores: GetScores) -> int:
        if self._state.allows(drawn):
            return drawn
        if self._replacement is None:
            self._replacement = self._state.review(drawn, get_scores)
        return self._replacement


class _HitRate:
    def __init__(self) -> None:
        self._hits, self._tries = 3, 4  # The prior.

    @property
    def rate(self) -> float:
        return self._hits / self._tries

    def observe(self, is_hit: bool) -> None:
        self._hits, self._tries = self._hits + is_hit, self._tries + 1


def _within(state: GrammarState, mask: bytes, named: dict[int, float]) -> dict[int, float]:
    """The probabilities of the `named` tokens, given that the next token is one that the grammar allows."""
    if state.forced:
        return {state.forced[0]: 1.0}
    allowed = {token: probability for token, probability in named.items() if state.allows(token)}
    unknown = max(1 - sum(named.values()), _LEAST_UNKNOWN)
    if few := _few(state, mask):
        others = [token for token in few if token not in allowed]
        allowed |= dict.fromkeys(others, unknown / max(len(others), 1))
        unknown = 0
    elif len(allowed) == len(named):
        return dict(named)
    whole = sum(allowed.values()) + unknown or 1
    best = sorted(allowed, key=lambda token: -allowed[token])[:CANDIDATES]
    return {token: allowed[token] / whole for token in best}


def _few(state: GrammarState, mask: bytes) -> list[int]:
    """All the tokens that it allows, if they are few."""
    octets = np.frombuffer(mask, np.uint8)
    if np.count_nonzero(octets) > _FEW_TOKENS:
        return []
    tokens = [8 * at + bit for at in np.flatnonzero(octets).tolist() for bit in range(8)]
    allowed = list(filter(state.allows, tokens))
    return allowed if len(allowed) <= _FEW_TOKENS else []
