"""Spreads a kernel's tasks over threads.

The caller posts a job and starts on it at once. Helpers join if they wake in time, and the caller waits
only for those that did, so a slow wake-up or a busy machine costs little. Numba's own pool waits for
every thread at every loop, which took longer than our loops do (journal/exact-arithmetic.md).

Helpers live in compiled code and never take the interpreter's lock. Between steps they sleep on a pipe.
"""

import os
import threading
from collections.abc import Callable
from typing import Any

import llvmlite.binding
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from relay.backend.kernels.jit import intrinsic, kernel

Tickets = NDArray[np.int64]  # One counter, from which threads take the numbers of their tasks.

MAX_THREADS = 64
LINGER_YIELDS = 200  # A helper stays awake this long after a job, since a step posts several in a row.
JOIN_SPINS = 200_000  # After these, the helper being waited for has probably lost its core.

# Slots of the board that the threads share. The last two are the first of one for each helper.
TAKEN, POSTED, OPEN, INSIDE, FUNCTION, ARGUMENTS = range(6)
ASLEEP, DOORBELL = 8, 8 + MAX_THREADS

_BOARD_SYMBOL = "relay_crew_board"
_WORD = ir.IntType(64)
_JOB = ir.FunctionType(ir.IntType(1), [cgutils.voidptr_t])  # Returns whether it succeeded.

_board = np.zeros(DOORBELL + MAX_THREADS, np.int64)
llvmlite.binding.add_symbol(_BOARD_SYMBOL, _board.ctypes.data)  # Cached code cannot hold an address.
_RING = np.zeros(1, np.uint8)
_helpers: list[threading.Thread] = []
_threads = 1

_read: Any = types.ExternalFunction("read", types.intp(types.intc, types.voidptr, types.intp))
_write: Any = types.ExternalFunction("write", types.intp(types.intc, types.voidptr, types.intp))
_yield: Any = types.ExternalFunction("sched_yield", types.intc())


def set_threads(count: int) -> None:
    """Let large steps use up to this many threads. The default is one: the caller's."""
    global _threads
    _threads = max(1, min(count, MAX_THREADS))
    for helper in range(len(_helpers), _threads - 1):
        bell, _board[DOORBELL + helper] = os.pipe()
        _help.compile((types.int64, types.int64))  # type: ignore[attr-defined]
        _helpers.append(threading.Thread(target=_help, args=(helper, bell), name="kernels", daemon=True))
        _helpers[-1].start()


def threads() -> int:
    """The `threads` argument for kernels."""
    return _threads


def together(tasks: Callable[..., None]) -> Callable[[int, tuple[Any, ...]], None]:
    """Makes `tasks(threads, arguments)`, for kernels to call: up to `threads` threads each run `tasks`.

    Any one run of `tasks` must do all the work that no other run has taken a ticket for.
    """
    dispatcher: Any = kernel(tasks)

    def define(typing: Any, threads: Any, arguments: Any) -> Any:
        dispatcher.compile(arguments.types)

        def emit(context: Any, builder: Any, signature: Any, values: Any) -> None:
            job = _define_job(context, builder.module, dispatcher.overloads[arguments.types], values[1].type)
            addresses = [
                builder.ptrtoint(at, _WORD) for at in (job, cgutils.alloca_once_value(builder, values[1]))
            ]
            context.compile_internal(builder, _lead, types.none(*[types.int64] * 3), [values[0], *addresses])

        return types.none(types.int64, arguments), emit

    return intrinsic(define)


def _define_job(context: Any, module: Any, compiled: Any, arguments_type: Any) -> Any:
    """A plain function that calls `compiled` on the tuple at an address."""
    context.add_linking_libs([compiled.library])
    job = ir.Function(module, _JOB, module.get_unique_name("job"))
    job.linkage = "internal"
    builder = ir.IRBuilder(job.append_basic_block())
    arguments = cgutils.unpack_tuple(
        builder, builder.load(builder.bitcast(job.args[0], arguments_type.as_pointer()))
    )
    status, _ = context.call_internal_no_propagate(builder, compiled.fndesc, compiled.signature, arguments)
    builder.ret(status.is_ok)
    return job


@intrinsic
def _run_job(typing: Any, job: Any, arguments: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        function = builder.inttoptr(values[0], _JOB.as_pointer())
        return builder.call(function, [builder.inttoptr(values[1], cgutils.voidptr_t)])

    return types.boolean(types.int64, types.int64), emit


@intrinsic
def take_ticket(typing: Any, tickets: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        counter = context.make_array(tickets)(context, builder, values[0]).data
        return builder.atomic_rmw("add", counter, _WORD(1), "monotonic")

    return types.int64(tickets), emit


def _slot(builder: Any, index: Any) -> Any:
    board = builder.module.globals.get(_BOARD_SYMBOL) or ir.GlobalVariable(
        builder.module, _WORD, _BOARD_SYMBOL
    )
    return builder.gep(board, [index])


@intrinsic
def _get(typing: Any, slot: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.load_atomic(_slot(builder, values[0]), "seq_cst", 8, typ=_WORD)

    return types.int64(types.int64), emit


def _atomic(operation: str) -> Callable[[int, int], int]:
    """An intrinsic that changes a slot and returns what it held."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.atomic_rmw(operation, _slot(builder, values[0]), values[1], "seq_cst")

    return intrinsic(lambda typing, slot, value: (types.int64(types.int64, types.int64), emit))


_swap, _add = _atomic("xchg"), _atomic("add")


def _lead(threads: int, job: int, arguments: int) -> None:
    if threads <= 1 or _swap(TAKEN, 1):
        assert _run_job(job, arguments), "a kernel ran out of memory"
        return
    _swap(FUNCTION, job)
    _swap(ARGUMENTS, arguments)
    _swap(OPEN, _add(POSTED, 1) + 1)
    for helper in range(threads - 1):
        if _swap(ASLEEP + helper, 0):
            _write(_get(DOORBELL + helper), _RING.ctypes, 1)
    succeeded = _run_job(job, arguments)
    _swap(OPEN, 0)
    spins = 0
    while _get(INSIDE):
        spins += 1
        if spins > JOIN_SPINS:
            _yield()
    _swap(TAKEN, 0)
    assert succeeded, "a kernel ran out of memory"


@kernel
def _help(helper: int, bell: int) -> None:
    heard, done, idle = np.empty(1, np.uint8), 0, LINGER_YIELDS
    while True:
        if idle >= LINGER_YIELDS:
            _swap(ASLEEP + helper, 1)
            _read(bell, heard.ctypes, 1)
            idle = 0
        posted = _get(OPEN)
        if posted in (0, done):
            _yield()
            idle += 1
            continue
        # We step inside and then look again; the caller closes and then looks inside. One sees the other.
        _add(INSIDE, 1)
        if _get(OPEN) == posted:
            _run_job(_get(FUNCTION), _get(ARGUMENTS))
        _add(INSIDE, -1)
        done, idle = posted, 0
