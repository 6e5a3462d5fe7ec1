"""The verifier, on the last stage: decides which draft tokens are accepted, and samples the next.

A draft is accepted only if its parent is the last accepted row, and its token is exactly the one sampled
there. Sampling noise depends only on the seed and the position, so the output is that of plain decoding,
whatever was drafted. There is no rejection sampling.

A sequence's drafts arrive over many steps, so the verifier remembers which token it is waiting for. A row
that descends from a rejected draft is never run through the last stage's layers.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from relay.backend.interface import Draw, Floats, Layers, Logprobs, NonFiniteError, Sampling
from relay.backend.nan_guard import NanGuard
from relay.fields import Tokens
from relay.grammar.constraint import Constraint, Constraints, Place
from relay.grammar.interface import GetScores, TrialDropped
from relay.grammar.states import DeadEnd, GrammarError
from relay.speculation.windows import Halt, SequenceHeader, Verdict, Verified, Window

_Stop = GrammarError | TrialDropped


@dataclass(slots=True, eq=False)
class _Progress:
    """How far one sequence has been verified."""

    header: SequenceHeader
    text: list[int]  # The verified tokens. Kept only if penalties, a grammar or prompt logprobs need them.
    constraint: Constraint | None
    # The last accepted slot and the token sampled there: the parent and the token of the next correct draft.
    awaited: tuple[int, int] | None = None
    position: int = 0  # The position of that token.
    prompt_logprobs: list[Logprobs] = field(default_factory=list)
    # This step's undecided rows, by slot: each one's position, and the drafts that lead to it.
    open_rows: dict[int, tuple[int, Tokens]] = field(default_factory=dict)

    def draw(self, position: int, path: Tokens) -> Draw:
        """The model's own, after the verified tokens before that position and then the drafts in `path`."""
        sampling, split = self.header.sampling, self.header.prompt_length
        if not sampling.penalises:
            return Draw(sampling, position)
        return Draw(sampling, position, self.text[:split], [*self.text[split:position], *path])


class _Review:
    """A grammar's review of one row's draw. What it finds counts only if the row is accepted."""

    def __init__(self, constraint: Constraint, place: Place, *, is_refused: bool) -> None:
        self._constraint, self._place, self._is_refused = constraint, place, is_refused
        self.after: Place | None = (
            None  # None if it gave no token: its tenant must wait, or there is an error.
        )
        self.error: _Stop | None = None
        self.has_replaced = False

    def __call__(self, drawn: int, get_scores: GetScores) -> int:
        self.after, self.error = None, None
        try:
            token = self._constraint.review(self._place, drawn, get_scores, is_refused=self._is_refused)
        except (GrammarError, TrialDropped) as error:
            token, self.error = None, error.with_traceback(None)
        if token is None:
            return drawn
        self.after, self.has_replaced = self._place.children[token], token != drawn
        return token


class _Row(Struct, frozen=True):
    """A row of this step at which a token will be sampled."""

    output: int  # Its index in the step's outputs.
    progress: _Progress
    window: Window
    slot: int
    draft: tuple[int, int] | None  # A draft's parent and token. None for a committed token.
    is_scored: bool = False  # Its next token is known. It is sampled for `prompt_logprobs`.
    review: _Review | None = None


class Scoring(NamedTuple):
    """The prompt rows that a step has scored, and the time that the LM head took over them."""

    rows: int = 0
    seconds: float = 0


class Verification(NamedTuple):
    """The result of one step. `relay.ring.messages.Verdicts` describes the fields."""

    verdicts: tuple[Verdict, ...]
    tapped: list[tuple[Window, Verified]]  # The accepted rows whose taps go back to the drafter.
    spoiled: tuple[int, ...]
    halts: tuple[Halt, ...]
    scoring: Scoring


