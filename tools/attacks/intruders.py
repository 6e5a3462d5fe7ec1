"""Attacks that need no API key: a stranger's at a TLS port, and those of a machine that is only a spare."""

import socket
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from relay.system.processes import LOOPBACK
from relay.transport.datagrams.encryption import Cipher
from relay.transport.datagrams.formats import SHARD, SHARD_HEADER, Offer
from relay.transport.frames import header
from relay.transport.tls import Credentials

PAUSE_S, TIMEOUT_S = 0.2, 5.0
HANDSHAKES_AT_ONCE, CHAIN_LENGTH = 100, 390  # OpenSSL takes a chain of up to 100 KB.
SILENT_CONNECTIONS = 12_000
BLOCKS, BLOCKS_PER_S, SHARDS, SHARD_BYTES, SHARDS_A_SEND = 500, 200, 144, 6, 48
_UDP_SEGMENT = 103  # Linux then cuts one send into many packets, so that they arrive together.


class Target(NamedTuple):
    api_port: int
    stage_port: int  # A middle stage's own, and not the emulated link's.
    spare: Credentials | None
    folder: Path


# One round of an attack. It counts what it got done, may raise OSError, and returns soon after the event.
Round = Callable[[Target, threading.Event, Counter[str]], None]


class Intrusion(NamedTuple):
    one_round: Round
    spares: int = 0  # In each city.
    https: bool = False


def intrude(one_round: Round, target: Target, seconds: float) -> Counter[str]:
    done, is_over = Counter[str](), threading.Event()
    threading.Timer(seconds, is_over.set).start()
    while not is_over.is_set():
        with suppress(OSError):
            one_round(target, is_over, done)
        is_over.wait(PAUSE_S)
    return done


def long_chains(target: Target, is_over: threading.Event, done: Counter[str]) -> None:
    """Many handshakes end together, each with a self-made chain that is dear to parse."""
    context = _context_with_a_long_chain(target.folder / "stranger.pem")
    with ExitStack() as stack:
        flights: list[tuple[socket.socket, bytes]] = []
        while len(flights) < HANDSHAKES_AT_ONCE and not is_over.is_set():
            sock = stack.enter_context(socket.create_connection((LOOPBACK, target.stage_port), TIMEOUT_S))
            flights.append((sock, _last_flight(sock, context)))
        for sock, flight in flights:
            with suppress(OSError):
                done["chains"] += 1
                sock.sendall(flight)
        for sock, _ in flights:
            with suppress(OSError):
                sock.recv(1)


def _context_with_a_long_chain(file: Path) -> ssl.SSLContext:
    key, nobody, now = ec.generate_private_key(ec.SECP256R1()), x509.Name([]), datetime.now(UTC)
    signed = x509.CertificateBuilder(nobody, nobody, key.public_key(), 1, now, now).sign(key, hashes.SHA256())
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    file.write_bytes(secret + CHAIN_LENGTH * signed.public_bytes(Encoding.PEM))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(file)
    return context


def _last_flight(sock: socket.socket, context: ssl.SSLContext) -> bytes:
    """Shake hands, but keep back the bytes that would end it."""
    heard, said = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(heard, said)
    while True:
        with suppress(ssl.SSLWantReadError):
            tls.do_handshake()
            return said.read()
        sock.sendall(said.read())
        if not heard.write(sock.recv(2**16)):
            raise ConnectionResetError


def silent_connections(target: Target, is_over: threading.Event, done: Counter[str]) -> None:
    """Each would hold a buffer for a handshake that never begins."""
    with ExitStack() as stack:
        while done["connections"] < SILENT_CONNECTIONS and not is_over.wait(0.01):
            for _ in range(50):
                stack.enter_context(socket.create_connection((LOOPBACK, target.api_port), TIMEOUT_S))
                done["connections"] += 1
        is_over.wait()


def parity_blocks(target: Target, is_over: threading.Event, done: Counter[str]) -> None:
    """Tiny blocks that are nearly all parity, so that each takes the inverse of a large matrix."""
    with _as_the_spare(target) as tls, socket.socket(type=socket.SOCK_DGRAM) as udp:
        offer = Offer.draw()
        tls.sendall(header(offer.encode()) + offer.encode())
        is_over.wait(PAUSE_S)
        cipher, began_s = Cipher(offer.link_id, offer.dialer_secret), time.monotonic()
        for block in range(BLOCKS):
            heads = (SHARD_HEADER.pack(SHARD, block, SHARDS * SHARD_BYTES, SHARDS, at) for at in range(256))
            packets = cipher.encrypt([head + bytes(SHARD_BYTES) for head in heads][-SHARDS:])
            udp.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, len(packets[0]))
            for at in range(0, SHARDS, SHARDS_A_SEND):
                udp.sendto(b"".join(packets[at : at + SHARDS_A_SEND]), (LOOPBACK, target.stage_port))
            done["blocks"] += 1
            if is_over.wait(began_s + block / BLOCKS_PER_S - time.monotonic()):
                return


def _as_the_spare(target: Target) -> ssl.SSLSocket:
    assert target.spare
    sock = socket.create_connection((LOOPBACK, target.stage_port), TIMEOUT_S)
    return target.spare.client_context().wrap_socket(sock)
