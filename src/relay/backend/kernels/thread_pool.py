"""Spreads a kernel's tasks over threads.

The caller posts a job and starts on it at once. Helpers join if they wake in time, and the caller waits
only for those that did, so a slow wake-up or a busy machine costs little. Numba's own pool waits for
every thread at every loop, which took longer than our loops do (journal/exact-arithmetic.md).

A thread with nothing to do spins briefly and then sleeps. It never yields: on a core that another program
wants too, that gives away a whole time slice, whereas a sleeper is soon let back (journal/shared-cores.md).
With no core idle, Linux wakes threads on top of each other, so each helper sleeps on a core of its own.

Helpers live in compiled code and never take the GIL.
"""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import llvmlite.binding
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from relay.backend.cores import ask_for_short_slices
from relay.backend.kernels.jit import inline, inner, intrinsic, kernel

Tickets = NDArray[np.int64]  # One counter, from which threads take the numbers of their tasks.

MAX_THREADS = 64
CLAIMS = 8  # Each thread takes its share of a `for_each` in about this many runs of indices.
# About 250 microseconds: longer than any wait within a step, and far shorter than a time slice.
SPINS = 1_000_000

# Slots of the board that the threads share. Each group has a cache line to itself, or threads that spin on
# one would slow every write to another. The last three are the first of one for each thread.
TAKEN, POSTED, CALLERS_CORE, FAILED = range(4)
FUNCTION, ARGUMENTS = 16, 17
OPEN, INSIDE = 32, 48
ASLEEP, DOORBELL, HEARD_ON = 64, 64 + MAX_THREADS, 64 + 2 * MAX_THREADS
CALLER = 0  # Helpers are numbered from one.

_BOARD_SYMBOL = "relay_thread_pool_board"
_WORD = ir.IntType(64)
_JOB = ir.FunctionType(ir.IntType(1), [cgutils.voidptr_t])  # Returns whether it succeeded.

_board = np.zeros(HEARD_ON + MAX_THREADS, np.int64)
llvmlite.binding.add_symbol(_BOARD_SYMBOL, _board.ctypes.data)  # Cached code cannot hold an address.
_RING = np.ones(1, np.uint64)
_helpers: list[threading.Thread] = []
_threads = 1
_HAS_AFFINITY = hasattr(os, "sched_setaffinity")
# A mask of cores for each thread to sleep on, and then one of them all. Empty if any core will do.
_masks = np.zeros((MAX_THREADS + 1, 128), np.uint8)

_read: Any = types.ExternalFunction("read", types.intp(types.intc, types.voidptr, types.intp))
_write: Any = types.ExternalFunction("write", types.intp(types.intc, types.voidptr, types.intp))
_get_core: Any = types.ExternalFunction("sched_getcpu", types.intc())
_confine: Any = types.ExternalFunction("sched_setaffinity", types.intc(types.intc, types.intp, types.voidptr))


