"""Which lines are one answer, and what it comes to. No I/O.

An answer has the serial of the request that began it, on every coordinator and through every resume. It
counts as one request, with each of its prompts once.

What must always hold: the result depends on the set of lines alone, and not on their order or their copies.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from functools import reduce

from relay.accounts.totals import Counts, Heading
from relay.migrations.accounts.attempts import Attempt, choices_in, serial_of
from relay.migrations.accounts.rows import Detail, Ending, OldRow, at_least

RETRY_MS = 120_000  # A request that is sent again later than this is a new one.
RETRY_SKEW_MS = 2000

_Choice = list[Attempt]  # The first, and the resumes that took it over in turn.


def answers_in(lines: Iterable[OldRow]) -> Iterator[tuple[Heading, Counts]]:
    """Each under its first day, with what it counts beyond what is in a usage log's sum."""
    copies: dict[str, dict[str, list[OldRow]]] = defaultdict(lambda: defaultdict(list))
    for row in lines:
        copies[row.digest][row.line].append(row)
    answers: dict[str, list[_Choice]] = defaultdict(list)
    beyond: dict[Attempt, int] = {}
    for alike in copies.values():
        choices = choices_in(map(Attempt, alike.values()))
        beyond |= _shared({choice[0]: _beyond_allowance(choice) for choice in choices if len(choice) > 1})
        for choice in choices:
            answers[f"{_id_of(choice)} {choice[0].heading.tenant}"].append(choice)
    for choices in _without_retried([answers[each] for each in sorted(answers)]):
        attempts = [each for choice in choices for each in choice]
        summed = _total([[each] for each in attempts if each.row.is_summed])
        repeated = Counts(output_tokens=max(sum(beyond.get(choice[0], 0) for choice in choices), 0))
        counts = Counts(*map(int.__sub__, _total(choices).plus(repeated), summed))
        yield min(each.heading for each in attempts), counts


def _id_of(choice: _Choice) -> str:
    """Relay 0.5 billed each choice that it resumed by itself, and what it has billed must not change."""
    first, *resumes = choice
    return first.row.line if resumes and not resumes[0].row.detail else serial_of(first.row.line)


def _without_retried(answers: list[list[_Choice]]) -> Iterator[list[_Choice]]:
    """A 503 that was not resumed, but sent again as it was, did not count."""
    failed: dict[tuple[str, bytes], deque[tuple[Detail, list[_Choice]]]] = {}
    for choices in sorted(answers, key=lambda each: each[0][0].detail.began_ms):
        detail = choices[0][0].detail
        alike = failed.get(request := (choices[0][0].heading.tenant, detail.body))
        while alike and alike[0][0].ended_ms + RETRY_MS < detail.began_ms:
            yield alike.popleft()[1]
        if alike and (found := next((each for each in alike if _is_retry(detail, each[0])), None)):
            alike.remove(found)
        if detail.ending == Ending.RETRIABLE and all(len(each) == 1 for each in choices):
            failed.setdefault(request, deque()).append((detail, choices))
        else:
            yield choices
    yield from (each[1] for alike in failed.values() for each in alike)


def _is_retry(later: Detail, failed: Detail) -> bool:
    return -later.skew_ms(failed, RETRY_SKEW_MS) <= later.began_ms - failed.ended_ms <= RETRY_MS


def _total(choices: list[_Choice]) -> Counts:
    prompts: dict[int, Counts] = defaultdict(Counts)
    requests = output_tokens = 0
    for choice in choices:
        prompt, counted = choice[0].detail.first_choice, [each for each in choice if each.counts]
        output_tokens += _length(choice)
        for each in counted:
            requests |= 1 if each.row.detail else each.row.counts.requests
            read = Counts(0, each.detail.prompt_tokens, each.detail.cached_tokens)
            prompts[prompt] = at_least(prompts[prompt], read)
    return reduce(Counts.plus, prompts.values(), Counts(requests, output_tokens=output_tokens))


def _length(choice: _Choice) -> int:
    return max((each.row.counts.output_tokens for each in choice if each.counts), default=0)


def _beyond_allowance(choice: _Choice) -> int:
    """Tokens that were on their way at a break are sent again. Those beyond a choice's length are billed.

    It is below zero if some of that allowance is left, for the other resumed choices of its answer.
    """
    sent = sum(each.row.counts.output_tokens - each.row.resumed_tokens for each in choice if each.counts)
    beyond = sent - 2 * _length(choice)
    return beyond if choice[0].row.detail else max(beyond, 0)


def _shared(beyond: dict[Attempt, int]) -> dict[Attempt, int]:
    """Identical choices share their allowances first, since one may have been given another's resume."""
    over = sum(tokens for tokens in beyond.values() if tokens > 0)
    moved = dict.fromkeys((1, -1), min(over, over - sum(beyond.values())))  # By sign.
    for first, tokens in beyond.items():
        sign = 1 if tokens > 0 else -1
        beyond[first], moved[sign] = (
            sign * max(abs(tokens) - moved[sign], 0),
            max(moved[sign] - abs(tokens), 0),
        )
    return beyond
