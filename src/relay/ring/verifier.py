"""The last stage's verification: which rows lie on the true path, and the tokens that follow them.

What must always hold: a draft is accepted only if its parent is the last accepted row and its token
is the one sampled there. So the output is plain decoding's, whatever was drafted.
"""

from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from relay.backend.constraint import Constraint, Constraints
from relay.backend.drafter.feedback import encode_feedback
from relay.backend.grammar import GrammarError
from relay.backend.interface import Draw, Floats, Logprobs, NonFiniteError, Sampling
from relay.ring.cache import Cache
from relay.ring.messages import Batch, Gap, Load, Opening, Tokens, Verdict, Verdicts, Verified, Window


@dataclass(slots=True, eq=False)
class _Case:
    """How far one sequence has been verified."""

    opening: Opening
    text: list[int]  # The true tokens, if the sampling reads them.
    constraint: Constraint | None
    awaited: tuple[int, int] | None = None  # The last accepted slot, and the token sampled there.
    position: int = 0  # Of that token.
    prompt_logprobs: list[Logprobs] = field(default_factory=list)
    # The step's rows that may yet prove true: by slot, their position and the drafts that lead to them.
    open_rows: dict[int, tuple[int, Tokens]] = field(default_factory=dict)


class _Row(NamedTuple):
    output: int  # Its index in the step's outputs.
    case: _Case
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

    def message(self, batch: Batch, gaps: tuple[Gap, ...], loads: tuple[Load, ...]) -> Verdicts:
        """In answer to `batch`, and to any that were merged with it."""
        verdicts, verified, feedback, spoiled, too_costly = self
        return Verdicts(
            batch.generation, batch.serial, verdicts, verified, feedback, gaps, loads, spoiled, too_costly
        )


