"""A pool of *helper* processes, for work whose cost a client chooses, such as templates and tokenizing.

A thread would share the GIL with every stream, and could not be stopped. A helper has limits of processor
time and memory, and the kernel ends it if it passes one. One that is stopped or starved passes none, so the
gateway also gives it a deadline, and then asks a new one.

Helpers are forked from one idle parent, which first loads what they need. So a new one takes milliseconds,
and shares the tokenizer's memory. Each of these processes exits when its socket to the gateway closes.
"""

import asyncio
import faulthandler
import gc
import math
import os
import resource
import signal
import socket
import traceback
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import psutil

HELPERS = 6
BASE_CPU_S = 2.0
CPU_S_PER_BYTE = 3 / 2**20
BASE_MEMORY_BYTES = 256 * 2**20
MEMORY_PER_BYTE = 256  # Tokenizing takes nearly 200 times a text's size.
SKIPPED_BYTE_PRICE = 1 / 16  # Of a byte that is only read, as a picture's is, against one of text.
MAX_GROWTH_BYTES = 32 * 2**20  # A helper that has grown by more is replaced, which gives its memory back.
PATIENCE = 5.0  # A helper is waited for this many times as long as it may compute.
MAX_WAIT_S = 60.0  # For a turn. It is added to the time that the work itself may take.
MAX_LOAD_S = 120.0
REAP_PAUSE_S = 0.5

_LENGTH_BYTES = _PID_BYTES = 4

Work = Callable[[bytes], bytes]
Life = Callable[[socket.socket], None]  # All that a forked process does.


class TooCostly(Exception):
    """The work passed a helper's limits."""


class _Parent(NamedTuple):
    pid: int
    connection: socket.socket


@dataclass(slots=True)
class _Helper:
    parent: _Parent
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    pid: int | None = None  # It is the first thing that a helper says.

    async def ask(self, question: bytes, priced_bytes: int) -> tuple[bytes, bool]:
        """Also returns whether it stays for another. Raises TooCostly."""
        self.writer.writelines(
            [len(question).to_bytes(_LENGTH_BYTES), priced_bytes.to_bytes(_LENGTH_BYTES), question]
        )
        self.pid = self.pid or int.from_bytes(await self.reader.readexactly(_PID_BYTES))
        stays, *length = await self.reader.readexactly(1 + _LENGTH_BYTES)
        if stays not in (False, True):  # These are its last words.
            raise TooCostly
        return await self.reader.readexactly(int.from_bytes(length)), bool(stays)

    def kill(self) -> None:
        if self.pid and not self.writer.is_closing() and not self.reader.at_eof():  # So the id is still its.
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
        self.writer.transport.abort()


class _Allowance(NamedTuple):
    """What a helper may spend on a question."""

    cpu_s: float
    memory_bytes: int


def _priced_bytes(question_bytes: int, max_text_bytes: float) -> int:
    text_bytes = min(question_bytes, max_text_bytes)
    return int(text_bytes + SKIPPED_BYTE_PRICE * (question_bytes - text_bytes))


def _allowance(priced_bytes: int) -> _Allowance:
    return _Allowance(
        BASE_CPU_S + CPU_S_PER_BYTE * priced_bytes, BASE_MEMORY_BYTES + MEMORY_PER_BYTE * priced_bytes
    )


def longest_s(question_bytes: int, max_text_bytes: float) -> float:
    """A deadline for a wait for a turn, and then for both tries of `ProcessPool.run`."""
    return MAX_WAIT_S + 2 * PATIENCE * _allowance(_priced_bytes(question_bytes, max_text_bytes)).cpu_s


