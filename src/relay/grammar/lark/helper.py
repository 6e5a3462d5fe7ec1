"""A *helper*: a process that runs llguidance for a stage, and that the kernel ends if it passes a limit.

Run as a program, this is the helpers' parent. It indexes the vocabulary once, and forks a helper for each
socket that it is sent, so a new one takes milliseconds. When its own socket closes, as it does however the
stage ends, it kills its process group: itself and every helper.
"""

import ctypes
import gc
import os
import resource
import signal
import socket
import sys
import time
import traceback
import zlib
from contextlib import suppress
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
import psutil

from relay.grammar.lark.grammars import GrammarError, Grammars, Vocabulary
from relay.grammar.lark.memory import FULL, OVERFULL
from relay.grammar.lark.states import LarkState, NotAllowed
from relay.system.processes import return_freed_memory

MAX_QUESTION_S = 1.0  # Of processor time, so that a busy machine does not make a grammar look costly.
MAX_STACK_BYTES = 8 * 2**20
LENGTH_BYTES = 4
_PLUG_BYTES = (2**20, 2**16)
_GAUGE_SHARE = 0.2  # Of a helper's time, for counting its free memory.


class Question(msgspec.Struct, frozen=True, array_like=True):
    """Asks for the state after some tokens, which the helper then keeps under `number`.

    A grammar that is reviewed gives its mask only when it is asked for a state after no tokens.
    """

    number: int
    before: str | int  # A grammar, for its start, or the number of a state.
    tokens: tuple[int, ...]
    dropped: list[int]  # States that are no longer needed.


class Answer(msgspec.Struct, frozen=True, array_like=True):
    spent_s: float
    mask: bytes = b""
    forced: tuple[int, ...] = ()
    error: str | None = None
    following_s: float = 0
    fullness: float = 0
    is_reviewed: bool = False
    is_allowed: bool = True


def framed(message: Question | Answer) -> bytes:
    content = msgspec.msgpack.encode(message)
    return len(content).to_bytes(LENGTH_BYTES) + content


def packed(vocabulary: Vocabulary) -> bytes:
    """What the parent reads from its standard input."""
    return zlib.compress(msgspec.msgpack.encode(vocabulary), 1)


