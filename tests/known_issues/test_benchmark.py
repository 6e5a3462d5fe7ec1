"""The benchmark of open bugs still runs, and tells a miss from a figure that keeps its bound."""

import pytest

from tests.known_issues.benchmark import FIGURES, Figure, main


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("figure", FIGURES, ids=lambda figure: figure.bug)
def test_each_open_bugs_figure_is_measured_and_reported(figure, capsys):
    status = main([figure._replace(seeds=figure.seeds[:1])])

    bug, _, verdict, *_ = capsys.readouterr().out.split()
    assert (bug, verdict) == (f"{figure.bug}:", "MISSES" if status else "keeps")


def test_only_a_figure_beyond_its_bound_is_a_miss():
    kept, missed = (Figure("T0", "the largest seed", max, seeds, bound=2) for seeds in ([1, 2], [3, 1]))

    assert (main([kept]), main([missed, kept])) == (0, 1)
