"""Many nodes' calls, in one to etcd."""

import asyncio
import re
import ssl

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relay.agent.etcd.batches import Batches
from relay.agent.etcd.connection import EtcdConnection
from relay.control.etcd.bodies import EtcdError


def test_those_who_ask_during_a_call_share_the_next_and_not_that_ones_failure():
    async def story() -> None:
        sent, under_way, release = [], asyncio.Event(), asyncio.Event()

        async def send(questions: list[str]) -> dict[str, str]:
            sent.append(questions)
            if len(sent) > 1:
                return {each: each.upper() for each in questions}
            under_way.set()
            await release.wait()
            raise EtcdError("no leader")

        batches = Batches(send)
        first = asyncio.create_task(batches.ask("a"))
        await under_way.wait()
        impatient, *later = (asyncio.create_task(batches.ask(each)) for each in "aaab")
        await asyncio.sleep(0)
        impatient.cancel()
        release.set()

        assert await asyncio.gather(*later) == ["A", "A", "B"]
        assert isinstance(first.exception(), EtcdError) and sent == [["a"], ["a", "b"]]

    asyncio.run(story())


def test_every_lease_is_renewed_though_etcd_reads_only_a_part_of_each_request():
    async def renew_two(request: web.BaseRequest) -> web.Response:
        leases = re.findall(r"\d+", await request.text())[:2]
        return web.Response(text="".join(f'{{"result":{{"ID":"{each}","TTL":"5"}}}}\n' for each in leases))

    async def renew() -> dict[int, bytes]:
        async with RawTestServer(renew_two) as leader:
            connection = EtcdConnection([str(leader.make_url("/"))], ssl.create_default_context())
            replies = await connection.renew([1, 2, 3, 4, 5])
            await connection.close()
            return replies

    assert all(b'"ID":"%d"' % lease in asyncio.run(renew())[lease] for lease in (1, 3, 5))
