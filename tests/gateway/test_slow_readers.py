"""A reply counts as sent only once it has left its front, with TLS or without."""

import json
import signal
import socket
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass

import httpx
import pytest

from relay.accounts.open_requests import AWAITED_S
from relay.options import ApiOptions
from relay.system.processes import wait_until
from relay.transport.tls import trusting
from tests.gateway.readings import TIMEOUT_S, Reading, metric, request
from tools.certificates import issue
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines

pytestmark = pytest.mark.long

SCORED = {"logprobs": 20, "temperature": 0}  # A token then takes about 600 bytes.


@pytest.fixture(autouse=True)
def narrow_connections(monkeypatch) -> None:
    """Ethernet's packets and a small window, with which the kernel keeps a small buffer for the front too."""

    def connect_narrowly(address: tuple[str, int], timeout: float | None = None, **_) -> socket.socket:
        with socket.socket() as client:  # httpx sets its own options too late, once it has connected.
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**13)
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
            client.settimeout(timeout)
            client.connect(address)
            return client.dup()

    monkeypatch.setattr(socket, "create_connection", connect_narrowly)


@dataclass
class Served:
    machines: Machines
    gateway: Machine
    http: httpx.Client

    def wait_until_generated(self, choices: int) -> None:
        self.machines.wait_until(lambda: metric(self.http, "vllm:request_success_total") == choices)

    def end_front(self, number: signal.Signals) -> None:
        (front := self.gateway.child("front")).send_signal(number)
        self.machines.wait_until(lambda: not front.is_running())

    def billed_tokens(self) -> int:
        told = self.gateway.operate("usage", "--json")
        assert told.returncode == 0, told
        return sum(row["output_tokens"] for row in json.loads(told.stdout))


@pytest.fixture(params=["http", "https"])
def served(request, tmp_path) -> Iterator[Served]:
    site = issue(tmp_path / "tls", "site")
    https = [f"--ssl-certfile={site.certificate}", f"--ssl-keyfile={site.key}"] * (request.param == "https")
    with closing(Machines(tmp_path)) as machines:
        gateway = machines.serve("toy", "--front-processes=1", *https)
        machines.wait_until(lambda: gateway.has_said("Serving at"))
        url, trust = gateway.url.replace("http", request.param), trusting(site.authority.read_bytes())
        with httpx.Client(base_url=url, verify=trust, timeout=10 * TIMEOUT_S) as http:
            yield Served(machines, gateway, http)


def test_a_whole_reply_that_is_unread_when_its_front_must_exit_still_has_an_ending(served):
    body = request(n=64, max_tokens=500, **SCORED)  # Far more than a kernel would hold.
    with served.http.stream("POST", "/v1/completions", json=body) as reply:
        served.end_front(signal.SIGINT)

        assert json.loads(reply.read())["usage"]["completion_tokens"] == 64 * 500
    served.machines.wait_until(lambda: served.billed_tokens() == 64 * 500, TIMEOUT_S)


def test_a_lagging_stream_ends_with_what_it_was_sent_and_is_billed_for_that(served):
    reading = Reading(served.http, max_tokens=3000, **SCORED)
    served.wait_until_generated(1)

    served.end_front(signal.SIGINT)

    assert reading.until().error["code"] == "shutdown"
    assert reading.error["committed"]["token_ids"] == reading.tokens
    assert len(reading.tokens) < 3000
    served.machines.wait_until(lambda: served.billed_tokens() == len(reading.tokens), TIMEOUT_S)


def test_a_slow_readers_bill_follows_it_and_is_never_ahead_if_its_front_is_killed(served):
    reading = Reading(served.http, max_tokens=3000, **SCORED)
    served.wait_until_generated(1)
    reading.until(1500)
    served.machines.wait_until(lambda: served.billed_tokens() >= 1500)

    served.end_front(signal.SIGKILL)

    with suppress(httpx.TransportError):
        reading.until()
    assert served.billed_tokens() <= len(reading.tokens) < 3000


def test_a_whole_reply_that_a_killed_front_cuts_is_not_billed(served):
    with served.http.stream("POST", "/v1/completions", json=request(max_tokens=3000, **SCORED)) as reply:
        served.end_front(signal.SIGKILL)

        with pytest.raises(httpx.TransportError):
            reply.read()
    assert served.billed_tokens() == 0


def test_a_drain_waits_until_a_slow_reader_has_what_the_kernel_took(served):
    """A container's network ends with its last process, and takes those bytes with it."""
    front = served.gateway.child("front")
    with served.http.stream("POST", "/v1/completions", json=request(max_tokens=90, **SCORED)) as reply:
        front.terminate()

        assert not wait_until(lambda: not front.is_running(), ApiOptions.shutdown_delay_s + 10)
        assert json.loads(reply.read())["usage"]["completion_tokens"] == 90
    served.machines.wait_until(lambda: not front.is_running())


@pytest.mark.parametrize("stream", [False, True])
def test_a_gateway_that_is_stopped_waits_for_the_bill_of_a_slow_reader_at_another_front(tmp_path, stream):
    with closing(Machines(tmp_path)) as machines:
        gateway = machines.serve("toy")
        front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
        machines.wait_until(front.is_serving)
        body = request(max_tokens=3000, stream=stream, **SCORED)
        with (
            httpx.Client(base_url=front.url, timeout=10 * TIMEOUT_S) as http,
            http.stream("POST", "/v1/completions", json=body) as reply,
        ):
            served = Served(machines, gateway, http)
            served.wait_until_generated(1)
            gateway.process.terminate()
            front.process.terminate()

            assert not wait_until(lambda: gateway.process.poll() is not None, AWAITED_S + 10)
            reply.read()

        assert (front.process.wait(WAIT_TIMEOUT_S), gateway.process.wait(WAIT_TIMEOUT_S)) == (0, 0)
        machines.reboot(gateway)
        machines.wait_until(gateway.is_serving)
        assert served.billed_tokens() == 3000
