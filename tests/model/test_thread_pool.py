"""Work that a helper thread fails at is never taken for done."""

import numba
import numpy as np
import pytest
from numba import types

from relay.backend.kernels.thread_pool import set_threads, take_tickets, together

_this_thread = types.ExternalFunction("pthread_self", types.intp())
_yield = types.ExternalFunction("sched_yield", types.intc())


@together
def _meet(caller, arrivals, helper_fails):
    if _this_thread() == caller:
        while not take_tickets(arrivals, 0):
            _yield()
    else:
        take_tickets(arrivals, 1)
        if helper_fails:
            raise MemoryError


@numba.njit(nogil=True)
def meet_a_helper(arrivals, helper_fails):
    _meet(2, (_this_thread(), arrivals, helper_fails))


def test_a_helper_that_runs_out_of_memory_fails_that_step_and_no_later_one():
    set_threads(2)

    with pytest.raises(AssertionError, match="out of memory"):
        meet_a_helper(np.zeros(1, np.int64), True)
    meet_a_helper(np.zeros(1, np.int64), False)
