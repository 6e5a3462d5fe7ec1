"""A UDP socket for links' packets, on Linux. Call everything from the loop's thread.

A batch is some seventy packets, and the process that sends it is busy in another thread. So a system call
moves many packets (`recvmmsg`, and the kernel's segmentation offload), and keeps the GIL:
it never blocks, and winning the lock back can take a hundred times as long as the call.
"""

import asyncio
import ctypes
import errno
import socket
import struct
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from ctypes import c_char_p, c_int, c_size_t, c_uint
from functools import cache
from typing import Any

IS_AVAILABLE = sys.platform == "linux"

Address = bytes  # The kernel's own form, a `sockaddr`.
OnPackets = Callable[[list[bytes], Address], None]

_BUFFER_BYTES = 8 << 20  # Asked for. The kernel gives what it will.
_MAX_BACKLOG = 1024  # Bursts that wait for room in the socket. More are lost.
_MAX_SEGMENTS, _MAX_MESSAGE_BYTES = 64, 65000
_SLOTS, _SLOT_BYTES, _ADDRESS_BYTES, _CONTROL_BYTES = 64, 1 << 16, 28, 32
_MAX_READS = 4  # Then the loop's other work gets a turn.

_UDP_SEGMENT, _UDP_GRO = 103, 104
_MTU_DISCOVER = (socket.IPPROTO_IP, 10), (socket.IPPROTO_IPV6, 23)
_NEVER_FRAGMENT = 3  # IP_PMTUDISC_PROBE, which also ignores what ICMP has claimed.
_SEGMENT_CONTROL = struct.Struct("NiiH")  # A `cmsghdr`, and the size of each packet of a message.
_MERGED_CONTROL = struct.Struct("Niii")


class _Vector(ctypes.Structure):
    _fields_ = (("base", c_char_p), ("length", c_size_t))


class _Message(ctypes.Structure):
    """A `mmsghdr`, which begins with a `msghdr`."""

    _fields_ = (
        ("address", c_char_p),
        ("address_bytes", c_uint),
        ("vectors", ctypes.POINTER(_Vector)),
        ("vector_count", c_size_t),
        ("control", c_char_p),
        ("control_bytes", c_size_t),
        ("flags", c_int),
        ("padding", c_int),
        ("length", c_uint),
    )


class _Slots:
    """Where the kernel puts what arrives. One set serves every socket: it is copied out at once."""

    def __init__(self) -> None:
        self._stride = _ADDRESS_BYTES + 4 + _CONTROL_BYTES + _SLOT_BYTES
        self._memory = ctypes.create_string_buffer(_SLOTS * self._stride)
        self._view = memoryview(self._memory).cast("B")
        self._array = (_Message * _SLOTS)()
        self._messages = list(self._array)
        for slot, message in enumerate(self._messages):
            address, control, data = (ctypes.addressof(self._memory) + start for start in self._starts(slot))
            message.address, message.address_bytes = address, _ADDRESS_BYTES
            message.control, message.control_bytes = control, _CONTROL_BYTES
            message.vectors, message.vector_count = ctypes.pointer(_Vector(data, _SLOT_BYTES)), 1

    def _starts(self, slot: int) -> tuple[int, int, int]:
        stop = (slot + 1) * self._stride
        return slot * self._stride, stop - _SLOT_BYTES - _CONTROL_BYTES, stop - _SLOT_BYTES

    def read(self, descriptor: int, arrivals: dict[Address, list[bytes]]) -> bool:
        """Adds to `arrivals`, by sender. Returns whether more may be waiting."""
        count: int = _libc().recvmmsg(descriptor, self._array, _SLOTS, socket.MSG_DONTWAIT, None)
        for slot, message in enumerate(self._messages[: max(count, 0)]):
            address, control, start = self._starts(slot)
            packets = arrivals.setdefault(self._view[address : address + message.address_bytes].tobytes(), [])
            data = self._view[start : start + message.length].tobytes()
            if message.control_bytes:  # The kernel has merged packets of one size.
                size = _MERGED_CONTROL.unpack_from(self._view, control)[-1]
                packets += [data[at : at + size] for at in range(0, len(data), size)]
            else:
                packets.append(data)
            message.address_bytes, message.control_bytes = _ADDRESS_BYTES, _CONTROL_BYTES
        return count == _SLOTS


