"""The transports that hop.py compares. Each can `serve` frames to a callback, and `dial` to send them."""

import contextlib
import ctypes
import importlib
import math
import socket
import ssl
import struct
import threading
from collections import defaultdict
from dataclasses import dataclass

from relay.transport import udp
from relay.transport.connection import Dialer, listen
from relay.transport.datagrams import parity

PORT = 7000
NUMBER = struct.Struct("!I")  # Begins every frame.


def _ignore(*_: object) -> None:
    pass


@dataclass
class Relay:
    datagrams: bool

    async def serve(self, host, credentials, on_frame):
        return await listen(host, PORT, credentials, lambda _, frame: on_frame(frame), _ignore)

    async def dial(self, host, credentials):
        callbacks = {"on_open": _ignore, "on_frame": _ignore, "on_close": _ignore}
        return Dialer(f"{host}:{PORT}", credentials, None, datagrams=self.datagrams, **callbacks).send


@dataclass
class QuicDatagrams:
    """With a fixed share of the same parity as ours. A frame that it cannot mend never comes."""

    library: str
    SHARD = struct.Struct("!IIBB")
    SHARD_BYTES, PARITY_SHARE = 1100, 0.2

    def _module(self, name: str):
        return importlib.import_module(f"{self.library}.{name}")

    def _configuration(self, is_client: bool):
        settings = self._module("quic.configuration").QuicConfiguration(
            is_client=is_client, alpn_protocols=["hop"], max_datagram_frame_size=65536
        )
        settings.verify_mode, settings.congestion_control_algorithm = ssl.CERT_NONE, "cubic"
        return settings

    async def serve(self, host, credentials, on_frame):
        frames, shard_header = defaultdict(dict), self.SHARD

        class Protocol(self._module("asyncio").QuicConnectionProtocol):
            def quic_event_received(self, event) -> None:
                if type(event).__name__ == "DatagramFrameReceived":
                    number, size, count, index = shard_header.unpack_from(event.data)
                    frames[number][index] = event.data[shard_header.size :]
                    if len(frames[number]) == count:
                        on_frame(parity.rebuild(frames[number], count, size))

        settings = self._configuration(is_client=False)
        settings.load_cert_chain(str(credentials.certificate), str(credentials.key))
        return await self._module("asyncio").serve(
            host, PORT, configuration=settings, create_protocol=Protocol
        )

    async def dial(self, host, credentials):
        self._stack = contextlib.AsyncExitStack()
        dialling = self._module("asyncio").connect(
            host, PORT, configuration=self._configuration(is_client=True)
        )
        client = await self._stack.enter_async_context(dialling)

        def send(frame: bytes) -> None:
            (number,), count = NUMBER.unpack_from(frame), math.ceil(len(frame) / self.SHARD_BYTES)
            spare = range(parity.MAX_DATA_SHARDS, parity.MAX_DATA_SHARDS + int(count * self.PARITY_SHARE))
            indices = [*range(count), *spare]
            for index, shard in zip(indices, parity.shards_of(frame, count, indices), strict=True):
                client._quic.send_datagram_frame(self.SHARD.pack(number, len(frame), count, index) + shard)
            client.transmit()

        return send


@dataclass
class Srt:
    """Live mode, encrypted, with no play-out delay and nothing dropped. It has no congestion control."""

    packet_filter: bytes = b""
    MESSAGE_BYTES = 1400
    PART = struct.Struct("!IHH")  # With no play-out delay, messages come out of order.

    def _socket(self):
        srt = ctypes.CDLL("libsrt.so.1.5")
        srt.srt_startup(), srt.srt_setloglevel(0)
        handle, off, size = srt.srt_create_socket(), struct.pack("i", 0), struct.pack("i", self.MESSAGE_BYTES)
        # SRTO_TSBPDMODE, SRTO_TLPKTDROP, SRTO_PAYLOADSIZE, SRTO_PASSPHRASE and SRTO_PACKETFILTER.
        for option, value in {
            22: off,
            31: off,
            49: size,
            26: b"only a benchmark",
            60: self.packet_filter,
        }.items():
            assert not value or srt.srt_setsockflag(handle, option, value, len(value)) == 0, option
        return srt, handle

    async def serve(self, host, credentials, on_frame):
        (srt, handle), address = self._socket(), udp.pack_address(socket.AF_INET, (host, PORT))
        srt.srt_bind(handle, address, len(address)), srt.srt_listen(handle, 1)

        def read() -> None:
            peer, frames, buffer = (
                srt.srt_accept(handle, None, None),
                defaultdict(dict),
                (ctypes.c_char * 1500)(),
            )
            while (size := srt.srt_recv(peer, buffer, len(buffer))) > 0:
                number, count, index = self.PART.unpack_from(buffer)
                frames[number][index] = buffer[self.PART.size : size]
                if len(frames[number]) == count:
                    on_frame(b"".join(part for _, part in sorted(frames.pop(number).items())))

        threading.Thread(target=read, daemon=True).start()

    async def dial(self, host, credentials):
        (srt, handle), address = self._socket(), udp.pack_address(socket.AF_INET, (host, PORT))
        assert srt.srt_connect(handle, address, len(address)) >= 0

        def send(frame: bytes) -> None:
            (number,), size = NUMBER.unpack_from(frame), self.MESSAGE_BYTES - self.PART.size
            for index in range(count := math.ceil(len(frame) / size)):
                message = self.PART.pack(number, count, index) + frame[index * size : (index + 1) * size]
                srt.srt_send(handle, message, len(message))

        return send


ARMS = {
    "tcp-bbr": Relay(datagrams=False),
    "aioquic": QuicDatagrams("aioquic"),
    "qh3": QuicDatagrams("qh3"),
    "srt": Srt(),
    "srt-fec": Srt(b"fec,cols:10,rows:5,layout:staircase,arq:onreq"),
    "relay": Relay(datagrams=True),
}
