"""An etcd of the operator's outlives a cluster's settings, may be shared, and may have a member cut off."""

import asyncio
import ssl
from collections.abc import Iterator
from contextlib import aclosing, closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from experiments.own_etcd import Etcd, running_etcd
from relay.agent.etcd.connection import EtcdConnection
from relay.cluster.roster import EtcdChoice
from relay.control import keys
from relay.control.etcd.bodies import EtcdError
from relay.transport.tls import Credentials
from tests.agent.machines import is_in
from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machine, Machines

PASSWORD = "made-up-password"
NO_LEADER = '{"error":{"grpc_code":14,"message":"etcdserver: no leader"}}\n'


@pytest.fixture
def etcd(tmp_path: Path, credentials: Credentials) -> Iterator[Etcd]:
    with running_etcd(tmp_path, credentials) as etcd:
        yield etcd


@pytest.fixture
def outside(etcd: Etcd, credentials: Credentials) -> list[str]:
    return [f"--etcd={','.join(etcd.endpoints)}", f"--etcd-tls-dir={credentials.directory}"]


def stages(machine: Machine) -> int:
    return sum(node.role == "stage" for node in machine.nodes().values())


@pytest.mark.long
def test_two_clusters_can_share_one(tmp_path: Path, etcd: Etcd, outside: list[str]) -> None:
    (tmp_path / "next").mkdir()
    with closing(Machines(tmp_path)) as old, closing(Machines(tmp_path / "next")) as new:
        first = old.serve("toy", *outside)
        old.wait_until(first.is_serving)

        second = new.serve("toy", *outside)

        new.wait_until(lambda: second.nodes() and len(second.nodes()) > 1)
        assert not first.nodes().keys() & second.nodes().keys()
        new.wait_until(second.is_serving)
        for machine in first, second:
            assert is_in(etcd, machine, keys.plan_key(0))
            with connect(machine.url) as http:
                assert Reading(http, max_tokens=20).until().tokens == reference(20)


@pytest.mark.long
def test_its_plans_give_way_to_other_settings(tmp_path: Path, outside: list[str]) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--rings=1", *outside)
        second = machines.join("second", first.token())
        machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)

        first.command.append("--stages=2")
        machines.reboot(first)

        machines.wait_until(lambda: first.is_serving() and second.name in first.nodes())
        assert stages(first) == 2


@pytest.mark.long
def test_credentials_that_are_no_longer_given_are_not_used(tmp_path: Path, outside: list[str]) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", *outside)
        machines.wait_until(first.is_serving)
        stamp = first.folder.roster.etcd_choice.stamp

        first.command.pop()
        machines.reboot(first)

        machines.wait_until(lambda: first.folder.roster.etcd_choice.stamp > stamp)
        assert not first.folder.roster.etcd_choice.credentials


@pytest.mark.parametrize("urls", ["http://root:{}@127.0.0.1:1", "http://127.0.0.1:1,root:{},x/y@127.0.0.1:2"])
def test_a_login_in_a_url_is_refused_and_is_neither_printed_nor_stored(tmp_path: Path, urls: str) -> None:
    with closing(Machines(tmp_path)) as machines:
        assert "cannot log in" in machines.serve("toy", f"--etcd={urls.format(PASSWORD)}").refusal()

    assert not [
        each for each in tmp_path.rglob("*") if each.is_file() and PASSWORD.encode() in each.read_bytes()
    ]


@pytest.mark.long
def test_an_etcd_that_wants_a_login_is_called_that_and_a_stored_password_is_not_printed(
    tmp_path: Path,
) -> None:
    class WantsLogin(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(400)
            self.end_headers()
            self.wfile.write(b'{"error":"etcdserver: user name is empty"}')

    with ThreadingHTTPServer(("127.0.0.1", 0), WantsLogin) as etcd, closing(Machines(tmp_path)) as machines:
        Thread(target=etcd.serve_forever, daemon=True).start()
        first = machines.serve("toy", "--no-worker")
        second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
        machines.wait_until(lambda: len(second.nodes()) == 2)
        second.power_off()
        roster, url = second.folder.roster, f"http://root:{PASSWORD}@127.0.0.1:{etcd.server_port}"
        second.folder.save_roster(
            replace(roster, etcd_choice=EtcdChoice(roster.etcd_choice.stamp + 1, (url,)))
        )

        machines.reboot(second)

        machines.wait_until(lambda: second.has_said("user name is empty"))
        etcd.shutdown()
    logs = [each for each in tmp_path.rglob("*.log") if PASSWORD in each.read_text()]
    assert second.has_said("cannot log in") and second.log.suffix == ".log" and not logs


@pytest.mark.parametrize(("path", "status"), [("kv/range", 503), ("lease/keepalive", 200), ("watch", 200)])
def test_a_member_with_no_leader_is_left(path: str, status: int) -> None:
    async def refuse(_: web.BaseRequest) -> web.Response:
        return web.Response(status=status, text=NO_LEADER)

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(text="{}")

    async def ask_twice() -> bytes:
        async with RawTestServer(refuse) as cut_off, RawTestServer(answer) as sound:
            urls = [str(each.make_url("/")) for each in (cut_off, sound)]
            connection = EtcdConnection(urls, ssl.create_default_context())
            with pytest.raises(EtcdError, match="no leader"):
                async with aclosing(connection.watch(b"{}")) as events:
                    await (anext(events) if path == "watch" else connection.call(path, b"{}"))
            reply = await connection.call("kv/range", b"{}")
            await connection.close()
            return reply

    assert asyncio.run(ask_twice()) == b"{}"


@pytest.mark.long
def test_watches_end_when_their_member_is_left() -> None:
    async def fall_silent(request: web.BaseRequest) -> web.StreamResponse:
        if request.path == "/v3/watch":
            await (response := web.StreamResponse()).prepare(request)
            await response.write(b"{}\n")
        await asyncio.Event().wait()
        raise AssertionError

    async def watch_and_call() -> None:
        async with asyncio.timeout(120), RawTestServer(fall_silent) as member:
            connection = EtcdConnection(
                [str(member.make_url("/")), "http://next"], ssl.create_default_context()
            )
            async with aclosing(connection.watch(b"{}")) as events:
                assert await anext(events) == b"{}\n"
                with pytest.raises(EtcdError):
                    await connection.call("kv/range", b"{}")
                with pytest.raises(EtcdError):
                    await anext(events)
            await connection.close()

    asyncio.run(watch_and_call())
