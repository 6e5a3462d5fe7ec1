"""Large arrays that take no memory until they are written."""

import math
import mmap
import sys
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil
from numpy.typing import NDArray

from relay.backend.cgroups import limited_groups

Number = TypeVar("Number", bound=np.generic)

LEAST_AVAILABLE_SHARE = 0.15  # Less than a worker leaves that has its machine to itself.
HUGE_PAGE_BYTES = 2 * 2**20
# Linux otherwise refuses an array that is larger than the machine, however little of it is used.
_NO_RESERVE = 0x4000 if sys.platform == "linux" else 0
_LARGEST_KEPT_BYTES = 31 * 2**20


def reserve(shape: tuple[int, ...], number: type[Number]) -> NDArray[Number]:
    """An array of zeros, aligned to a page of memory."""
    count = math.prod(shape)
    size_bytes = max(1, count * np.dtype(number).itemsize)
    mapped = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _NO_RESERVE)
    use_huge_pages(mapped)
    return np.frombuffer(mapped, number, count).reshape(shape)


def has_memory_to_spare(root: Path = Path("/")) -> bool:
    """Of the whole machine and of our container. Other workers and other programs may share either."""
    memory = psutil.virtual_memory()
    free_shares = (1 - group.used_bytes() / group.limit_bytes for group in limited_groups(root))
    return bool(min([memory.available / memory.total, *free_shares]) > LEAST_AVAILABLE_SHARE)


def use_huge_pages(mapped: mmap.mmap) -> None:
    """Ask for huge pages. Streaming through small ones is slower, above all in a virtual machine."""
    if len(mapped) >= 2 * HUGE_PAGE_BYTES and sys.platform == "linux":
        with suppress(OSError):
            mapped.madvise(mmap.MADV_HUGEPAGE)


def keep_scratch_between_steps() -> None:
    """Have the allocator keep what a step frees. Faulting it in again took a third of a small model's step.

    glibc keeps up to twice the largest block that it has ever seen freed, so we free the largest that counts.
    """
    np.empty(_LARGEST_KEPT_BYTES, np.uint8)
