"""A ring of one stage, for a model on one machine: a first stage whose own output is verified on the spot."""

from relay.grammar.constraint import Constraints
from relay.ring.first_stage import FirstStage
from relay.ring.interface import Effect, Forward, Step
from relay.ring.later_stages import answer
from relay.ring.messages import Batch, Verdicts
from relay.ring.stage_cache import StageCache
from relay.speculation.verifier import Verifier


class SingleStage:
    def __init__(self, first: FirstStage, cache: StageCache, constraints: Constraints) -> None:
        self._first, self._cache = first, cache
        self._verifier = Verifier(cache.layers, cache.nan_guard, constraints, first.constraint_of)

    @property
    def wake_s(self) -> float:
        return self._first.wake_s

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        return []  # No other stage is in this ring, so it comes from an older generation.

    def step(self, now_s: float) -> Step | None:
        step = self._first.step(now_s)
        # It drafts before it verifies.
        return step and self._first.follow_up()._replace(rows=step.rows, share=step.share)

    def follow_up(self) -> Step:
        return Step()

    def finish(self, now_s: float) -> list[Effect]:
        return self._loop_back(self._first.finish(now_s), now_s)

    def tick(self, now_s: float) -> list[Effect]:
        return self._loop_back(self._first.tick(now_s), now_s)

    def _loop_back(self, effects: list[Effect], now_s: float) -> list[Effect]:
        result: list[Effect] = []
        for effect in effects:
            if isinstance(effect, Forward) and isinstance(effect.message, Batch):
                result += self._first.receive(self._answer(effect.message), now_s)
            else:
                result.append(effect)
        return result

    def _answer(self, batch: Batch) -> Verdicts:
        if batch.live_sequences:
            self._verifier.keep_only(self._cache.sequences)
        sources, first = [], 0
        for window in batch.windows:
            sources += [first + offset for offset in self._verifier.select(window)]
            first += len(window.tokens)
        outputs = self._cache.layers.decode_rows(batch.states)
        found = self._verifier.verify(outputs[sources])
        self._first.on_scored(found.scoring)
        return answer(batch, found, (), batch.loads, batch.cleared)
