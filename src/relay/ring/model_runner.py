"""Runs the first stage's layers, and its drafter, over a step that the scheduler has decided."""

from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from relay.backend.feedback import decode_taps
from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.ring.messages import Verdicts
from relay.ring.meters.timer import Stopwatch
from relay.ring.scheduler import StepPlan
from relay.ring.stage_cache import StageCache, StepOutput, StepRows, pick
from relay.speculation.interface import Candidates, Drafter, Feedback, Hints, Path
from relay.speculation.tree.queries import Queries
from relay.speculation.windows import Window


class StepResult(NamedTuple):
    tokens: Ints
    ran: StepOutput
    noted: Ints  # Indices of the rows that the drafter is to note...
    skipped: Ints  # ...and of those that it is to do without.


class ModelRunner:
    def __init__(
        self,
        cache: StageCache,
        drafter: Drafter | None,
        stopwatch: Stopwatch,
        on_pass: Callable[[int, float], None],
    ) -> None:
        """`on_pass` is told the rows and seconds of each pass of the drafter."""
        self._cache, self._drafter, self._stopwatch, self._on_pass = cache, drafter, stopwatch, on_pass
        self.drafted_ahead = 0  # Rows, for the speculation budget and the testbed's modelled cost.
        self.ahead_s = 0.0  # What those took, which is no part of the layers' cost.

    def execute(self, plan: StepPlan) -> StepResult:
        """Run the layers."""
        rows, tokens = self._admit(plan)
        return self.result_of(plan, self._cache.run(rows, self._cache.layers.embed(tokens)), tokens)

    def begin_chunk(self, plan: StepPlan) -> Ints:
        """Returns its tokens."""
        rows, tokens = self._admit(plan)
        self._cache.begin_chunk(rows, self._cache.layers.embed(tokens))
        return tokens

    def _admit(self, plan: StepPlan) -> tuple[StepRows, Ints]:
        rows = StepRows()
        for window in plan.windows:
            state = self._cache.admit(window, gaps=[])
            assert state, window
            rows.add(state, window)
        return rows, np.array([token for window in plan.windows for token in window.tokens], np.int32)

    def result_of(self, plan: StepPlan, ran: StepOutput, tokens: Ints) -> StepResult:
        if not self._drafter:
            return StepResult(tokens, ran, ran.computed[:0], ran.computed[:0])
        if all(plan.noted):
            return StepResult(tokens, ran, ran.computed, ran.computed[:0])
        wanted = np.repeat(plan.noted, [len(window.tokens) for window in plan.windows])[ran.computed]
        return StepResult(tokens, ran, ran.computed[wanted], ran.computed[~wanted])

    def draft(self, plan: StepPlan, result: StepResult) -> Candidates | None:
        """Run the drafter over the layers' output. Returns the answers to the plan's queries."""
        if not (drafter := self._drafter):
            return None
        tokens, ran, noted, skipped = result
        if len(noted) == len(tokens):
            drafter.note(ran.rows, tokens, ran.outputs)
        elif len(noted):
            drafter.note(pick(ran.rows, noted), tokens[noted], ran.outputs[noted])
        if len(skipped):
            drafter.skip(pick(ran.rows, skipped))
        drafting = plan.drafting
        if not (queries := drafting.queries):
            return None
        at = _rows_of(queries, plan.windows)
        hints = queries.hints._replace(get_paths=drafting.get_paths, reading_budget=drafting.reading_budget)
        return self._pass(pick(ran.rows, at), tokens[at], ran.outputs[at], hints, queries.draws)

    def draft_ahead(self, queries: Queries, paths: list[Path], reading_budget: float) -> Candidates:
        """Answer queries about rows that the layers have yet to run. See `Drafter.levels_ahead`."""
        none, began_s = np.empty(0, np.int32), self._stopwatch()
        hints = queries.hints._replace(get_paths=paths.copy, reading_budget=reading_budget)
        found = self._pass(Rows(none, none, none), none, np.empty(0, np.float32), hints, queries.draws)
        self.drafted_ahead += len(paths) + found.extra_rows
        self.ahead_s += self._stopwatch() - began_s
        return found

    def _pass(self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: list[Draw]) -> Candidates:
        assert self._drafter
        began_s = self._stopwatch()
        found = self._drafter.draft(rows, tokens, states, hints, draws)
        assert len(found.tokens) == len(found.probabilities) == len(draws), self._drafter.description
        self._on_pass(max(len(draws) + found.extra_rows, 1), self._stopwatch() - began_s)
        return _within_vocabulary(found, self._cache.layers.vocabulary)

    def absorb(self, verdicts: Verdicts, texts: Sequence[Sequence[int] | None]) -> None:
        """Hand the drafter the taps of those of `verdicts.verified` that have a text.

        One with no lead-in keeps them in the stage's pages. Those from the prefix cache already have theirs.
        """
        drafter, layers, kept = self._drafter, self._cache.layers, list[int]()
        if not drafter or not drafter.taps:
            return
        for index, (row, text) in enumerate(zip(verdicts.verified, texts, strict=True)):
            state = self._cache.sequences.get(row.sequence)
            if text and state and (drafter.lead_in_rows or state.found_slots <= row.slot):
                kept += index, state.handle, row.slot, row.position
        if not kept:
            return
        indices, handles, slots, positions = np.array(kept, np.int32).reshape(-1, 4).T
        try:
            later = np.frombuffer(verdicts.feedback, np.uint8).reshape(len(verdicts.verified), -1)[indices]
            taps = np.hstack([layers.read_taps(handles, slots), later]) if layers.taps else later
            states = decode_taps(taps, len(set(drafter.taps)), layers.width)
        except ValueError:  # Feedback that makes no sense may cost speed, and no more.
            return
        drafter.absorb(
            Feedback(handles, slots, states, [texts[at] or () for at in indices.tolist()], positions.tolist())
        )


def _rows_of(queries: Queries, windows: tuple[Window, ...]) -> Ints:
    """The index of each query's row among the rows of `windows`."""
    firsts = accumulate((len(window.tokens) for window in windows), initial=0)
    shifts = {window.sequence: row - window.start for window, row in zip(windows, firsts, strict=False)}
    return queries.slots + np.array([shifts[sequence] for sequence in queries.sequences], np.int32)


def _within_vocabulary(candidates: Candidates, vocabulary: int) -> Candidates:
    """A token that the model lacks, such as -1 for padding, is given no probability, so is never sent."""
    tokens, probabilities, extra_rows = candidates
    is_known = (tokens >= 0) & (tokens < vocabulary)
    return Candidates(tokens * is_known, probabilities * is_known, extra_rows)
