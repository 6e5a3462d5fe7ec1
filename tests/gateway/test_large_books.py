"""Adding up the books takes no more memory for more hang-ups or resumes."""

from contextlib import closing
from pathlib import Path
from random import Random

import pytest

from relay.gateway.accounts.answers import answers_in
from relay.gateway.accounts.database import Database
from relay.gateway.accounts.totals import Usage, add_up
from relay.gateway.protocol.details import Ending
from tests.gateway.large_books import HEADING, line, peak_bytes

pytestmark = pytest.mark.untimed


@pytest.mark.long
def test_memory_does_not_grow_with_hang_ups(tmp_path: Path) -> None:
    few, many = (peak_bytes(tmp_path / str(count), map(line, range(count))) for count in (1000, 5000))

    assert many - few < 4000 * 50


@pytest.mark.long
def test_memory_does_not_grow_with_resumes(tmp_path: Path) -> None:
    few, many = (
        peak_bytes(tmp_path / str(count), (line(number, number, resumed=4) for number in range(count)))
        for count in (500, 2500)
    )

    assert many - few < 2000 * 50


@pytest.mark.parametrize("seed", range(5))
def test_the_total_is_that_of_all_the_lines_together(tmp_path: Path, seed: int) -> None:
    rng, endings = Random(seed), [Ending.OPEN, Ending.RETRIABLE, Ending.COMPLETE, *[Ending.BROKEN] * 7]
    lines = []
    for number in range(200):
        request, ending, resumed = rng.randrange(80), rng.choice(endings), 4 * (rng.random() < 0.1)
        choices = rng.sample(range(12), rng.randint(1, 3))
        lines += [line(number, request, choice, ending, resumed) for choice in choices]
    with closing(Database(tmp_path)) as database:
        for book, share in ("a", 1), ("b", 0.3):
            database.write(book, 0, 1, [(1, row) for row in lines if rng.random() < share], {})

        counts = add_up(answer[:2] for answer in answers_in(lines))[HEADING]
        assert database.usage() == [Usage("acme", "toy", *counts)] and counts.requests < 200
        database.close_days(HEADING.day)
        assert database.usage() == [Usage("acme", "toy", *counts)]
