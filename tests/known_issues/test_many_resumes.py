"""What a gateway's agent holds, with no bound."""

from pathlib import Path

import pytest

from tests.gateway.large_books import line, peak_bytes
from tests.known_issues.marks import known_issue

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("H735")
def test_memory_does_not_grow_with_resumes(tmp_path: Path) -> None:
    few, many = (
        peak_bytes(tmp_path / str(count), (line(number, number, resumed=4) for number in range(count)))
        for count in (500, 2500)
    )

    assert many - few < 2000 * 50