_slots = cache(_Slots)


@cache
def _libc() -> ctypes.PyDLL:
    return ctypes.PyDLL(None, use_errno=True)


def pack_address(family: int, address: tuple[Any, ...]) -> Address:
    """From the form that Python's sockets use."""
    host, port, *more = address
    start = struct.pack("H", family) + port.to_bytes(2)
    packed = socket.inet_pton(family, host.partition("%")[0])
    rest = (bytes(4), packed, struct.pack("I", more[1])) if more else (packed, bytes(8))
    return b"".join((start, *rest))


class UdpSocket:
    def __init__(self, family: int, address: tuple[object, ...], on_packets: OnPackets) -> None:
        """Raises OSError. It is never connected: an ICMP error would then end uvloop's watch on it."""
        self._socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        try:
            self._configure(family)
            self._socket.bind(address)
        except OSError:
            self._socket.close()
            raise
        self._on_packets, self._loop = on_packets, asyncio.get_running_loop()
        self._descriptor = self._socket.fileno()
        self._backlog: deque[tuple[list[bytes], Address]] = deque()
        self._offloads = True
        self._loop.add_reader(self._descriptor, self.read)

    def _configure(self, family: int) -> None:
        if family == socket.AF_INET6:
            self._socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)  # As `tcp.listen_on` does.
        for level, option, value in (
            (socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES),
            (socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES),
            (socket.IPPROTO_UDP, _UDP_GRO, 1),
            *((*option, _NEVER_FRAGMENT) for option in _MTU_DISCOVER),
        ):
            with suppress(OSError):
                self._socket.setsockopt(level, option, value)

    @property
    def port(self) -> int:
        return int(self._socket.getsockname()[1])

    @property
    def is_open(self) -> bool:
        return self._socket.fileno() >= 0

    def close(self) -> None:
        if self.is_open:
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()

    def read(self) -> None:
        arrivals: dict[Address, list[bytes]] = {}
        for _ in range(_MAX_READS):
            if not self.is_open or not _slots().read(self._descriptor, arrivals):
                break
        for address, packets in arrivals.items():
            self._on_packets(packets, address)

    def send(self, packets: list[bytes], address: Address) -> None:
        """The packets must be of one size. Any that cannot be sent are lost, as on the way."""
        if not self.is_open or len(self._backlog) >= _MAX_BACKLOG:
            return
        if self._backlog:
            self._backlog.append((packets, address))
        elif rest := self._write(packets, address):
            self._backlog.append((rest, address))
            self._loop.add_writer(self._descriptor, self._write_backlog)

    def _write_backlog(self) -> None:
        while self._backlog:
            packets, address = self._backlog.popleft()
            if rest := self._write(packets, address):
                self._backlog.appendleft((rest, address))
                return
        self._loop.remove_writer(self._descriptor)

    def _write(self, packets: list[bytes], address: Address) -> list[bytes]:
        """Returns those for which the socket has no room."""
        while packets:
            count = min(_MAX_MESSAGE_BYTES // len(packets[0]) or 1, _MAX_SEGMENTS) if self._offloads else 1
            error = self._write_message(packets[:count], address)
            if error == errno.EAGAIN:
                break
            # A device that cannot segment says EIO, and a kernel too old for it, EINVAL, as a small MTU does.
            if error in (errno.EIO, errno.EINVAL) and len(packets[:count]) > 1:
                self._offloads = self._write_message(packets[:1], address) != 0
                count = 1
            packets = packets[count:]
        return packets

    def _write_message(self, packets: list[bytes], address: Address) -> int:
        """Returns the error's number, or zero."""
        data = b"".join(packets)
        message = _Message(address, len(address), ctypes.pointer(_Vector(data, len(data))), 1)
        if len(packets) > 1:
            size = _SEGMENT_CONTROL.size
            message.control = _SEGMENT_CONTROL.pack(size, socket.IPPROTO_UDP, _UDP_SEGMENT, len(packets[0]))
            message.control_bytes = size
        return ctypes.get_errno() if _libc().sendmsg(self._descriptor, ctypes.byref(message), 0) < 0 else 0
