"""The set-ups in deploy/, with the real nginx and HAProxy where those are installed."""

import json
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import httpx
import pytest

from experiments.fronts.proxies import command_for
from relay.system.processes import LOOPBACK, Ports, ProcessGroup, wait_until
from relay.testbed.cluster.probes import is_healthy
from tests.gateway.readings import Reading, connect, metric, reference, request
from tests.processes import have_ended
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("proxies")]

Proxied = tuple[Machines, Machine, httpx.Client]


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[tuple[Machines, Machine]]:
    with closing(Machines(tmp_path_factory.mktemp("proxies"))) as machines:
        yield machines, machines.serve("toy", "--speculation=off", "--layer-step-ms=2")


@pytest.fixture(params=["nginx.conf", "haproxy.cfg"])
def proxied(request, tmp_path) -> Iterator[Proxied]:
    if not shutil.which(program := request.param.partition(".")[0]):
        pytest.skip(f"{program} is not installed")
    machines, gateway = request.getfixturevalue("running")
    with closing(Ports()) as ports, closing(ProcessGroup()) as proxy:
        url = f"http://{LOOPBACK}:{(port := ports.reserve())}"
        proxy.spawn(command_for(request.param, tmp_path, port, [gateway.url] * 2), tmp_path / "proxy.log")
        machines.wait_until(lambda: is_healthy(url))
        with connect(url) as http:
            yield machines, gateway, http


def test_a_stream_arrives_whole(proxied):
    assert Reading(proxied[2], max_tokens=20).until().tokens == reference(20)


def test_a_hang_up_ends_a_request_that_is_not_streamed(proxied):
    machines, _, http = proxied
    finished = metric(http, "vllm:request_success_total")
    with closing(HTTPConnection(LOOPBACK, http.base_url.port)) as client:
        body = json.dumps(request(max_tokens=4000))
        client.request("POST", "/v1/completions", body, {"content-type": "application/json"})
        machines.wait_until(lambda: metric(http, "vllm:num_requests_running"))

    machines.wait_until(lambda: not metric(http, "vllm:num_requests_running"))

    assert metric(http, "vllm:request_success_total") == finished


def test_an_error_with_a_prefix_reaches_its_client(proxied):
    machines, gateway, http = proxied
    with ThreadPoolExecutor(1) as client:
        generated = metric(http, "relay:committed_tokens_total")
        asked = client.submit(http.post, "/v1/completions", json=request(max_tokens=4000))
        machines.wait_until(lambda: metric(http, "relay:committed_tokens_total") > generated + 20)
        (front := gateway.child("front")).send_signal(signal.SIGINT)

    assert have_ended([front])  # The next test shares the cluster, and must find a front that stays.
    assert asked.result().status_code == 503
    error = asked.result().json()["error"]
    assert error["code"] == "shutdown" and error["committed"]["token_ids"]


def test_relays_own_answers_get_through_while_no_front_is_healthy(proxied):
    machines, gateway, http = proxied
    (worker := gateway.child("worker")).suspend()
    try:
        machines.wait_until(lambda: not gateway.is_serving())
        time.sleep(5)  # HAProxy gives a front up after three checks, a second apart.
        refusal, status = http.post("/v1/completions", json=request()), http.get("/status")
    finally:
        worker.kill()

    assert (refusal.status_code, status.status_code) == (503, 200) and "retry-after" in refusal.headers


@contextmanager
def proxy_before(
    config: str, hung: socket.socket, folder: Path, other: type[BaseHTTPRequestHandler] | None = None
) -> Iterator[str]:
    """Unless it is given, its other front answers only with a 503."""
    if not shutil.which(program := config.partition(".")[0]):
        pytest.skip(f"{program} is not installed")
    with (
        ThreadingHTTPServer((LOOPBACK, 0), other or Unhealthy) as unhealthy,
        closing(Ports()) as ports,
        closing(ProcessGroup()) as proxy,
    ):
        Thread(target=unhealthy.serve_forever, daemon=True).start()
        fronts = [f"http://{LOOPBACK}:{each.getsockname()[1]}" for each in (unhealthy.socket, hung)]
        proxy.spawn(command_for(config, folder, port := ports.reserve(), fronts), folder / "proxy.log")
        try:
            yield f"http://{LOOPBACK}:{port}"
        finally:
            unhealthy.shutdown()


def all_are_answered(url: str, timeout_s: float = 5) -> bool:
    with suppress(httpx.TransportError):
        replies = (httpx.get(url, timeout=timeout_s, trust_env=False) for _ in range(4))
        return all("retry-after" in each.headers for each in replies)
    return False


def test_but_haproxy_does_not_then_turn_to_a_front_that_hangs(tmp_path):
    with socket.create_server((LOOPBACK, 0)) as hung, proxy_before("haproxy.cfg", hung, tmp_path) as url:
        assert wait_until(lambda: all_are_answered(url), 120)


def test_nor_does_nginx(tmp_path):
    with socket.create_server((LOOPBACK, 0)) as hung, proxy_before("nginx.conf", hung, tmp_path) as url:
        assert wait_until(lambda: all_are_answered(url), 15)


@pytest.mark.parametrize("path", ["/v1/completions", "/admin/keys"])
def test_a_front_that_wakes_behind_nginx_finds_no_request_to_run(tmp_path, path):
    with socket.create_server((LOOPBACK, 0)) as hung, proxy_before("nginx.conf", hung, tmp_path) as url:
        assert wait_until(lambda: all_are_answered(url + path, 60), 120)
        post = partial(httpx.post, timeout=60, trust_env=False)
        with ThreadPoolExecutor(4) as clients:
            assert all("retry-after" in each.headers for each in clients.map(post, [url + path] * 12))

        assert set(methods_waiting_at(hung)) <= {b"CONNECT"}


