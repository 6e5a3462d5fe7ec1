"""Keeps one draft tree within its sequence's grammar, and drafts the tokens that the grammar forces.

Forced tokens travel as drafts. Under a mask they are certain. A grammar with no mask lets the model spell
them its own way, so `layout` says how likely they are, and what else is. Nothing here decides a token: the
last stage applies the grammar itself. The compiled code that grows the tree knows no grammar, so the guide
corrects the tree between calls: it rewrites each new node's candidates, and removes forbidden drafts.

A mask can cost more than a row, and a tenant's time for masks is limited. So the guide works only in time
that the tenant has to spare, and lets no draft go whose mask it has not computed: the last stage would have
to wait for that one too.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from relay.backend.interface import Draw
from relay.grammar.constraint import Constraint, Place
from relay.grammar.interface import GetScores
from relay.grammar.states import GrammarError
from relay.speculation.tree.grammar_candidates import reviewed_draws, reviewed_hints, within_mask
from relay.speculation.tree.layout import Layouts, Spot
from relay.speculation.tree.nodes import MAX_FORCED, TREE_SLOTS, Node, Tree

_LIKELY = 0.6


def _forced_after(place: Place) -> tuple[int, ...]:
    if place.forced is None:
        place.forced = place.state.forced
    return place.forced


class GrammarGuide:
    def __init__(self, tree: Tree, constraint: Constraint, text: Sequence[int], layouts: Layouts) -> None:
        """`text` is the sequence's own list, which grows as tokens are committed."""
        self.constraint, self._text, self._layouts = constraint, text, layouts
        self._forecast_places: set[Place] = set()  # In this pass. A drafter with no logits asks for none.
        self._state, self._nodes = tree.state[0], tree.nodes
        self._checked = 0  # The slots below this one.
        self._has_forecasts = False

    @property
    def _places(self) -> dict[int, Place]:
        """The grammar's state after each slot. A row has none, and no drafts, if its tenant had to wait."""
        return self.constraint.by_slot

    def constrained(self, draw: Draw, slot: int) -> Draw:
        """For the drafter, which is to propose the token after this row."""
        if not (place := self._places.get(slot)):
            return draw
        mask = place.state.mask
        return replace(draw, allowed=mask, forecast=None if mask else partial(self._forecast, place))

    def _forecast(self, place: Place, draws: dict[int, float], get_scores: GetScores) -> dict[int, float]:
        self._forecast_places.add(place)
        self._has_forecasts = True

        def work() -> dict[int, float]:
            spot = self._spot(place, place.last, _forced_after(place))
            return reviewed_draws(place, draws, get_scores, self._layouts.forced_probability(spot))

        return self.constraint.if_time_to_spare(work) or {}

    def plant(self) -> None:
        """The tree has a new root."""
        root, self.constraint.by_slot = int(self._state["root"]), {}
        self._forecast_places.clear()
        self._checked = root + 1
        if self.constraint.has_time_to_spare and (place := self._follow_text()):
            self._places[root], place.last = place, self._text[-1]
        self.steer(root)

    def check_fresh(self, least_survival: float) -> None:
        """Check the new drafts, and take them back from the first that is forbidden, or has no mask.

        Below `least_survival`, what follows one is left to the drafter, if that has logits.
        """
        state = self._state
        if (stop := int(state["stop"])) == self._checked:
            return
        least_survival *= self._has_forecasts
        for slot in range(self._checked, stop):
            node = self._nodes[slot % TREE_SLOTS]
            parent, token = int(node["parent"]), int(node["token"])
            if not (place := self._after(parent, token)):
                state["stop"] = slot
                break
            forced = self._places[parent].forced
            if forced and forced[0] == token and forced[1:]:
                place.forced = forced[1:]
            self._places[slot], place.last = place, token
            if node["survival"] >= least_survival or node["children"] or place.state.mask:
                self.steer(slot)
            elif not place.forced or node["tokens"][0] != place.forced[0]:
                node["candidates"] = 0
        self._checked = int(state["stop"])
        self._forget_before(int(state["root"]))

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
        if node["queried"] and place in self._forecast_places:
            self._forecast_places.remove(place)
            self._chain(node, *self._likely_run(place))  # The forecast has done the rest.
            return
        count = int(node["candidates"])
        named = dict(
            zip(node["tokens"][:count].tolist(), node["probabilities"][:count].tolist(), strict=True)
        )
        if mask := place.state.mask:
            candidates, run = within_mask(place.state, mask, named), (place.state.forced, 1.0)
        else:
            work = partial(self._reviewed, place, named, is_in_doubt=bool(node["queried"]))
            candidates = self.constraint.if_time_to_spare(work) or {}
            run = self._likely_run(place)
        if candidates != named:
            node["candidates"], node["claim"], node["forced"] = len(candidates), 0, 0
            node["tokens"][: len(candidates)] = list(candidates)
            node["probabilities"][: len(candidates)] = list(candidates.values())
        self._chain(node, *run)

    def _reviewed(self, place: Place, hints: dict[int, float], *, is_in_doubt: bool) -> dict[int, float]:
        forced = _forced_after(place)
        expected = self._layouts.others(spot := self._spot(place, place.last, forced))
        if forced:
            expected[forced[0]] = self._layouts.forced_probability(spot)
        elif is_in_doubt and (options := place.state.options()):
            expected = dict.fromkeys(options, (1 - sum(expected.values())) / len(options)) | expected
        return reviewed_hints(place.state, hints, expected)

    def _likely_run(self, place: Place) -> tuple[tuple[int, ...], float]:
        """The forced tokens, as far as the model mostly keeps to them, and their least probability."""
        forced, least = (place.forced or ())[: 1 + MAX_FORCED], 1.0
        for at in range(1, len(forced)):
            probability = self._layouts.forced_probability(self._spot(place, forced[at - 1], forced[at:]))
            if probability < _LIKELY:
                return forced[:at], least
            least = min(least, probability)
        return forced, least

    def _spot(self, place: Place, last: int | None, forced: tuple[int, ...] | None) -> Spot:
        is_layout = place.state.is_layout
        before = last if last is not None and is_layout(last) else None
        after = forced[0] if forced and is_layout(forced[0]) else None
        return Spot(self.constraint.tenant, before, bool(forced), after)

    @staticmethod
    def _chain(node: Node, forced: tuple[int, ...], probability: float) -> None:
        """Let the forced tokens after the node's first candidate leave in the same step."""
        if (later := forced[1 : 1 + MAX_FORCED]) and node["candidates"] and node["tokens"][0] == forced[0]:
            node["forced"], node["forced_tokens"][: len(later)] = len(later), later
            node["forced_probability"] = probability

    def _forget_before(self, root: int) -> None:
        """Drop the states above the root. Without this, a long run of accepted drafts would keep them all."""
        if self._places and next(iter(self._places)) < root:
            self.constraint.by_slot = {slot: place for slot, place in self._places.items() if slot >= root}
            self._follow_text()

    def _follow_text(self) -> Place | None:
        """The place after the committed tokens. On the way, learn their layout."""
        place, length = self.constraint.reached
        for token in self._text[length:]:
            if not place:
                break
            if (forced := place.forced) is not None:
                was_forced = forced[:1] == (token,)
                layout = token if not was_forced and place.state.is_layout(token) else None
                self._layouts.observe(
                    self._spot(place, place.last, forced), was_forced=was_forced, layout=layout
                )
            place = place.children.get(token)
        with suppress(GrammarError):  # The last stage will meet it too, and end the sequence.
            return self.constraint.at(self._text)
        return None