def set_threads(count: int) -> None:
    """Let large steps use up to this many threads. The default is one: the caller's."""
    global _threads
    _threads = max(1, min(count, MAX_THREADS))
    _masks[:], cores = 0, sorted(os.sched_getaffinity(0)) if _HAS_AFFINITY else []
    for thread, core in enumerate(cores if len(cores) == _threads else []):
        _masks[[thread, MAX_THREADS], core // 8] |= 1 << core % 8
    if _masks.any():
        ask_for_short_slices()
    for thread in range(_threads):
        if not _board[DOORBELL + thread]:
            # Linux would move a pipe's reader to its writer's core.
            ends = [os.eventfd(0)] * 2 if hasattr(os, "eventfd") else os.pipe()
            _board[HEARD_ON + thread], _board[DOORBELL + thread] = ends
    for helper in range(len(_helpers) + 1, _threads):
        _help.compile((types.int64, types.uint8[:, ::1]))  # type: ignore[attr-defined]
        _helpers.append(threading.Thread(target=_help, args=(helper, _masks), name="kernels", daemon=True))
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
        arguments = _plain(arguments)
        dispatcher.compile(arguments.types)

        def emit(context: Any, builder: Any, signature: Any, values: Any) -> None:
            with _job(context, builder, values[0], _uncounted(context, builder, arguments, values[1])) as (
                job,
                shared,
            ):
                unpacked = cgutils.unpack_tuple(job, job.load(shared))
                job.ret(_call(context, job, dispatcher.overloads[arguments.types], unpacked))

        return types.none(types.int64, arguments), emit

    return intrinsic(define)


def for_each(task: Callable[..., None]) -> Callable[[int, int, tuple[Any, ...]], None]:
    """Makes `task(threads, count, arguments)`, for kernels to call.

    It runs `task(index, *arguments)`, compiled as `inner`, for each index below `count`.
    """
    dispatcher: Any = inner(task)

    def define(typing: Any, threads: Any, count: Any, arguments: Any) -> Any:
        arguments = _plain(arguments)
        signature = (types.int64, *arguments.types)
        dispatcher.compile(signature)

        def emit(context: Any, builder: Any, _: Any, values: Any) -> None:
            threads, count, packed = values
            claim = builder.add(builder.udiv(count, builder.mul(threads, _WORD(CLAIMS))), _WORD(1))
            tickets = cgutils.alloca_once_value(builder, _WORD(0))
            work = cgutils.make_anonymous_struct(builder, [tickets, claim, count, packed])
            with _job(context, builder, threads, work) as (job, shared):
                tickets, claim, count, packed = cgutils.unpack_tuple(job, job.load(shared))
                unpacked = cgutils.unpack_tuple(job, packed)
                job.branch(again := job.append_basic_block())
                job.position_at_end(again)
                first = job.atomic_rmw("add", tickets, claim, "monotonic")
                with cgutils.for_range_slice(job, first, job.add(first, claim), _WORD(1)) as (index, _):
                    with job.if_then(job.icmp_signed(">=", index, count)):
                        job.ret(cgutils.true_bit)
                    _call(context, job, dispatcher.overloads[signature], [index, *unpacked])
                job.branch(again)

        return types.none(types.int64, types.int64, arguments), emit

    return intrinsic(define)


@intrinsic
def borrowed(typing: Any, value: Any) -> Any:
    """The same array, or tuple of them, with no references counted. A caller must hold the original.

    Numba counts each array at each call, atomically. Threads that share one then fight over its count.
    """
    return value(value), lambda context, builder, _, values: _uncounted(context, builder, value, values[0])


def _uncounted(context: Any, builder: Any, kind: Any, value: Any) -> Any:
    if isinstance(kind, types.Array):
        array = context.make_array(kind)(context, builder, value)
        array.meminfo = array.meminfo.type(None)
        return array._getvalue()
    members: Any = kind if isinstance(kind, types.BaseTuple) else ()
    for place, member in enumerate(members):
        own = _uncounted(context, builder, member, builder.extract_value(value, place))
        value = builder.insert_value(value, own, place)
    return value


def _plain(arguments: Any) -> Any:
    """The type of a tuple, whether or not some of its members are constants."""
    return types.BaseTuple.from_types([types.unliteral(each) for each in arguments])


@contextmanager
def _job(context: Any, builder: Any, threads: Any, shared: Any) -> Iterator[tuple[Any, Any]]:
    """Yields a builder for a function that the threads then run, and its pointer to the value `shared`."""
    function = ir.Function(builder.module, _JOB, builder.module.get_unique_name("job"))
    function.linkage = "internal"
    job = ir.IRBuilder(function.append_basic_block())
    yield job, job.bitcast(function.args[0], shared.type.as_pointer())
    addresses = [builder.ptrtoint(at, _WORD) for at in (function, cgutils.alloca_once_value(builder, shared))]
    context.compile_internal(builder, _lead, types.none(*[types.int64] * 3), [threads, *addresses])


def _call(context: Any, builder: Any, compiled: Any, arguments: list[Any]) -> Any:
    """Yields whether it succeeded."""
    context.add_linking_libs([compiled.library])
    status, _ = context.call_internal_no_propagate(builder, compiled.fndesc, compiled.signature, arguments)
    return status.is_ok


@intrinsic
def _run_job(typing: Any, job: Any, arguments: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        function = builder.inttoptr(values[0], _JOB.as_pointer())
        return builder.call(function, [builder.inttoptr(values[1], cgutils.voidptr_t)])

    return types.boolean(types.int64, types.int64), emit


@intrinsic
def take_tickets(typing: Any, tickets: Any, count: Any) -> Any:
    """Returns the first of them."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        counter = context.make_array(tickets)(context, builder, values[0]).data
        return builder.atomic_rmw("add", counter, values[1], "monotonic")

    return types.int64(tickets, types.int64), emit


@inline
def take_ticket(tickets: Tickets) -> int:
    first: int = take_tickets(tickets, 1)
    return first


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


@inner
def _wake(thread: int) -> None:
    if _get(ASLEEP + thread) and _swap(ASLEEP + thread, 0):
        _write(_get(DOORBELL + thread), _RING.ctypes, 8)


@inner
def _sleep(thread: int, done: int) -> None:
    """Until woken, unless what it waits for has happened. Whoever brings that about then calls `_wake`."""
    _swap(ASLEEP + thread, 1)
    is_due = _get(INSIDE) == 0 if thread == CALLER else _get(OPEN) not in (0, done)
    if not is_due or not _swap(ASLEEP + thread, 0):
        _read(_get(HEARD_ON + thread), _scrap(), 8)


@inner
def _sleep_at_home(helper: int, done: int, masks: NDArray[np.uint8]) -> None:
    """Once awake it may move again, to any core that falls idle. Linux ignores an empty mask."""
    core = _get(CALLERS_CORE)
    is_taken = masks[helper, core // 8] >> core % 8 & 1
    if _HAS_AFFINITY:
        _confine(0, masks.shape[1], masks[CALLER if is_taken else helper].ctypes)
    _sleep(helper, done)
    if _HAS_AFFINITY:
        _confine(0, masks.shape[1], masks[MAX_THREADS].ctypes)


@intrinsic
def _scrap(typing: Any) -> Any:
    """The address of a word on the stack."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(cgutils.alloca_once(builder, _WORD), cgutils.voidptr_t)

    return types.voidptr(), emit


def _lead(threads: int, job: int, arguments: int) -> None:
    if threads <= 1 or _swap(TAKEN, 1):
        assert _run_job(job, arguments), "a kernel ran out of memory"
        return
    _swap(CALLERS_CORE, _get_core() if _HAS_AFFINITY else 0)
    _swap(FUNCTION, job)
    _swap(ARGUMENTS, arguments)
    _swap(OPEN, _add(POSTED, 1) + 1)
    for helper in range(1, threads):
        _wake(helper)
    succeeded = _run_job(job, arguments)
    _swap(OPEN, 0)
    spins = 0
    while _get(INSIDE):
        spins += 1
        if spins > SPINS:
            _sleep(CALLER, 0)
    helper_failed = _swap(FAILED, 0)  # Then nobody did the work that it had taken tickets for.
    _swap(TAKEN, 0)
    assert succeeded and not helper_failed, "a kernel ran out of memory"


@kernel
def _help(helper: int, masks: NDArray[np.uint8]) -> None:
    done = spins = 0
    while True:
        posted = _get(OPEN)
        if posted in (0, done):
            spins += 1
            if spins > SPINS:
                _sleep_at_home(helper, done, masks)
                spins = 0
            continue
        # We step inside and then look again; the caller closes and then looks inside. One sees the other.
        _add(INSIDE, 1)
        if _get(OPEN) == posted and not _run_job(_get(FUNCTION), _get(ARGUMENTS)):
            _swap(FAILED, 1)
        if _add(INSIDE, -1) == 1:
            _wake(CALLER)
        done, spins = posted, 0
