"""A pool of *helper* processes, for work whose cost a client chooses, such as templates and tokenizing.

A thread would share the GIL with every stream, and could not be stopped. A helper has limits of processor
time and memory, and the kernel ends it if it passes one.

Helpers are forked from one idle parent, itself forked as the gateway starts. So a new one takes milliseconds,
and shares the tokenizer's memory. Each of these processes exits when its socket to the gateway closes.
"""

import asyncio
import gc
import os
import resource
import signal
import socket
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import psutil

HELPERS = 6
BASE_CPU_S = 2.0
CPU_S_PER_BYTE = 3 / 2**20
BASE_MEMORY_BYTES = 256 * 2**20
MEMORY_PER_BYTE = 256  # Tokenizing takes nearly 200 times a text's size.
MAX_GROWTH_BYTES = 32 * 2**20  # A helper that has grown by more is replaced, which gives its memory back.

_LENGTH_BYTES = 4

Work = Callable[[bytes], bytes]


class TooCostly(Exception):
    """The work passed a helper's limits."""


class _Helper(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class ProcessPool:
    def __init__(self, work: Work) -> None:
        self._work = work
        self._parent = _fork_parent(work)
        self._idle: list[_Helper] = []
        self._vacancies = asyncio.Semaphore(HELPERS)

    async def run(self, question: bytes) -> bytes:
        async with self._vacancies:
            helper = await self._find()
            try:
                helper.writer.writelines([len(question).to_bytes(_LENGTH_BYTES), question])
                stays, *length = await helper.reader.readexactly(1 + _LENGTH_BYTES)
                answer = await helper.reader.readexactly(int.from_bytes(length))
            except (asyncio.IncompleteReadError, ConnectionError):
                stays = False
                raise TooCostly from None
            except BaseException:
                stays = False
                raise
            finally:
                if stays:
                    self._idle.append(helper)
                else:
                    helper.writer.close()
            return answer

    async def _find(self) -> _Helper:
        while self._idle:
            helper = self._idle.pop()
            if not helper.reader.at_eof():
                return helper
            helper.writer.close()
        ours, theirs = socket.socketpair()
        with theirs:
            try:
                socket.send_fds(self._parent, [b"+"], [theirs.fileno()])
            except ConnectionError:  # Somebody killed the parent.
                self._parent.close()
                self._parent = _fork_parent(self._work)
                socket.send_fds(self._parent, [b"+"], [theirs.fileno()])
        return _Helper(*await asyncio.open_connection(sock=ours, limit=2**20))


def _fork_parent(work: Work) -> socket.socket:
    ours, theirs = socket.socketpair()
    with theirs:
        _fork(partial(_be_parent, work), theirs)
    return ours


def _fork(life: Callable[[socket.socket], None], connection: socket.socket) -> None:
    """Run `life` in a child that holds no other file of ours, least of all the listening socket."""
    if os.fork():
        return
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


def _be_parent(work: Work, gateway: socket.socket) -> None:
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):  # Ignoring the last leaves no zombies.
        signal.signal(number, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    while descriptors := socket.recv_fds(gateway, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            _fork(partial(_be_helper, work), connection)


def _be_helper(work: Work, gateway: socket.socket) -> None:
    memory = psutil.Process().memory_info
    at_birth, stays = memory(), True
    with gateway.makefile("rb") as questions:
        while stays and (length := int.from_bytes(questions.read(_LENGTH_BYTES))):
            _limit_memory(at_birth.vms + BASE_MEMORY_BYTES + MEMORY_PER_BYTE * length)
            # Processor time, so that a busy machine does not make a request look costly. Its signal is fatal.
            signal.setitimer(signal.ITIMER_PROF, BASE_CPU_S + CPU_S_PER_BYTE * length)
            answer = work(questions.read(length))
            stays = memory().rss - at_birth.rss < MAX_GROWTH_BYTES
            gateway.sendall(bytes([stays]) + len(answer).to_bytes(_LENGTH_BYTES) + answer)


def _limit_memory(limit_bytes: int) -> None:
    with suppress(ValueError):  # There is a lower limit already, or this is macOS.
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, resource.getrlimit(resource.RLIMIT_AS)[1]))