class Verifier:
    """In each step: `select` on every window, run the rows that it returns, then `verify` the outputs."""

    def __init__(
        self,
        layers: Layers,
        nan_guard: NanGuard,
        constraints: Constraints,
        followed: Callable[[int], Constraint | None] = lambda _: None,
    ) -> None:
        """`followed` gives a sequence's grammar, if the same stage follows it already for its drafts."""
        self._constraints, self._followed = constraints, followed
        self._layers, self._nan_guard = layers, nan_guard
        self._progress: dict[int, _Progress] = {}
        self._begin_step()

    def _begin_step(self) -> None:
        self._count = 0  # How many rows have been selected.
        self._halts: list[Halt] = []
        self._rows: list[_Row] = []  # The selected rows at which to sample.
        self._draws: list[Draw] = []  # One for each of `_rows`.
        self._tapped: list[tuple[Window, Verified]] = []

    def keep_only(self, sequences: Container[int]) -> None:
        self._progress = {
            sequence: progress for sequence, progress in self._progress.items() if sequence in sequences
        }

    def knows(self, sequence: int) -> bool:
        return sequence in self._progress

    def select(self, window: Window) -> list[int]:
        """Which of the window's rows to run, as offsets: all but the drafts already known to be wrong."""
        if header := window.header:
            self._open(window.sequence, header)
        if (progress := self._progress.get(window.sequence)) is None:
            return []
        offsets = list(range(min(window.committed_slots - window.start, len(window.tokens))))
        if offsets:
            self._select_committed(progress, window, len(offsets))
        for offset in range(len(offsets), len(window.tokens)):
            if self._select_draft(progress, window, offset):
                offsets.append(offset)
        return offsets

    def _open(self, sequence: int, header: SequenceHeader) -> None:
        before, grammar = self._progress.get(sequence), header.sampling.grammar
        constraint = before.constraint if before else self._followed(sequence)  # Keep the grammar's progress.
        if grammar is not None and not constraint:
            constraint = Constraint(self._constraints, header.tenant, grammar, header.prompt_length)
        self._progress[sequence] = _Progress(header, list(header.text), constraint)

    def _select_committed(self, progress: _Progress, window: Window, count: int) -> None:
        """Committed rows always run. Only the sequence's newest token is sampled after."""
        stop = window.start + count
        progress.awaited = None
        if progress.header.sampling.reads_history:
            progress.text[window.start : stop] = window.tokens[:count]
        if (
            progress.header.sampling.prompt_logprobs is not None
            and window.committed_slots == progress.header.prompt_length
        ):
            self._score(progress, window, min(stop, window.committed_slots - 1, len(progress.text) - 1))
        self._count += count
        if stop == window.committed_slots:
            del progress.text[stop:]
            self._sample_at(_Row(self._count - 1, progress, window, stop - 1, None), stop - 1, ())

    def _score(self, progress: _Progress, window: Window, stop: int) -> None:
        """For prompt logprobs: a draw masked down to the prompt's next token reports its logprob."""
        sampling = Sampling(seed=0, temperature=0, logprobs=progress.header.sampling.prompt_logprobs)
        for slot in range(window.start, stop):
            only = (1 << progress.text[slot + 1]).to_bytes(progress.text[slot + 1] // 8 + 1, "little")
            self._rows.append(
                _Row(self._count + slot - window.start, progress, window, slot, None, is_scored=True)
            )
            self._draws.append(Draw(sampling, slot + 1, allowed=only))

    def _select_draft(self, progress: _Progress, window: Window, offset: int) -> bool:
        """A draft runs if it is the awaited token, or if its parent is an undecided row of this step."""
        slot, token = window.start + offset, window.tokens[offset]
        parent = slot - (window.parent_offsets[offset] if window.parent_offsets else 1)
        path: Tokens
        if (parent, token) == progress.awaited:
            position, path = progress.position, ()
        elif parent in progress.open_rows:
            position, path = progress.open_rows[parent]
            position, path = position + 1, (*path, token) if progress.text else ()
        else:
            return False
        if position >= self._layers.context:
            return False
        self._sample_at(_Row(self._count, progress, window, slot, (parent, token)), position, path)
        self._count += 1
        return True

    def _sample_at(self, row: _Row, position: int, path: Tokens) -> None:
        progress = row.progress
        draw = progress.draw(position + 1, path)
        if constraint := progress.constraint:
            if not (place := self._place(row, constraint, path, draw.position)):
                return  # The grammar must wait. The row still runs, and the first stage will send it again.
            if (mask := place.state.mask) is None:
                is_refused = draw.position == progress.header.refused_at
                row = replace(row, review=_Review(constraint, place, is_refused=is_refused))
            draw = replace(draw, allowed=mask, review=row.review)
        progress.open_rows[row.slot] = position, path
        self._rows.append(row)
        self._draws.append(draw)

    def _place(self, row: _Row, constraint: Constraint, path: Tokens, position: int) -> Place | None:
        """The grammar after the verified tokens and the drafts in `path`, unless it must wait."""
        try:
            place = constraint.at(row.progress.text)
            for token in path:
                place = place and constraint.child(place, token)
        except GrammarError as error:
            if not path:
                self._halt(row, position, error)
            return None
        return place

    def _halt(self, row: _Row, position: int, error: _Stop) -> None:
        if isinstance(error, TrialDropped):
            self._halts.append(Halt(row.window.sequence, position, "trial_dropped"))
        else:
            why: Final = "dead_end" if isinstance(error, DeadEnd) else "too_costly"
            self._halts.append(Halt(row.window.sequence, position, why))

    def verify(self, outputs: Floats) -> Verification:
        """Sample at every selected row in one batch, then keep the samples that lie on the accepted path."""
        assert len(outputs) == self._count, (len(outputs), self._count)
        spoiled: set[int] = set()
        scored, drawn = sum([row.is_scored for row in self._rows]), len(self._rows)
        began_s = self._constraints.clocks.wall_s() if scored else 0
        while True:
            states = outputs[[row.output for row in self._rows]]
            try:
                tokens, logprobs = self._sample(states)
                break
            except NonFiniteError as error:
                spoiled |= {self._rows[number].window.sequence for number in error.rows}
                self._drop(spoiled)
        scoring_s = (self._constraints.clocks.wall_s() - began_s) * scored / drawn if scored else 0
        for row, report in zip(self._rows, logprobs, strict=True):
            if report and row.slot < row.progress.header.prompt_length - 1:
                row.progress.prompt_logprobs[row.slot :] = [report]
        groups = self._accept(tokens)
        verdicts = tuple(self._verdict(group, tokens, logprobs) for group in groups)
        tapped, halts = self._tapped, tuple(self._halts)
        self._begin_step()
        return Verification(verdicts, tapped, tuple(spoiled), halts, Scoring(scored, scoring_s))

    def _sample(self, states: Floats) -> tuple[list[int], list[Logprobs | None]]:
        return self._nan_guard.sample(self._layers, states, self._draws) if self._rows else ([], [])

    def _drop(self, sequences: set[int]) -> None:
        """Sample none of these sequences' rows."""
        kept = [number for number, row in enumerate(self._rows) if row.window.sequence not in sequences]
        self._rows, self._draws = [self._rows[n] for n in kept], [self._draws[n] for n in kept]
        for sequence in sequences:
            self._progress[sequence].open_rows.clear()

    def _accept(self, tokens: list[int]) -> list[list[int]]:
        """Walk the rows in order, accepting each draft that is the awaited token of its sequence.

        Returns the accepted rows' indices, in one group for each verdict.
        """
        groups: list[list[int]] = []
        latest: dict[_Progress, list[int]] = {}
        for number, (row, draw, token) in enumerate(zip(self._rows, self._draws, tokens, strict=True)):
            progress = row.progress
            progress.open_rows.clear()
            if row.is_scored or (row.draft is not None and row.draft != progress.awaited):
                continue
            if row.review and not row.review.after:
                if row.review.error:
                    self._halt(row, draw.position, row.review.error)
                continue
            if row.draft is None or progress not in latest:
                latest[progress] = []
                groups.append(latest[progress])
            latest[progress].append(number)
            progress.awaited, progress.position = (row.slot, token), draw.position
            if progress.text:
                progress.text[draw.position :] = [token]
            self._tap(row, draw.position - 1)
        return groups

    def _verdict(self, group: list[int], tokens: list[int], logprobs: list[Logprobs | None]) -> Verdict:
        first, position = self._rows[group[0]], self._draws[group[0]].position
        return Verdict(
            first.window.sequence,
            position,
            tuple([tokens[number] for number in group]),
            tuple([found for number in group if (found := logprobs[number])]),
            tuple(first.progress.prompt_logprobs) if position == first.progress.header.prompt_length else (),
            tuple([self._tentative(number) for number in group]) if first.review else (),
            tuple([self._draws[number].position for number in group if self._is_steered(number)]),
        )

    def _is_steered(self, number: int) -> bool:
        review = self._rows[number].review
        return review is not None and review.has_replaced

    def _tentative(self, number: int) -> int:
        review = self._rows[number].review
        return review.after.state.tentative if review and review.after else 0

    def _tap(self, row: _Row, position: int) -> None:
        """A committed row brings the wanted rows before it too, which are in place."""
        window = row.window
        if window.tapped_from is not None and window.tapped_from <= row.slot:
            for slot in range(row.slot if row.draft else window.tapped_from, row.slot + 1):
                self._tapped.append(
                    (window, Verified(window.sequence, window.epoch, slot, position + slot - row.slot))
                )
