"""Touches the KV cache's memory a little before it is needed, so that no step waits for a page fault.

In a virtual machine, the first write to a huge page can take 5 ms, during which a step's other threads idle.
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relay.backend.kernels.jit import kernel
from relay.backend.kernels.thread_pool import take_tickets

AHEAD_BYTES = 8 * 2**20  # Between this and twice this is resident before it is used.
_WORDS_A_SMALL_PAGE = 512

_toucher = ThreadPoolExecutor(1, "prefault")


def prefault_after(fresh_page: int, arrays: Sequence[NDArray[Any]]) -> None:
    """Call as each page of the cache is first used, in order. Each array has a row for every page."""
    stretch = -(-AHEAD_BYTES // sum([array.strides[0] for array in arrays]))
    if fresh_page and fresh_page % stretch == 0:
        for array in arrays:
            _toucher.submit(touch, array[fresh_page : fresh_page + 2 * stretch].reshape(-1).view(np.int64))


@kernel
def touch(words: NDArray[np.int64]) -> None:
    """Atomically adds zero, which loses nothing that another thread is writing."""
    for at in range(0, len(words), _WORDS_A_SMALL_PAGE):
        take_tickets(words[at:], 0)
