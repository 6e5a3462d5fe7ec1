"""Runs the first stage's layers, and its drafter, over a step that the scheduler has decided."""

from contextlib import suppress
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Ints
from relay.ring.cache import Cache, Ran, StepRows, pick
from relay.ring.machine import Step, Work
from relay.ring.messages import Verdicts
from relay.ring.scheduler import StepPlan
from relay.speculation.interface import Choices, Drafter


class StepResult(NamedTuple):
    ran: Ran
    choices: Choices | None  # The answers to the plan's queries.
    step: Step


class ModelRunner:
    def __init__(self, cache: Cache, drafter: Drafter | None) -> None:
        self._cache, self._drafter = cache, drafter

    def execute(self, plan: StepPlan) -> StepResult:
        rows = StepRows()
        for window in plan.windows:
            track = self._cache.admit(window, gaps=[])
            assert track, window
            rows.add(track, window)
        tokens = np.array([token for window in plan.windows for token in window.tokens], np.int32)
        ran = self._cache.run(rows, self._cache.layers.embed(tokens))
        work = Work().plus(self._cache.layers.count, len(ran.computed))
        if not self._drafter:
            return StepResult(ran, None, Step(work))
        work = work.plus(self._drafter.note_share, self._note(self._drafter, plan, tokens, ran))
        choices = self._draft(self._drafter, plan, tokens, ran)
        drafting = Work().plus(
            self._drafter.draft_share, len(choices.tokens) + choices.extra_rows if choices else 0
        )
        return StepResult(ran, choices, Step(work, drafting))

    @staticmethod
    def _note(drafter: Drafter, plan: StepPlan, tokens: Ints, ran: Ran) -> int:
        wanted = np.repeat(plan.noted, [len(window.tokens) for window in plan.windows])[ran.computed]
        noted, skipped = ran.computed[wanted], ran.computed[~wanted]
        if len(noted):
            drafter.note(pick(ran.rows, noted), tokens[noted], ran.outputs[noted])
        if len(skipped):
            drafter.skip(pick(ran.rows, skipped))
        return len(noted)

    @staticmethod
    def _draft(drafter: Drafter, plan: StepPlan, tokens: Ints, ran: Ran) -> Choices | None:
        if not (queries := plan.queries):
            return None
        firsts = accumulate((len(window.tokens) for window in plan.windows), initial=0)
        shifts = {
            window.sequence: row - window.start for window, row in zip(plan.windows, firsts, strict=False)
        }
        at = queries.slots + np.array([shifts[sequence] for sequence in queries.sequences], np.int32)
        hints = queries.hints._replace(spell_paths=plan.spell_paths)
        return drafter.draft(pick(ran.rows, at), tokens[at], ran.outputs[at], hints, queries.draws)

    def absorb(self, verdicts: Verdicts) -> None:
        """Hand the last stage's feedback to the drafter.

        Feedback names slots, which mean nothing once their epoch is over. Pages that were found in the
        prefix cache got their feedback from the sequence that wrote them.
        """
        tracks, kept = self._cache.tracks, []
        for index, verified in enumerate(verdicts.verified):
            track = tracks.get(verified.sequence)
            if track and track.epoch == verified.epoch and track.found_slots <= verified.slot < track.length:
                kept.append((index, track.handle, verified.slot))
        if not kept or not self._drafter:
            return
        indices, handles, slots = np.array(kept, np.int32).T
        with suppress(ValueError):  # Feedback that makes no sense may cost speed, and no more.
            feedback = np.frombuffer(verdicts.feedback, np.uint8).reshape(len(verdicts.verified), -1)
            self._drafter.absorb(handles, slots, feedback[indices].tobytes())
