"""The benchmark's figures keep their bounds, and it tells a miss from one that does."""

import pytest

from tests.known_issues.benchmark import FIGURES, Figure, main


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("figure", FIGURES, ids=lambda figure: figure.bug)
def test_each_figure_keeps_its_bound_on_all_of_its_seeds(figure):
    assert figure.measure(figure.seeds) <= figure.bound, figure.what


def test_only_a_figure_beyond_its_bound_is_a_miss():
    kept, missed = (Figure("T0", "the largest seed", max, seeds, bound=2) for seeds in ([1, 2], [3, 1]))

    assert (main([kept]), main([missed, kept])) == (0, 1)
