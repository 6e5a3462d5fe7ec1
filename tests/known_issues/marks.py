"""The tests in this folder show bugs that are still open. A mended bug's test moves to its subject."""

import pytest


def known_issue(bug: str) -> pytest.MarkDecorator:
    """The test must fail, and by an assertion. `journal/bugs/README.md` lists the bugs."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug)
