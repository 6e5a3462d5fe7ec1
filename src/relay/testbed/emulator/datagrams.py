"""The datagrams that go with a tunnel. Unlike its stream's bytes, those that meet loss or a cut are gone."""

import asyncio
import itertools
import socket
from collections import deque
from collections.abc import Callable
from functools import partial

from relay.system.processes import LOOPBACK
from relay.testbed.emulator.network import Impairment, Network
from relay.transport import tcp, udp

_HEADER_BYTES = 28  # IPv4's and UDP's.


class _Direction:
    def __init__(
        self, network: Network, source: str, target: str, deliver: Callable[[list[bytes]], None]
    ) -> None:
        self._network, self._source, self._deliver = network, source, deliver
        self._line, self._is_cut = network.line(source, target), partial(network.is_cut, source, target)
        self._loop = asyncio.get_running_loop()
        self._flying: deque[tuple[float, list[bytes]]] = deque()

    def carry(self, packets: list[bytes]) -> None:
        """Packets of one size travel together, in chunks, so that a batch costs a few system calls."""
        line, now_s, was_idle = self._line, self._loop.time(), not self._flying
        if line.loss_share:
            packets = [packet for packet in packets if not line.loses()]
        delay_s, loss_share = self._network.impairments.get(self._source, Impairment())
        if loss_share:
            packets = [packet for packet in packets if line.random.random() >= loss_share]
        for size, alike in itertools.groupby(packets, len):
            size += _HEADER_BYTES
            while chunk := list(itertools.islice(alike, line.chunk_bytes // size or 1)):
                if size <= line.mtu_bytes and line.has_room(now_s):
                    self._flying.append((line.book(len(chunk) * size, now_s) + delay_s, chunk))
        if was_idle:
            self._arrive()

    def _arrive(self) -> None:
        """Only the first chunk is looked at, so jitter never reorders."""
        while self._flying and self._flying[0][0] <= self._loop.time():
            _, chunk = self._flying.popleft()
            if not self._is_cut():
                self._deliver(chunk)
        if self._flying:
            self._loop.call_at(self._flying[0][0], self._arrive)


class DatagramRelay:
    """A UDP port. What the callee sends to it goes to the caller, and all else to the callee."""

    def __init__(self, network: Network, caller: str, callee: str, address: str) -> None:
        self.socket = udp.UdpSocket(socket.AF_INET, (LOOPBACK, 0), self._on_packets)
        self._caller, self._callee = b"", udp.pack_address(socket.AF_INET, tcp.split_address(address))
        self._outward, self._inward = (
            _Direction(network, *path, deliver)
            for path, deliver in (((caller, callee), self._to_callee), ((callee, caller), self._to_caller))
        )

    def _on_packets(self, packets: list[bytes], sender: udp.Address) -> None:
        if sender == self._callee:
            self._inward.carry(packets)
        else:
            self._caller = self._caller or sender
            self._outward.carry(packets)

    def _to_callee(self, packets: list[bytes]) -> None:
        self.socket.send(packets, self._callee)

    def _to_caller(self, packets: list[bytes]) -> None:
        self.socket.send(packets, self._caller)
