"""What a day's lines come to, once some gateways have *closed* it: replaced them with their total. No I/O.

A closing may be all that is left of some lines, so the greater total counts. But Relay 0.5 closes a day from
plain lines, by which an answer may count twice. Its total is set aside if we have the lines that it was made
from, or a closing that `is_complete`: one by a gateway that had them.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from relay.accounts.totals import Counts, Heading, add_up
from relay.migrations.accounts.answers import answers_in
from relay.migrations.accounts.rows import OldRow, at_least


def with_closings(
    answers: Mapping[Heading, Counts], lines: Sequence[OldRow], closings: Iterable[OldRow]
) -> Iterator[tuple[Heading, Counts]]:
    """`answers` are what the lines come to."""
    complete, doubtful = dict[Heading, Counts](), dict[Heading, Counts]()
    for row in closings:
        totals = complete if row.is_complete else doubtful
        totals[row.heading] = at_least(row.counts, totals.get(row.heading, row.counts))
    with_lines = {row.heading for row in lines}
    tenants = {heading.tenant for heading in doubtful.keys() - complete.keys() if heading in with_lines}
    plain = (
        row._replace(detail=None) for row in lines if row.heading.tenant in tenants and not row.is_summed
    )
    as_plain = add_up(answers_in(plain))
    for heading in answers.keys() | complete.keys() | doubtful.keys():
        counts = at_least(answers.get(heading, Counts()), complete.get(heading, Counts()))
        if heading in complete or doubtful.get(heading) in (None, as_plain.get(heading)):
            yield heading, counts
        else:
            yield heading, at_least(counts, doubtful[heading])
