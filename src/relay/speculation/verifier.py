"""The last stage's verification: which rows lie on the true path, and the tokens that follow them.

What must always hold: a draft is accepted only if its parent is the last accepted row and its token
is the one sampled there. So the output is plain decoding's, whatever was drafted.
"""

from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from relay.backend.constraint import Constraint, Constraints
from relay.backend.feedback import encode_feedback
from relay.backend.grammar import GrammarError
from relay.backend.interface import Draw, Floats, Layers, Logprobs, NonFiniteError, Sampling
from relay.backend.nan_guard import NanGuard
from relay.fields import Tokens
from relay.speculation.windows import SequenceHeader, Verdict, Verified, Window


@dataclass(slots=True, eq=False)
class _Progress:
    """How far one sequence has been verified."""

    header: SequenceHeader
    text: list[int]  # The true tokens, if the sampling reads them.
    constraint: Constraint | None
    awaited: tuple[int, int] | None = None  # The last accepted slot, and the token sampled there.
    position: int = 0  # Of that token.
    prompt_logprobs: list[Logprobs] = field(default_factory=list)
    # The step's rows that may yet prove true: by slot, their position and the drafts that lead to them.
    open_rows: dict[int, tuple[int, Tokens]] = field(default_factory=dict)


class _Row(NamedTuple):
    output: int  # Its index in the step's outputs.
    progress: _Progress
    window: Window
    slot: int
    claim: tuple[int, int] | None  # A draft's parent and token. None for a committed token.
    is_scored: bool = False  # A row of the prompt, sampled only to learn how likely the next token was.


class Verification(NamedTuple):
    verdicts: tuple[Verdict, ...]
    verified: tuple[Verified, ...]
    feedback: bytes
    spoiled: tuple[int, ...]
    too_costly: tuple[int, ...]


