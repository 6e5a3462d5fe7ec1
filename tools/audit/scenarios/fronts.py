"""Fronts lose their coordinators, or are harmed themselves. All but `long_queue` need root."""

import asyncio
import contextlib
import os
import signal
import time

from clusters import CITIES, Machines, Up, coordinator_of, eventually
from replies import readings
from run import Run
from scenarios.machines import COST, EVERY_LINK
from scenarios.tenants import billed_alone
from workload import mixed, plain


async def fronts(run: Run) -> None:
    """The coordinator that the front prefers is killed and paused, and then loses its machine and its city."""
    near, far = run.rng.sample(["melbourne", "brisbane"], 2)
    run.is_metered = True
    joiners = ["perth", "perth", CITIES[0]]
    async with run.cluster(Machines, gateways=[near, far], joiners=joiners, node_flags=COST) as cluster:
        first, preferred, *_ = cluster.machines
        # It is beside the clients, but names another site, so that its coordinator's city can be cut off without them.
        front = cluster.add("sydney", "join", await cluster.admin(first, "token", "--front"), "--front", site=near)
        await cluster.started()
        await eventually(cluster.is_home, 30)

        def stock(rng) -> dict:
            return mixed(rng) | {"is_stock": True, "retries": False, "gateway": cluster.urls.index(front.url)}

        async def carried() -> float:
            return await cluster.metric("relay:carried_streams_total", url=front.url)

        @contextlib.asynccontextmanager
        async def losing(what: str, victims: list[dict]):
            before = await carried()
            async with run.fault(cluster, None, what, victims):
                yield
            run.saw("", f"streams that changed coordinator when {what}", await carried() - before)
            await asyncio.sleep(5)  # For new streams to go to the preferred coordinator again.

        async with run.load(cluster, 30, stock):
            for number in signal.SIGKILL, signal.SIGSTOP:
                (node,) = await cluster.nodes(role="gateway", site=near)
                async with losing(f"the coordinator gets {number.name}", [coordinator_of(node)]):
                    os.kill(node["pid"], number)
                    await asyncio.sleep(6)
                    if number == signal.SIGSTOP:
                        os.kill(node["pid"], signal.SIGCONT)
            async with losing("its machine loses power", await cluster.nodes_of(preferred)):
                cluster.power_off(preferred)
                await asyncio.sleep(8)
                preferred.start()
            await eventually(cluster.is_home, 60)
            async with losing("its city is lost", await cluster.nodes(site=near)):
                cluster.cut((near, None), (None, near))
                await asyncio.sleep(18)
                cluster.cut(EVERY_LINK, loss=0)


async def lone_front(run: Run) -> None:
    """A front outlives the only gateway by 40 s, with usage to report. Then it is itself paused, and loses power."""
    run.is_metered = True
    async with run.cluster(Machines, "--sites=sydney", joiners=[], node_flags=COST) as cluster:
        (gateway,) = cluster.machines
        # It is far away, so that many reports are in flight at any time.
        front = cluster.add("perth", "join", await cluster.admin(gateway, "token", "--front"), "--front")
        await cluster.started()
        at_the_front, itself = {"gateway": cluster.urls.index(front.url)}, [{"name": "front", "url": front.url}]

        def short(rng) -> dict:
            """So that some have just had their last token, whenever the power goes."""
            fields = {"prompt": "a", "max_tokens": rng.randrange(1, 4), "user": f"u{rng.getrandbits(40):x}"}
            return plain(rng, **fields, **rng.choice([{}, {"stream": False, "stream_options": None}])) | at_the_front

        async with (
            run.load(cluster, 40, short),
            run.fault(cluster, None, "the only gateway is off for 40 s", await cluster.nodes(), may_stall=True),
        ):
            cluster.power_off(gateway)
            await asyncio.sleep(40)
            gateway.start()
        async with run.load(cluster, 10, lambda rng: billed_alone(rng) | at_the_front):
            async with run.fault(cluster, None, "the front is paused", itself):
                for number, seconds in (signal.SIGSTOP, 6), (signal.SIGCONT, 0):
                    for process in front.processes():
                        process.send_signal(number)
                    await asyncio.sleep(seconds)
            async with run.fault(cluster, None, "the front loses power", itself):
                cluster.power_off(front)
                front.start()


async def long_queue(run: Run) -> None:
    """One tenant's batch waits at three gateways.

    A coordinator stops once new requests of that tenant would be refused.
    """
    run.write("scenario", max_queue_s=(max_queue_s := 100), stall_s=(stall_s := 10))
    run.is_metered = True
    flags = f"--max-queue-s={max_queue_s}", f"--stall-s={stall_s}", "--profile=lan,layer_row_us=2000"
    async with run.cluster(Up, *flags, gateways=3, spares=0) as up:
        prompts = ([run.rng.randrange(1, 4000) for _ in range(220)] for _ in range(66))  # A second's work each.
        batch = asyncio.gather(
            *(
                run.ask(up, plain(run.rng, prompt=x, max_tokens=1, user="a"), retries=False, is_stock=True)
                for x in prompts
            )
        )
        await asyncio.sleep(max_queue_s / 4 + 3)
        node, at = run.rng.choice(await up.nodes(role="gateway")), time.time()
        async with run.fault(up, None, "a coordinator is paused under a long queue", [coordinator_of(node)]):
            await up.harm("pause", coordinator_of(node), 2 * stall_s)
        its = (each for request in await batch for each in readings(request) if each.attempt["url"] == node["url"])
        run.saw(
            "", "streams that waited at that coordinator", sum(each.attempt["ended"] > at + stall_s for each in its)
        )
