"""How kernels are compiled and cached."""

import hashlib
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numba.extending
from numba.core.caching import FunctionCache, IndexDataCacheFile
from numba.core.cpu import CPUContext
from numba.core.dispatcher import Dispatcher
from numba.core.types import unliteral

from relay.backend.formats import BLOCK, PANEL
from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import CACHE_LINE_BYTES
from relay.errors import UserError
from relay.model.disk_cache import read_checked, write_checked

Function = TypeVar("Function", bound=Callable[..., Any])


# Any kernel may have their functions or their constants compiled into it.
_SHARED = (Path(__file__).parent, Path(__file__).parents[1] / "tiles")
_LAYOUT = PAGE_SLOTS, BLOCK, PANEL

# Numba aligns arrays to half a cache line. In half of them, every vector would then straddle two lines.
CPUContext.get_preferred_array_alignment = lambda *_: CACHE_LINE_BYTES  # type: ignore[method-assign]


@cache
def _digest(folder: Path) -> bytes:
    return hashlib.sha256(b"".join(map(Path.read_bytes, sorted(folder.glob("*.py"))))).digest()


class _FileForEachKey(IndexDataCacheFile):
    """Names each cached file for its key, and takes a damaged one for missing.

    Numba numbers a function's files in an index. Two processes that compile at once can take the same number
    for different code, and a third then runs the wrong code.
    """

    def save(self, key: Any, data: Any) -> None:
        write_checked(Path(self._data_path(self._name(key))), self._dump(data))

    def load(self, key: Any) -> Any:
        name = self._name(key)  # Numba's own reader stops before the checksum.
        return self._load_data(name) if read_checked(Path(self._data_path(name))) else None

    def _name(self, key: Any) -> str:
        digest = hashlib.sha256(repr((numba.__version__, key)).encode()).hexdigest()[:32]
        return f"{Path(self._index_name).stem}.{digest}.nbc"


class _KernelCache(FunctionCache):
    """Numba notices a change to a function's own file only, but kernels inline code from their neighbours."""

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file = _FileForEachKey(self._cache_path, self._impl.filename_base, None)
        called: list[Any] = [each for each in function.__globals__.values() if isinstance(each, Dispatcher)]
        own = {*_SHARED, Path(function.__code__.co_filename).parent}
        self.folders: set[Path] = own.union(*(each._cache.folders for each in called))

    def _index_key(self, sig: Any, codegen: Any) -> Any:
        return (*super()._index_key(sig, codegen), _LAYOUT, *map(_digest, sorted(self.folders)))


def _compile(function: Function, nogil: bool = True, **options: bool) -> Function:
    njit: Any = numba.njit  # Its stubs lack most options.
    dispatcher = njit(nogil=nogil, error_model="numpy", no_cfunc_wrapper=True, **options)(function)
    try:
        dispatcher._cache = _KernelCache(function)
    except RuntimeError:
        raise UserError("no folder for compiled kernels can be written; set XDG_CACHE_HOME to one") from None
    # Without this, a call with a constant argument would compile the function again for that constant.
    resolve = dispatcher.get_call_template
    dispatcher.get_call_template = lambda given, named: resolve(tuple(map(unliteral, given)), named)
    return cast(Function, dispatcher)


def kernel(function: Function) -> Function:
    """Callable from Python and from other kernels."""
    return _compile(function, _nrt=True)


def brief(function: Function) -> Function:
    """A kernel that keeps the GIL: winning it back from a busy thread would take longer than the call."""
    return _compile(function, nogil=False, _nrt=True)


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
