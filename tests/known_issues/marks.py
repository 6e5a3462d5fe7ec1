"""The tests in this folder show bugs that are still open. A mended bug's test moves to its subject."""

import pytest


def known_issue(bug: str, *, always_shows: bool = True) -> pytest.MarkDecorator:
    """The test must fail if the bug always shows, and only by an assertion.

    `journal/bugs/README.md` lists the bugs.
    """
    return pytest.mark.xfail(strict=always_shows, raises=AssertionError, reason=bug)