class Verifier:
    """For each step: `select` every window, run the rows that it names, then `verify` their outputs."""

    def __init__(self, cache: Cache, constraints: Constraints) -> None:
        self._constraints = constraints
        self._layers, self._soundness = cache.layers, cache.soundness
        self._cases: dict[int, _Case] = {}
        self._begin_step()

    def _begin_step(self) -> None:
        self._count = 0
        self._too_costly: list[int] = []
        self._rows: list[_Row] = []  # Those to sample at.
        self._draws: list[Draw] = []
        self._fed: list[_Row] = []  # True rows whose final states go back to the drafter.

    def keep_only(self, sequences: Container[int]) -> None:
        self._cases = {sequence: case for sequence, case in self._cases.items() if sequence in sequences}

    def knows(self, sequence: int) -> bool:
        return sequence in self._cases

    def select(self, window: Window) -> list[int]:
        """The offsets of the window's rows that are not already known to be wrong."""
        if opening := window.opening:
            self._open(window.sequence, opening)
        if (case := self._cases.get(window.sequence)) is None:
            return []
        offsets = list(range(min(window.given - window.start, len(window.tokens))))
        if offsets:
            self._select_given(case, window, len(offsets))
        for offset in range(len(offsets), len(window.tokens)):
            if self._select_draft(case, window, offset):
                offsets.append(offset)
        return offsets

    def _open(self, sequence: int, opening: Opening) -> None:
        before, grammar = self._cases.get(sequence), opening.sampling.grammar
        constraint = before.constraint if before else None  # It may be part of the way through catching up.
        if grammar is not None and not constraint:
            constraint = Constraint(self._constraints, opening.tenant, grammar, opening.prompt_length)
        self._cases[sequence] = _Case(opening, list(opening.text), constraint)

    def _select_given(self, case: _Case, window: Window, count: int) -> None:
        stop = window.start + count
        case.awaited = None
        if case.opening.sampling.reads_history:
            case.text[window.start : stop] = window.tokens[:count]
        if case.opening.sampling.prompt_logprobs is not None and window.given == case.opening.prompt_length:
            self._score(case, window, min(stop, window.given - 1, len(case.text) - 1))
        self._count += count
        if stop == window.given:
            del case.text[stop:]
            self._sample_at(_Row(self._count - 1, case, window, stop - 1, None), stop - 1, ())

    def _score(self, case: _Case, window: Window, stop: int) -> None:
        """A draw that may give only the prompt's own next token reports that token's log-probability."""
        sampling = Sampling(seed=0, temperature=0, logprobs=case.opening.sampling.prompt_logprobs)
        for slot in range(window.start, stop):
            only = (1 << case.text[slot + 1]).to_bytes(case.text[slot + 1] // 8 + 1, "little")
            self._rows.append(
                _Row(self._count + slot - window.start, case, window, slot, None, is_scored=True)
            )
            self._draws.append(Draw(sampling, slot + 1, allowed=only))

    def _select_draft(self, case: _Case, window: Window, offset: int) -> bool:
        slot, token = window.start + offset, window.tokens[offset]
        parent = slot - (window.backs[offset] if window.backs else 1)
        if (parent, token) == case.awaited:
            position, path = case.position, tuple[int, ...]()
        elif parent in case.open_rows:
            position, path = case.open_rows[parent]
            position, path = position + 1, (*path, token) if case.text else ()
        else:
            return False
        if position >= self._layers.context:
            return False
        self._sample_at(_Row(self._count, case, window, slot, (parent, token)), position, path)
        self._count += 1
        return True

    def _sample_at(self, row: _Row, position: int, path: Tokens) -> None:
        case, split = row.case, row.case.opening.prompt_length
        draw = Draw(case.opening.sampling, position + 1)
        if draw.sampling.penalises:
            draw = draw._replace(prompt=case.text[:split], output=[*case.text[split:], *path])
        if case.constraint:
            if (allowed := self._mask(row, case.constraint, path)) is None:
                return  # The row is still run, as it may be true. The first stage will ask again.
            draw = draw._replace(allowed=allowed)
        case.open_rows[row.slot] = position, path
        self._rows.append(row)
        self._draws.append(draw)

    def _mask(self, row: _Row, constraint: Constraint, path: Tokens) -> bytes | None:
        """What the grammar allows after the true tokens and then these drafts, if it can say now."""
        try:
            place = constraint.at(row.case.text)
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
                row.case.prompt_logprobs[row.slot :] = [report]
        runs = self._accept(tokens)
        verdicts = tuple(self._verdict(run, tokens, logprobs) for run in runs)
        verified, feedback = self._feed_back(outputs)
        too_costly = tuple(self._too_costly)
        self._begin_step()
        return Verification(verdicts, verified, feedback, tuple(spoiled), too_costly)

    def _sample(self, states: Floats) -> tuple[list[int], list[Logprobs | None]]:
        return self._soundness.sample(self._layers, states, self._draws) if self._rows else ([], [])

    def _drop(self, sequences: set[int]) -> None:
        """Sample none of these sequences' rows."""
        kept = [number for number, row in enumerate(self._rows) if row.window.sequence not in sequences]
        self._rows, self._draws = [self._rows[n] for n in kept], [self._draws[n] for n in kept]
        for sequence in sequences:
            self._cases[sequence].open_rows.clear()

    def _accept(self, tokens: list[int]) -> list[list[int]]:
        """For each verdict, which of the sampled rows are true."""
        runs: list[list[int]] = []
        latest: dict[_Case, list[int]] = {}
        for number, (row, draw, token) in enumerate(zip(self._rows, self._draws, tokens, strict=True)):
            case = row.case
            case.open_rows.clear()
            if row.is_scored or (row.claim is not None and row.claim != case.awaited):
                continue
            if row.claim is None or case not in latest:
                latest[case] = []
                runs.append(latest[case])
            latest[case].append(number)
            case.awaited, case.position = (row.slot, token), draw.position
            if case.text:
                case.text[draw.position :] = [token]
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
            tuple(first.case.prompt_logprobs) if position == first.case.opening.prompt_length else (),
        )

    def _feed_back(self, outputs: Floats) -> tuple[tuple[Verified, ...], bytes]:
        verified = tuple(Verified(row.window.sequence, row.window.epoch, row.slot) for row in self._fed)
        return verified, encode_feedback(outputs[[row.output for row in self._fed]]) if verified else b""