class Verifier:
    """For each step: `select` every window, run the rows that it names, then `verify` their outputs."""

    def __init__(self, layers: Layers, nan_guard: NanGuard, constraints: Constraints) -> None:
        self._constraints = constraints
        self._layers, self._nan_guard = layers, nan_guard
        self._progress: dict[int, _Progress] = {}
        self._begin_step()

    def _begin_step(self) -> None:
        self._count = 0
        self._too_costly: list[int] = []
        self._rows: list[_Row] = []  # Those to sample at.
        self._draws: list[Draw] = []
        self._fed: list[_Row] = []  # True rows whose final states go back to the drafter.

    def keep_only(self, sequences: Container[int]) -> None:
        self._progress = {
            sequence: progress for sequence, progress in self._progress.items() if sequence in sequences
        }

    def knows(self, sequence: int) -> bool:
        return sequence in self._progress

    def select(self, window: Window) -> list[int]:
        """The offsets of the window's rows that are not already known to be wrong."""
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
        constraint = before.constraint if before else None  # It may be part of the way through catching up.
        if grammar is not None and not constraint:
            constraint = Constraint(self._constraints, header.tenant, grammar, header.prompt_length)
        self._progress[sequence] = _Progress(header, list(header.text), constraint)

    def _select_committed(self, progress: _Progress, window: Window, count: int) -> None:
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
        """A draw that may give only the prompt's own next token reports that token's log-probability."""
        sampling = Sampling(seed=0, temperature=0, logprobs=progress.header.sampling.prompt_logprobs)
        for slot in range(window.start, stop):
            only = (1 << progress.text[slot + 1]).to_bytes(progress.text[slot + 1] // 8 + 1, "little")
            self._rows.append(
                _Row(self._count + slot - window.start, progress, window, slot, None, is_scored=True)
            )
            self._draws.append(Draw(sampling, slot + 1, allowed=only))

    def _select_draft(self, progress: _Progress, window: Window, offset: int) -> bool:
        slot, token = window.start + offset, window.tokens[offset]
        parent = slot - (window.parent_offsets[offset] if window.parent_offsets else 1)
        if (parent, token) == progress.awaited:
            position, path = progress.position, tuple[int, ...]()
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
        progress, split = row.progress, row.progress.header.prompt_length
        draw = Draw(progress.header.sampling, position + 1)
        if draw.sampling.penalises:
            draw = draw._replace(prompt=progress.text[:split], output=[*progress.text[split:], *path])
        if progress.constraint:
            if (allowed := self._mask(row, progress.constraint, path)) is None:
                return  # The row is still run, as it may be true. The first stage will ask again.
            draw = draw._replace(allowed=allowed)
        progress.open_rows[row.slot] = position, path
        self._rows.append(row)
        self._draws.append(draw)

    def _mask(self, row: _Row, constraint: Constraint, path: Tokens) -> bytes | None:
        """What the grammar allows after the true tokens and then these drafts, if it can say now."""
        try:
            place = constraint.at(row.progress.text)
            for token in path:
                place = constraint.child(place, token) if place and place.state.allows(token) else None
        except GrammarError:
            if not path:
                self._too_costly.append(row.window.sequence)
            return None
        return place.state.mask if place else None

    def verify(self, outputs: Floats) -> Verification:
        assert len(outputs) == self._count, (len(outputs), self._count)
        spoiled: set[int] = set()
        while True:
            states = outputs[[row.output for row in self._rows]]
            try:
                tokens, logprobs = self._sample(states)
                break
            except NonFiniteError as error:
                spoiled |= {self._rows[number].window.sequence for number in error.rows}
                self._drop(spoiled)
        for row, report in zip(self._rows, logprobs, strict=True):
            if row.is_scored and report:
                row.progress.prompt_logprobs[row.slot :] = [report]
        runs = self._accept(tokens)
        verdicts = tuple(self._verdict(run, tokens, logprobs) for run in runs)
        verified, feedback = self._feed_back(outputs)
        too_costly = tuple(self._too_costly)
        self._begin_step()
        return Verification(verdicts, verified, feedback, tuple(spoiled), too_costly)

    def _sample(self, states: Floats) -> tuple[list[int], list[Logprobs | None]]:
        return self._nan_guard.sample(self._layers, states, self._draws) if self._rows else ([], [])

    def _drop(self, sequences: set[int]) -> None:
        """Sample none of these sequences' rows."""
        kept = [number for number, row in enumerate(self._rows) if row.window.sequence not in sequences]
        self._rows, self._draws = [self._rows[n] for n in kept], [self._draws[n] for n in kept]
        for sequence in sequences:
            self._progress[sequence].open_rows.clear()

    def _accept(self, tokens: list[int]) -> list[list[int]]:
        """For each verdict, which of the sampled rows are true."""
        runs: list[list[int]] = []
        latest: dict[_Progress, list[int]] = {}
        for number, (row, draw, token) in enumerate(zip(self._rows, self._draws, tokens, strict=True)):
            progress = row.progress
            progress.open_rows.clear()
            if row.is_scored or (row.claim is not None and row.claim != progress.awaited):
                continue
            if row.claim is None or progress not in latest:
                latest[progress] = []
                runs.append(latest[progress])
            latest[progress].append(number)
            progress.awaited, progress.position = (row.slot, token), draw.position
            if progress.text:
                progress.text[draw.position :] = [token]
            if row.window.wants_feedback:
                self._fed.append(row)
        return runs

    def _verdict(self, run: list[int], tokens: list[int], logprobs: list[Logprobs | None]) -> Verdict:
        first, position = self._rows[run[0]], self._draws[run[0]].position
        return Verdict(
            first.window.sequence,
            position,
            tuple([tokens[number] for number in run]),
            tuple([found for number in run if (found := logprobs[number])]),
            tuple(first.progress.prompt_logprobs) if position == first.progress.header.prompt_length else (),
        )

    def _feed_back(self, outputs: Floats) -> tuple[tuple[Verified, ...], bytes]:
        verified = tuple(Verified(row.window.sequence, row.window.epoch, row.slot) for row in self._fed)
        return verified, encode_feedback(outputs[[row.output for row in self._fed]]) if verified else b""
