"""Work counted in calls, which no machine's speed changes."""

import itertools
import sys
from collections.abc import Callable


def calls_made_by(work: Callable[[], object]) -> int:
    calls = itertools.count()
    sys.setprofile(lambda *_: next(calls))
    try:
        work()
    finally:
        sys.setprofile(None)
    return next(calls)
