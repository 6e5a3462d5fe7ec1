"""Which attempt at a choice each resume takes over. No I/O.

A resume may take over one that came before it and really had its tokens. Each is taken over at most once.
A resume that names its answer takes over an attempt of that, and one with a choice's own seed an attempt of
that choice. For the others, attempts that are the same to the token are interchangeable, so as many resumes
as can be are given one.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from functools import cached_property, reduce
from heapq import merge
from itertools import product
from operator import attrgetter

from relay.migrations.accounts.rows import (
    MARK_BYTES,
    STUBS,
    Detail,
    Ending,
    OldRow,
    at_least,
    by_place,
    shortened,
)

MAX_TRIED = 32  # On each side of a resume, of those with its prompt and seed, in all but the last search.
TRIES, TRIES_AN_ATTEMPT = 50_000, 10  # For all searches among those. Only forged resumes use them up.
MAX_MOVED = 100  # Other resumes, to make room for one.
RESUME_SKEW_MS = 300_000


def serial_of(line: str) -> str:
    return line.partition("/")[2]


def recency(row: OldRow) -> tuple[bool, int, int, bool]:
    """Of two copies of a line, the later has the greater."""
    return row.is_summed, row.detail.ending if row.detail else 0, row.counts.output_tokens, bool(row.detail)


class Attempt:
    """One choice of one request, by the last that any coordinator heard of it."""

    def __init__(self, copies: list[OldRow]) -> None:
        self.row = row = max(copies, key=recency)
        self.heading = min(each.heading for each in copies)
        self.detail = row.detail or _plain_detail(copies)
        self.counts = bool(self.detail.prompt_tokens) or not row.detail
        self.answer = self.detail.answer or serial_of(row.line)  # As in its reply's id.
        self.is_traced = False  # That id is a known first attempt's. Any other may be a failed resume's.
        self.may_be_of: Set[Attempt] = frozenset()  # The first attempts that its seed allows, if it tells.
        self.is_complete = self.detail.ending == Ending.COMPLETE
        self.length = row.counts.output_tokens  # Or that of what it took over, if that is greater.
        # It neither takes over nor is taken over: a resume that came to nothing, or an end with no marks.
        if row.detail:
            self.is_apart = row.detail.is_resume and row.detail.ending != Ending.OPEN and not self.counts
        else:
            self.is_apart = not row.resumed_tokens and any(each.is_complete for each in copies)

    @cached_property
    def order(self) -> tuple[int, int, str]:
        return self.row.resumed_tokens, self.detail.began_ms, self.row.line

    @cached_property
    def marks(self) -> dict[int, bytes]:
        size = 1 if self.row.line.startswith(STUBS) else MARK_BYTES
        return by_place(self.detail.marks, self.row.resumed_tokens, self.row.counts.output_tokens, size)

    def agrees(self, place: int, mark: bytes) -> bool:
        own = self.marks.get(place, mark)
        return own == mark or (len(own) == 1 and own == shortened(mark, secret=self.detail.body))

    def follows(self, earlier: "Attempt") -> bool:
        ours, theirs = self.detail, earlier.detail
        may_be_renamed = not earlier.row.detail or (theirs.is_resume and not theirs.answer)
        if self.is_traced and earlier.answer != self.answer and not may_be_renamed:
            return False
        if self.may_be_of and earlier.may_be_of and self.may_be_of.isdisjoint(earlier.may_be_of):
            return False
        brought, had = self.row.resumed_tokens, earlier.row.counts.output_tokens
        is_later = not ours.began_ms or theirs.began_ms <= ours.began_ms + ours.skew_ms(
            theirs, RESUME_SKEW_MS
        )
        may_have_had = brought <= had or theirs.ending == Ending.OPEN
        if not (earlier.order < self.order and is_later and may_have_had):
            return False
        return all(earlier.agrees(place, mark) for place, mark in self.marks.items())


def _plain_detail(copies: list[OldRow]) -> Detail:
    """For a line that Relay 0.5 wrote, or passed on."""
    row, counts = copies[0], reduce(at_least, (each.counts for each in copies))
    choice, is_resume = int(row.line.partition("/")[0]), bool(row.resumed_tokens)
    return Detail(Ending.OPEN, choice, counts.prompt_tokens, counts.cached_tokens, b"", is_resume, b"", 0, 0)


def choices_in(attempts: Iterable[Attempt]) -> list[list[Attempt]]:
    """They have one tenant, model, prompt and seed. A resume that follows none of them begins a choice."""
    in_order = sorted(attempts, key=attrgetter("order"))
    _trace(in_order)
    taken_over = _Takeovers([each for each in in_order if not each.is_apart]).earlier
    choices, going_on = list[list[Attempt]](), dict[Attempt | None, tuple[list[Attempt], list[int]]]()
    for attempt in in_order:
        choice, ended_from = going_on.get(taken_over.get(attempt), ([], []))
        if len(ended_from) > 1 and attempt.row.resumed_tokens <= ended_from[-1] and not attempt.is_traced:
            choice, ended_from = [], []  # After two missed endings, it must name its answer or get further.
        if not choice:
            choices.append(choice)
        choice.append(attempt)
        ended_from += [attempt.row.resumed_tokens] * attempt.is_complete
        going_on[attempt] = choice, ended_from
    return choices


def _trace(attempts: list[Attempt]) -> None:
    """A request's own seed may be sent for any of its choices."""
    firsts = [each for each in attempts if not each.detail.is_resume]
    answers, by_seed = {each.answer for each in firsts}, defaultdict[bytes, set[Attempt]](set)
    for first in (each for each in firsts if each.detail.seed):
        first.may_be_of = {first}
        for seed in (first.detail.seed, first.detail.request_seed):
            by_seed[seed].add(first)
    for each in attempts:
        each.is_traced, each.may_be_of = each.answer in answers, each.may_be_of or by_seed[each.detail.seed]