def _be_parent(stage: socket.socket, helper_bytes: int) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # That leaves no zombies.
    grammars = Grammars(msgspec.msgpack.decode(zlib.decompress(sys.stdin.buffer.read()), type=Vocabulary))
    return_freed_memory()
    _plug_the_heap()
    gc.freeze()  # A collection would copy the pages that helpers share.
    while descriptors := socket.recv_fds(stage, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            if os.fork() == 0:
                stage.close()
                _live_as_helper(grammars, connection, helper_bytes)


def _plug_the_heap() -> None:
    """Take the heap's free addresses, and leave them untouched.

    The kernel limits addresses, so each helper could otherwise fill these besides what it is allowed.
    """
    malloc, memory = ctypes.CDLL(None).malloc, psutil.Process().memory_info
    for size in _PLUG_BYTES if sys.platform == "linux" else ():
        mapped_bytes = memory().vms
        while memory().vms == mapped_bytes:
            malloc(size)


def _live_as_helper(grammars: Grammars, stage: socket.socket, helper_bytes: int) -> None:
    try:
        with suppress(OSError):  # If memory runs out, Linux should end us, and not the larger stage.
            Path("/proc/self/oom_score_adj").write_text("1000")
        _limit(resource.RLIMIT_CORE, 0)
        _limit(resource.RLIMIT_STACK, MAX_STACK_BYTES)
        _limit(resource.RLIMIT_AS, psutil.Process().memory_info().vms + helper_bytes)
        _serve(_States(grammars), _Gauge(helper_bytes), stage)
    except (ConnectionError, MemoryError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _limit(kind: int, limit: int) -> None:
    with suppress(ValueError):  # There is a lower limit already, or this is macOS.
        resource.setrlimit(kind, (limit, resource.getrlimit(kind)[1]))


class _HeapCounts(ctypes.Structure):
    """glibc's `struct mallinfo`."""

    _fields_ = (("before", ctypes.c_int * 8), ("free_bytes", ctypes.c_uint), ("after", ctypes.c_int))


class _Gauge:
    """The share of a helper's memory that is in use. It is zero without glibc, which alone tells."""

    def __init__(self, helper_bytes: int) -> None:
        self._count_heap = getattr(ctypes.CDLL(None), "mallinfo", None)
        self._helper_bytes, self._free_bytes, self._due_s = helper_bytes, 0, 0.0
        if self._count_heap:
            self._count_heap.restype = _HeapCounts
            self._sizes = os.open("/proc/self/statm", os.O_RDONLY)
            self._inherited_bytes = self._mapped_bytes()

    def _mapped_bytes(self) -> int:
        return int(os.pread(self._sizes, 32, 0).split()[0]) * resource.getpagesize()

    def read(self) -> float:
        if not self._count_heap:
            return 0
        grown_bytes = self._mapped_bytes() - self._inherited_bytes
        if grown_bytes < FULL * self._helper_bytes:
            self._free_bytes = 0
        # Counting walks the heap. But a stream loses its state for each reading that is overfull.
        elif (
            grown_bytes - self._free_bytes > OVERFULL * self._helper_bytes or time.thread_time() > self._due_s
        ):
            began_s = time.thread_time()
            self._free_bytes = self._count_heap().free_bytes
            self._due_s = began_s + (time.thread_time() - began_s) / _GAUGE_SHARE
        return (grown_bytes - self._free_bytes) / self._helper_bytes


class _States:
    """By number. Each keeps its grammar's start, so that all of a grammar's streams share one lexer."""

    def __init__(self, grammars: Grammars) -> None:
        self.grammars = grammars
        self.by_number: dict[int, tuple[LarkState, LarkState]] = {}
        self._starts: WeakValueDictionary[str, LarkState] = WeakValueDictionary()

    def find(self, before: str | int) -> tuple[LarkState, LarkState]:
        """A state, and its grammar's start."""
        if isinstance(before, int):
            return self.by_number[before]
        start = self._starts[before] = self._starts.get(before) or self.grammars.start(before)
        return start, start


def _serve(states: _States, gauge: _Gauge, stage: socket.socket) -> None:
    decode = msgspec.msgpack.Decoder(Question).decode
    with stage.makefile("rb") as questions:
        while length := int.from_bytes(questions.read(LENGTH_BYTES)):
            question = decode(questions.read(length))
            for number in question.dropped:
                states.by_number.pop(number, None)
            signal.setitimer(signal.ITIMER_PROF, MAX_QUESTION_S)  # Its signal is fatal.
            answer = _answer(question, states, gauge)
            stage.sendall(framed(answer))
            if answer.fullness > FULL:  # Lexers that no stream uses must not keep any waiting.
                states.grammars.start.cache_clear()


def _answer(question: Question, states: _States, gauge: _Gauge) -> Answer:
    before, began_s = question.before, time.thread_time()
    try:
        state, start = states.find(before)
        state = state.after(question.tokens)
        following_s = 0 if isinstance(before, str) else time.thread_time() - began_s
        wants_mask = not (state.is_reviewed and (question.tokens or isinstance(before, str)))
        mask, forced = state.allowed if wants_mask else b"", state.forced
    except NotAllowed:
        return Answer(time.thread_time() - began_s, fullness=gauge.read(), is_allowed=False)
    except GrammarError as error:
        if str(error).startswith("panic"):  # It may have spoiled a lexer that other streams share.
            raise
        return Answer(time.thread_time() - began_s, error=str(error), fullness=gauge.read())
    states.by_number[question.number] = state, start
    spent_s = time.thread_time() - began_s
    return Answer(spent_s, mask, forced, None, following_s, gauge.read(), state.is_reviewed)


if __name__ == "__main__":
    try:
        _be_parent(socket.socket(fileno=int(sys.argv[1])), int(sys.argv[2]))
    except (ConnectionError, zlib.error):  # The stage ended before we had started.
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os.killpg(os.getpid(), signal.SIGKILL)