class ProcessPool:
    def __init__(self, work: Work, load: Callable[[], bytes] = bytes) -> None:
        """Each parent calls `load`, under no limit, before it forks a helper."""
        self._be_parent = partial(_be_parent, load, partial(_be_helper, work))
        self._parent = _fork_parent(self._be_parent)
        self._loading: asyncio.Task[bytes] | None = None
        self._idle: list[_Helper] = []
        self._vacancies = asyncio.Semaphore(HELPERS)

    async def loaded(self) -> bytes:
        """What `load` returned, or nothing if the parent died or took too long."""
        self._loading = self._loading or asyncio.create_task(_greeting(self._parent.connection.dup()))
        return await asyncio.shield(self._loading)

    def close(self) -> None:
        """Call once no question is open."""
        while self._idle:
            self._idle.pop().writer.close()
        self._end_parent()

    async def run(self, question: bytes, max_text_bytes: float = math.inf) -> bytes:
        """Raises TooCostly or TimeoutError if a second helper fails too. One death may be another's doing."""
        priced_bytes = _priced_bytes(len(question), max_text_bytes)
        async with self._vacancies:
            with suppress(TimeoutError, TooCostly):
                return await self._ask(self._find_idle() or await self._fork_helper(), question, priced_bytes)
            return await self._ask(await self._fork_helper(), question, priced_bytes)

    async def _ask(self, helper: _Helper, question: bytes, priced_bytes: int) -> bytes:
        try:
            if helper.pid is None:
                await self.loaded()
            async with asyncio.timeout(PATIENCE * _allowance(priced_bytes).cpu_s):
                answer, stays = await helper.ask(question, priced_bytes)
        except (asyncio.IncompleteReadError, ConnectionError):
            helper.writer.close()
            raise TimeoutError from None  # It was killed, or never born. That is not the question's doing.
        except BaseException as error:
            helper.kill()
            if isinstance(error, TimeoutError) and helper.pid is None and helper.parent is self._parent:
                self._replace_parent()
            raise
        if stays:
            self._idle.append(helper)
        else:
            helper.writer.close()
        return answer

    def _find_idle(self) -> _Helper | None:
        while self._idle:
            helper = self._idle.pop()
            if not helper.reader.at_eof():
                return helper
            helper.writer.close()
        return None

    async def _fork_helper(self) -> _Helper:
        ours, theirs = socket.socketpair()
        with theirs:
            try:
                socket.send_fds(self._parent.connection, [b"+"], [theirs.fileno()])
            except (ConnectionError, BlockingIOError):  # Somebody has killed the parent, or stopped it.
                self._replace_parent()
                socket.send_fds(self._parent.connection, [b"+"], [theirs.fileno()])
        return _Helper(self._parent, *await asyncio.open_connection(sock=ours, limit=2**20))

    def _replace_parent(self) -> None:
        """Its helpers live on."""
        self._end_parent()
        self._parent, self._loading = _fork_parent(self._be_parent), None

    def _end_parent(self) -> None:
        with suppress(ProcessLookupError):
            os.kill(self._parent.pid, signal.SIGKILL)
        self._parent.connection.close()
        _reap(self._parent.pid)


def _reap(pid: int) -> None:
    with suppress(ChildProcessError):
        if not os.waitpid(pid, os.WNOHANG)[0]:
            asyncio.get_running_loop().call_later(REAP_PAUSE_S, _reap, pid)


async def _greeting(parent: socket.socket) -> bytes:
    reader, writer = await asyncio.open_connection(sock=parent, limit=2**20)
    with closing(writer), suppress(TimeoutError, ConnectionError):
        return await asyncio.wait_for(reader.read(), MAX_LOAD_S)
    return b""


def _fork_parent(be_parent: Life) -> _Parent:
    ours, theirs = socket.socketpair()
    ours.setblocking(False)
    with theirs:
        return _Parent(_fork(be_parent, theirs), ours)


def _fork(life: Life, connection: socket.socket) -> int:
    """Run `life` in a child that holds no other file of ours, least of all the listening socket."""
    if pid := os.fork():
        return pid
    try:
        gc.freeze()  # Collecting an inherited object would close a descriptor that is no longer its own.
        signal.set_wakeup_fd(-1)
        os.closerange(3, connection.fileno())
        os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        life(connection)
    except ConnectionError:
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _be_parent(load: Callable[[], bytes], be_helper: Life, gateway: socket.socket) -> None:
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):  # Ignoring the last leaves no zombies.
        signal.signal(number, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    gateway.sendall(load())
    gateway.shutdown(socket.SHUT_WR)
    while descriptors := socket.recv_fds(gateway, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            _fork(be_helper, connection)


def _be_helper(work: Work, gateway: socket.socket) -> None:
    memory = psutil.Process().memory_info
    at_birth, stays = memory(), True
    gateway.sendall(os.getpid().to_bytes(_PID_BYTES))
    # Before any limit ends it, it writes some text. So the gateway can tell that from its being killed.
    faulthandler.enable(gateway.fileno(), all_threads=False)
    faulthandler.register(signal.SIGPROF, gateway.fileno(), all_threads=False, chain=True)
    with gateway.makefile("rb") as questions:
        while stays and (length := int.from_bytes(questions.read(_LENGTH_BYTES))):
            allowance = _allowance(int.from_bytes(questions.read(_LENGTH_BYTES)))
            _limit_memory(at_birth.vms + allowance.memory_bytes)
            # Processor time, so that a busy machine does not make a request look costly. Its signal is fatal.
            signal.setitimer(signal.ITIMER_PROF, allowance.cpu_s)
            answer = work(questions.read(length))
            signal.setitimer(signal.ITIMER_PROF, 0)  # That text must not fall within an answer.
            stays = _private_bytes(memory()) - _private_bytes(at_birth) < MAX_GROWTH_BYTES
            gateway.sendall(bytes([stays]) + len(answer).to_bytes(_LENGTH_BYTES) + answer)


def _private_bytes(memory: Any) -> int:
    """Without the cache that all helpers share. Only Linux tells them apart."""
    return int(memory.rss - getattr(memory, "shared", 0))


def _limit_memory(limit_bytes: int) -> None:
    with suppress(ValueError):  # There is a lower limit already, or this is macOS.
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, resource.getrlimit(resource.RLIMIT_AS)[1]))