class _Takeovers:
    """Broken attempts are taken over first, then finished requests, and then finished resumes."""

    def __init__(self, attempts: list[Attempt]) -> None:
        self.earlier: dict[Attempt, Attempt] = {}  # By the resume that took it over.
        self._later: dict[Attempt, Attempt] = {}
        self._tries = TRIES + TRIES_AN_ATTEMPT * len(attempts)
        for group in _groups(attempts, attrgetter("answer")):
            self._match(group)
        seeded = _groups((each for each in attempts if len(each.may_be_of) == 1), attrgetter("detail.seed"))
        for only_broken, group in product((True, False), (*seeded, attempts)):
            self._match(group, only_broken=only_broken)
        answers: dict[Attempt | None, str] = {}
        for each in attempts:
            answers[each] = answers.get(self.earlier.get(each), each.answer)
        for group in _groups(attempts, answers.__getitem__):
            if sum(each not in self.earlier for each in group) > 1:
                self._match_afresh(group)

    def _match_afresh(self, of_one_answer: list[Attempt]) -> None:
        """A named resume has not yet seen the unnamed one before it, and may have taken another choice's."""
        for each in of_one_answer:
            if taken := self.earlier.pop(each, None):
                del self._later[taken]
        self._match(of_one_answer)

    def _match(self, attempts: list[Attempt], *, only_broken: bool = False) -> None:
        if not (resumes := [each for each in attempts if each.detail.is_resume and each not in self.earlier]):
            return
        self._take_where_they_broke(attempts)
        for most in range(3):
            open_to = (each for each in attempts if each.is_complete * (1 + each.detail.is_resume) <= most)
            self._all = sorted(open_to, key=_began_ms)
            self._free = [each for each in self._all if each not in self._later]
            for resume in [each for each in resumes if each not in self.earlier]:
                self._find_room(resume, set())
            if only_broken:
                return
        for resume in [each for each in resumes if each.row.detail and each not in self.earlier]:
            self._take(resume, self._free, _began_ms, _began_ms(resume), reach=len(self._free))

    def _take_where_they_broke(self, attempts: list[Attempt]) -> None:
        broken: list[Attempt] = []
        for attempt in attempts:
            is_seeking = attempt.detail.is_resume and attempt not in self.earlier
            if is_seeking and self._take(attempt, broken, _length, attempt.row.resumed_tokens):
                attempt.length = max(attempt.length, self.earlier[attempt].length)
            if not (attempt.is_complete or attempt in self._later):
                insort(broken, attempt, key=_length)

    def _find_room(self, resume: Attempt, moved: set[Attempt]) -> bool:
        """It may have what another resume has, if that one can have something else."""
        moved.add(resume)
        if self._take(resume, self._free, _began_ms, _began_ms(resume)):
            return True
        for place in self._followed(resume, self._all, _began_ms, _began_ms(resume)):
            other = self._later.get(wanted := self._all[place])
            if other and other not in moved and len(moved) < MAX_MOVED and self._find_room(other, moved):
                self.earlier[resume], self._later[wanted] = wanted, resume
                return True
        return False

    def _take(
        self,
        resume: Attempt,
        free: list[Attempt],
        key: Callable[[Attempt], int],
        near: int,
        reach: int = MAX_TRIED,
    ) -> bool:
        for place in self._followed(resume, free, key, near, reach):
            self.earlier[resume] = taken = free.pop(place)
            self._later[taken] = resume
            return True
        return False

    def _followed(
        self,
        resume: Attempt,
        among: list[Attempt],
        key: Callable[[Attempt], int],
        near: int,
        reach: int = MAX_TRIED,
    ) -> Iterator[int]:
        """The places of those that it follows, the nearest first. They are in the order of `key`."""
        after = bisect_left(among, near, key=key)
        sides = range(max(after - reach, 0), after)[::-1], range(after, min(after + reach, len(among)))
        for rank, place in enumerate(
            merge(*sides, key=lambda at: (abs(key(among[at]) - near), abs(2 * (at - after) + 1)))
        ):
            self._tries -= 1
            if rank and self._tries < 0:
                return
            if resume.follows(among[place]):
                yield place


def _groups(attempts: Iterable[Attempt], key: Callable[[Attempt], object]) -> list[list[Attempt]]:
    """Those of two or more."""
    groups = defaultdict[object, list[Attempt]](list)
    for each in attempts:
        groups[key(each)].append(each)
    return [each for each in groups.values() if len(each) > 1]


def _length(attempt: Attempt) -> int:
    return attempt.length


def _began_ms(attempt: Attempt) -> int:
    return attempt.detail.began_ms
