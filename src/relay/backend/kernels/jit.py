"""How kernels are compiled and cached, and how their memory is aligned."""

import hashlib
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numba.extending
import numpy as np
from numba.core.caching import FunctionCache
from numba.core.dispatcher import Dispatcher

from relay.backend.interface import Floats

Function = TypeVar("Function", bound=Callable[..., Any])

CACHE_LINE_BYTES = 64


@cache
def _digest(folder: Path) -> bytes:
    return hashlib.sha256(b"".join(map(Path.read_bytes, sorted(folder.glob("*.py"))))).digest()


class _KernelCache(FunctionCache):
    """Numba notices a change to a function's own file only, but kernels inline code from their neighbours."""

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        called: list[Any] = [each for each in function.__globals__.values() if isinstance(each, Dispatcher)]
        own = {Path(__file__).parent, Path(function.__code__.co_filename).parent}
        self.folders: set[Path] = own.union(*(each._cache.folders for each in called))

    def _index_key(self, sig: Any, codegen: Any) -> Any:
        return (*super()._index_key(sig, codegen), *map(_digest, sorted(self.folders)))


def _compile(function: Function, **options: bool) -> Function:
    njit: Any = numba.njit  # Its stubs lack most options.
    dispatcher = njit(nogil=True, error_model="numpy", no_cfunc_wrapper=True, **options)(function)
    dispatcher._cache = _KernelCache(function)
    return cast(Function, dispatcher)


def kernel(function: Function) -> Function:
    """Callable from Python and from other kernels."""
    return _compile(function, _nrt=True)


def inner(function: Function) -> Function:
    """Callable from kernels only. It counts no references, so it can neither allocate nor return an array."""
    return _compile(function, _nrt=False, no_cpython_wrapper=True)


def inline(function: Function) -> Function:
    """Like `inner`, and compiled into its caller so that vectors stay in registers."""
    return _compile(function, _nrt=False, no_cpython_wrapper=True, forceinline=True)


def intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    """Callable from kernels only. `definition` maps argument types to a signature and a code emitter."""
    function: Callable[..., Any] = numba.extending.intrinsic(prefer_literal=True)(definition)
    return function


def aligned(*shape: int) -> Floats:
    """An unwritten array that starts on a cache line. Its memory is not resident until it is touched."""
    size_bytes = 4 * int(np.prod(shape))
    raw = np.empty(size_bytes + CACHE_LINE_BYTES, np.uint8)
    start = -raw.ctypes.data % CACHE_LINE_BYTES
    return raw[start : start + size_bytes].view(np.float32).reshape(shape)
