"""Small files that an agent has no room to write, as its nodes read them all the same.

They are one datagram in a socket, which is each node's standard input. Nodes only peek at it. So any number
of processes share it, it needs no file system, and no read waits for the agent.
"""

import os
import socket
import stat
import threading
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

MAX_BYTES = 200_000  # Linux allows a datagram a little more.

_texts: dict[str, str] = {}  # This process's own, by path.
_sending = threading.Lock()  # `relay up` has an agent in each of many threads.


@cache
def _ends() -> tuple[socket.socket, socket.socket]:
    ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * MAX_BYTES)
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * MAX_BYTES)
    ours.send(b"{}")
    return ours, theirs


def nodes_input() -> int:
    return _ends()[1].fileno()


def hold(path: Path, text: str | None) -> None:
    """None says that the file itself is right again. Raises OSError."""
    with _sending:
        if _texts.get(str(path)) != text:
            texts = {name: each for name, each in {**_texts, str(path): text}.items() if each is not None}
            ours, theirs = _ends()
            ours.send(msgspec.json.encode(texts), socket.MSG_DONTWAIT)
            theirs.recv(MAX_BYTES)  # The last goes only now, so there is always one.
            _texts.clear()
            _texts.update(texts)


def text_of(path: Path) -> str | None:
    """Raises OSError."""
    with _sending:
        if str(path) in _texts:
            return _texts[str(path)]
    with suppress(BlockingIOError, msgspec.DecodeError):  # Then that socket is no agent's.
        if agent := _agent():
            content = agent.recv(MAX_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            return msgspec.json.decode(content, type=dict[str, str]).get(str(path))
    return None


@cache
def _agent() -> socket.socket | None:
    if not stat.S_ISSOCK(os.fstat(0).st_mode):
        return None
    given = socket.socket(fileno=os.dup(0))
    return given if given.type == socket.SOCK_DGRAM else None
