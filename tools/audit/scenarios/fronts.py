"""Clients that never retry, behind a front on a machine of its own. This needs root."""

import asyncio
import contextlib
import os
import signal

from clusters import CITIES, Machines, core_of, eventually
from run import Run
from scenarios.machines import COST, EVERY_LINK
from workload import mixed


async def fronts(run: Run) -> None:
    """The core that the front prefers is killed and paused, and then loses its machine and its city."""
    near, far = run.rng.sample(["melbourne", "brisbane"], 2)
    run.is_metered = True
    joiners = ["perth", "perth", CITIES[0]]
    async with run.cluster(Machines, gateways=[near, far], joiners=joiners, node_flags=COST) as cluster:
        first, preferred, *_ = cluster.machines
        # It is beside the clients, but names another site, so that its core's city can be cut off without them.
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
            run.saw("", f"streams that changed core when {what}", await carried() - before)
            await asyncio.sleep(5)  # For new streams to go to the preferred core again.

        async with run.load(cluster, 30, stock):
            for number in signal.SIGKILL, signal.SIGSTOP:
                (node,) = await cluster.nodes(role="gateway", site=near)
                async with losing(f"the core gets {number.name}", [core_of(node)]):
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
