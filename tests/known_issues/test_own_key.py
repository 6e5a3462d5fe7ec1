"""`relay status` needs no key on a gateway's machine, since it has one of its own."""

import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from relay.cli.status import fetch_status
from relay.errors import UserError
from relay.gateway.keys import ApiKeys
from relay.options import ApiOptions
from relay.processes import LOOPBACK
from tests.known_issues.marks import known_issue


@known_issue("S460")
def test_a_stranger_on_the_port_is_given_no_key_that_a_gateway_would_take(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    given = list[str]()

    class Stranger(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            given.append(self.headers.get("Authorization", "").removeprefix("Bearer "))
            self.send_error(401)

    with HTTPServer((LOOPBACK, 0), Stranger) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with suppress(UserError):
            fetch_status(f"http://{LOOPBACK}:{server.server_port}", None)
        server.shutdown()

    assert ApiKeys(ApiOptions(), server.server_port).holder(given) is None
