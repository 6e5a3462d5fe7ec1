"""Requests and links to a real node's ports."""

import base64
import socket

import httpx
import msgspec
from msgspec.structs import replace

from relay.control import keys, wire
from relay.transport.frames import header
from relay.transport.tcp import split_address
from relay.transport.tls import Credentials
from tests.agent.machines import OUR_VERSION
from tests.gateway.readings import TIMEOUT_S
from tools.machines import Machine


def ask(credentials: Credentials, path: str, body: object) -> httpx.Response:
    url, content = f"{credentials.control_server_urls()[0]}/{path}", msgspec.json.encode(body)
    context = credentials.control_server_context()
    return httpx.post(url, content=content, headers=OUR_VERSION, verify=context, trust_env=False)


def entry(credentials: Credentials, key: bytes) -> tuple[bytes, int]:
    (found,) = ask(credentials, "v3/kv/range", {"key": key}).json()["kvs"]
    return base64.b64decode(found["value"]), int(found.get("lease", 0))


def takes_link(gateway: Machine, callee: Machine, caller: Machine, role: str) -> bool:
    """Whether the callee's worker takes a link from the caller's, in this role."""
    value, _ = entry(gateway.folder.gateway, keys.member_key(callee.name))
    stage = keys.decode(value, keys.Registration).member
    hello = wire.Hello(replace(stage.peer, name=caller.name), role, stage.fingerprint, stage.peer)
    plain = socket.create_connection(split_address(stage.peer.address), TIMEOUT_S)
    with caller.folder.worker.client_context().wrap_socket(plain) as link:
        link.sendall(b"".join(header(frame) + frame for frame in map(wire.encode, (hello, wire.Ping(1.0)))))
        try:
            return bool(link.recv(1))
        except OSError:
            return False