def methods_waiting_at(listener: socket.socket) -> Iterator[bytes]:
    listener.setblocking(False)
    with suppress(BlockingIOError):
        while True:
            with listener.accept()[0] as connection:
                yield from connection.recv(100).split()[:1]


def test_nginx_passes_over_a_dead_machine_for_a_command_too(tmp_path):
    with (
        socket.create_server((LOOPBACK, 0), backlog=0) as dead,
        socket.create_connection(dead.getsockname()),  # Its queue is now full, so the kernel answers nobody.
        proxy_before("nginx.conf", dead, tmp_path) as url,
    ):
        assert wait_until(lambda: all_are_answered(f"{url}/admin/keys", 50), 120)  # nginx's own limit is 60.


@pytest.fixture
def answers_beside(tmp_path) -> Callable[..., set[int]]:
    """The statuses of 40 requests to a proxy before this front and one that serves."""

    def ask(config: str, front: type[BaseHTTPRequestHandler]) -> set[int]:
        with (
            ThreadingHTTPServer((LOOPBACK, 0), front) as server,
            proxy_before(config, server.socket, tmp_path, Serving) as url,
        ):
            Thread(target=server.serve_forever, daemon=True).start()
            try:
                assert wait_until(lambda: is_healthy(url), 120)
                post = partial(httpx.post, f"{url}/v1/completions", timeout=60, trust_env=False)
                return {post().status_code for _ in range(40)}
            finally:
                server.shutdown()

    return ask


def test_nginx_passes_on_a_request_that_was_refused(answers_beside):
    assert answers_beside("nginx.conf", Refusing) == {200}


def test_nginx_repeats_no_request_that_a_front_has_dropped(answers_beside):
    assert answers_beside("nginx.conf", DroppingPosts) == {200, 502}


def test_a_front_tells_a_proxy_that_will_retry_of_a_refusal_and_a_probe_that_it_stops(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        gateway = machines.serve("toy", "--speculation=off", "--layer-step-ms=50", "--shutdown-delay-s=0")
        machines.wait_until(gateway.is_serving)
        with connect(gateway.url) as http:
            machines.wait_until(lambda: http.request("CONNECT", "/").status_code == 400)
            reading = Reading(http, max_tokens=4000)
            gateway.child("front").terminate()
            machines.wait_until(lambda: http.request("CONNECT", "/").status_code == 503)

            post = partial(http.post, "/v1/completions", json=request())
            assert post().status_code == 503
            assert post(headers={"X-Relay-Will-Retry": "1"}).status_code == 421
            reading.response.close()


def test_haproxy_passes_over_a_front_that_does_not_answer_its_probe(tmp_path):
    with (
        ThreadingHTTPServer((LOOPBACK, 0), Unprobed) as server,
        proxy_before("haproxy.cfg", server.socket, tmp_path, Serving) as url,
    ):
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert wait_until(lambda: is_healthy(url), 120)
            assert wait_until(lambda: all(command("POST", url).is_success for _ in range(8)), 120)
        finally:
            server.shutdown()


@pytest.mark.parametrize("method", ["DELETE", "PUT", "POST"])
def test_nginx_gives_no_other_front_a_command_that_one_has_dropped(tmp_path, method):
    with (
        ThreadingHTTPServer((LOOPBACK, 0), Dropping) as dropping,
        proxy_before("nginx.conf", dropping.socket, tmp_path) as url,
    ):
        Thread(target=dropping.serve_forever, daemon=True).start()
        try:
            assert wait_until(lambda: all_are_answered(f"{url}/admin/keys"), 120)  # A question goes on.
            assert wait_until(lambda: command(method, url).status_code == 502, 60)
        finally:
            dropping.shutdown()


def test_nginx_gives_another_front_a_command_that_the_first_never_got(tmp_path):
    with socket.socket() as closed:
        closed.bind((LOOPBACK, 0))
        with proxy_before("nginx.conf", closed, tmp_path) as url:
            assert wait_until(lambda: all_are_answered(f"{url}/admin/keys"), 120)

            assert [command("DELETE", url).status_code for _ in range(30)] == [503] * 30


def command(method: str, url: str) -> httpx.Response:
    return httpx.request(method, f"{url}/admin/keys/1", timeout=60, trust_env=False)


class Dropping(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.close_connection = True

    do_DELETE = do_PUT = do_POST = do_GET


class Serving(BaseHTTPRequestHandler):
    def answer(self, status: int) -> None:
        self.send_response(status)
        self.end_headers()

    def do_CONNECT(self) -> None:
        self.answer(400)

    def do_GET(self) -> None:
        self.answer(200)

    do_POST = do_GET


class Refusing(Serving):
    def do_POST(self) -> None:
        self.answer(421 if self.headers["X-Relay-Will-Retry"] == "1" else 503)


class DroppingPosts(Serving):
    do_POST = Dropping.do_GET


class Unprobed(Refusing):
    def do_CONNECT(self) -> None:
        self.rfile.read()  # Until the proxy gives up.


class Unhealthy(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(503)
        self.send_header("Retry-After", "1")
        self.end_headers()

    do_DELETE = do_PUT = do_POST = do_GET
