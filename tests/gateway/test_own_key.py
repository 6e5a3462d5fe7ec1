"""`relay status` needs no key on a gateway's machine: it has its own, which only Relay is sent."""

import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from relay.cli.status import fetch_status
from relay.coordinator.keys.api_keys import ApiKeys
from relay.errors import UserError
from relay.gateway.own_key import CHALLENGE_HEADER, PROOF_HEADER, own_key, proof_of
from relay.options import ApiOptions
from relay.system.processes import LOOPBACK


@pytest.mark.parametrize(
    ("address", "challenge", "is_trusted"),
    [(None, None, False), ("::1", None, False), (LOOPBACK, "earlier", False), (LOOPBACK, None, True)],
    ids=["a stranger", "one that asks the gateway", "one that has kept an answer", "the gateway"],
)
def test_a_stranger_on_the_port_is_given_no_key_that_a_gateway_would_take(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    address: str | None,
    challenge: str | None,
    is_trusted: bool,
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    given = list[str]()

    class Listener(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            given.append(self.headers.get("Authorization", "").removeprefix("Bearer "))
            self.send_response(401)
            if address:
                asked = challenge or self.headers.get(CHALLENGE_HEADER, "")
                self.send_header(PROOF_HEADER, proof_of(own_key(server.server_port), asked, address))
            self.end_headers()

    with HTTPServer((LOOPBACK, 0), Listener) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        with suppress(UserError):
            fetch_status(f"http://{LOOPBACK}:{server.server_port}", None)
        server.shutdown()

    assert given and bool(ApiKeys(ApiOptions(), server.server_port).holder(given)) == is_trusted
