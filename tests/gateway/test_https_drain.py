"""With HTTPS too, a gateway stops in good order."""

import re
import socket
import ssl
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import httpx
import psutil
import pytest

from relay.transport.tls import trusting
from tests.gateway.readings import TIMEOUT_S, Reading, reference
from tools.certificates import issue
from tools.machines import Machines

pytestmark = pytest.mark.long


@pytest.fixture
def secure(tmp_path: Path) -> Iterator[tuple[httpx.Client, ssl.SSLContext]]:
    site = issue(tmp_path / "tls", "site")
    https = [f"--ssl-certfile={site.certificate}", f"--ssl-keyfile={site.key}"]
    with closing(Machines(tmp_path)) as machines:
        machine = machines.serve("toy", "--host=0.0.0.0", *https)
        machines.wait_until(lambda: machine.has_said("Serving at https://"))
        key = re.findall(r"relay-[0-9a-f]{32}", machine.log.read_text())[0]
        url, trust = machine.url.replace("http:", "https:"), trusting(site.authority.read_bytes())
        with httpx.Client(base_url=url, headers={"x-api-key": key}, verify=trust, timeout=TIMEOUT_S) as http:
            yield http, trust


def gateway_of(http: httpx.Client) -> psutil.Process:
    for each in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess):  # Such as a zombie that an earlier test left.
            ports = {connection.laddr.port for connection in each.net_connections()}
            if "front" in each.cmdline() and http.base_url.port in ports:
                return each
    raise AssertionError("no gateway listens there")


def test_a_drain_finishes_its_stream_beside_a_connection_that_is_half_closed(secure):
    http, trust = secure
    address = http.base_url.host, http.base_url.port
    with trust.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as deaf:
        deaf.sendall(b"GET /health HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n")
        assert deaf.recv(12).startswith(b"HTTP/1.1")
        reading, gateway = Reading(http, max_tokens=200, speculation="off").until(1), gateway_of(http)

        gateway.terminate()

        assert reading.until().tokens == reference(200) and reading.done
        gateway.wait(TIMEOUT_S)
