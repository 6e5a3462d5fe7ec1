"""Tenants' usage, weights and limits, while nodes fail. `usage` and `lost_gateways` need root."""

import asyncio
import contextlib
import os
import shutil
import signal
import time

from bills import LOST_DISK_S
from clusters import Machines, Up, command, coordinator_of, eventually
from run import Run
from scenarios.faults import drill
from scenarios.machines import COST, EVERY_LINK, power_cut
from workload import mixed, plain


def billed_alone(rng) -> dict:
    """Most have a tenant of their own, so that no error in one's usage hides in another's slack."""
    request = mixed(rng)
    if "hang_up_s" in request or rng.random() < 0.8:
        request["body"]["user"] = f"u{rng.getrandbits(40):x}"
    return request


async def usage(run: Run) -> None:
    """Gateways lose coordinators, links, power and usage logs. Each is asked for the usage after every fault."""
    run.is_metered = True
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "perth", "sydney"], "node_flags": COST}
    async with run.cluster(Machines, **options) as cluster:
        gateways, old = run.rng.sample(cluster.consoles(), 3), run.folder / "old-accounts"

        @contextlib.asynccontextmanager
        async def fault(what: str, victims: list[dict], **more: object):
            async with run.fault(cluster, None, what, victims, **more):
                yield
            await run.read_usage(cluster)

        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 30, billed_alone):
            for number in signal.SIGKILL, signal.SIGSTOP:
                node = coordinator_of(run.rng.choice(await cluster.nodes(role="gateway")))
                async with fault(f"a coordinator gets {number.name}", [node]):
                    os.kill(node["pid"], number)
                    await asyncio.sleep(6)
                    if number == signal.SIGSTOP:
                        os.kill(node["pid"], signal.SIGCONT)
            city = run.rng.choice(["melbourne", "brisbane"])
            async with fault(f"{city} is lost", await cluster.nodes(site=city)):
                cluster.cut((city, None), (None, city))
                await asyncio.sleep(16)
                cluster.cut(EVERY_LINK, loss=0)
            for gateway, what in zip(gateways[:2] * 2, ("copied", "lost", "old")):
                books, more = gateway.folder / "accounts", {} if what == "copied" else {"forgets_s": LOST_DISK_S}
                async with fault(
                    f"a gateway's power cut, with its books {what}", await cluster.nodes_of(gateway), **more
                ):
                    cluster.power_off(gateway)
                    shutil.copytree(books, old) if what == "copied" else shutil.rmtree(books)
                    if what == "old":
                        shutil.copytree(old, books)
                    await asyncio.sleep(3)
                    gateway.start()
            await power_cut(run, cluster, None, "power cut of every machine", *cluster.machines)


async def lost_gateways(run: Run) -> None:
    """Each of three gateways is lost with its disk, and replaced. So in the end all earlier usage is a copy's."""
    run.is_metered = True
    run.write("scenario", usage_promises="P113 P406")
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "perth", "sydney"], "node_flags": COST}
    async with run.cluster(Machines, **options) as cluster:

        async def strict_status() -> int | None:
            return (await command(*cluster.on(cluster.consoles()[0], "usage", "--strict")))[0]

        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 30, billed_alone):
            for gateway in run.rng.sample(cluster.consoles(), 3):
                await asyncio.sleep(LOST_DISK_S + 5)  # So that each has usage which must outlive it.
                victims, city = await cluster.nodes_of(gateway), gateway.folder.name.partition("-")[0]
                async with run.fault(cluster, None, f"{city}'s gateway is lost", victims, forgets_s=LOST_DISK_S):
                    cluster.retire(gateway)
                    shutil.rmtree(gateway.folder)
                    await asyncio.sleep(5)
                    await run.read_usage(cluster)
                    run.saw("P406", "`relay usage --strict` with a gateway down", await strict_status(), 1)
                    other = cluster.consoles()[0]
                    await cluster.admin(other, "remove", victims[0]["name"], "--force")
                    fresh = cluster.add(city, "join", await cluster.admin(other, "token", "--gateway"), "--gateway")
                    cluster.size += 2
                    victims.append({"name": "the new gateway", "url": fresh.url})  # Clients try it before it is up.
                await run.read_usage(cluster)
        run.saw("P406", "`relay usage --strict` for the days of forced removals", await strict_status(), 1)


def sized(tenant: str, output: int, **labels: object):
    def make(rng) -> dict:
        prompt = [rng.randrange(1, 4000) for _ in range(140)]
        return plain(rng, prompt=prompt, max_tokens=output, temperature=1, user=tenant) | labels

    return make


async def weights(run: Run) -> None:
    """Three tenants always wait for a small KV cache, at three gateways. Their weights are then reversed."""
    run.is_metered = True
    async with run.cluster(Up, "--kv-cache-tokens=8192", gateways=3) as up, contextlib.AsyncExitStack() as loads:

        async def weigh(**weights: int) -> dict[str, int]:
            for tenant, weight in weights.items():
                await up.admin(up.machines[0], "tenants", "set", tenant, f"--weight={weight}")
            return weights

        @contextlib.asynccontextmanager
        async def measuring(what: str):
            at = time.time()
            yield
            await asyncio.sleep(at + 45 - time.time())
            run.write("weights", what=what, weights=given, at=at, until=time.time())

        for tenant in (given := await weigh(a=4, b=2, c=1)):
            await loads.enter_async_context(run.load(up, 70, sized(tenant, 48)))
        await asyncio.sleep(10)
        async with measuring("with no fault"):
            pass
        async with measuring("through faults"):
            await drill(run, up, None, "kill", run.rng.randrange(4))
            node = coordinator_of(run.rng.choice(await up.nodes(role="gateway")))
            async with run.fault(up, None, "kill a coordinator", [node]):
                await up.harm("kill", node, 5)
        given = await weigh(a=1, b=2, c=4)
        await run.outlast_open_streams()  # A weight holds only for new requests.
        async with measuring("reversed"):
            pass


async def limits(run: Run) -> None:
    """Two tenants press on their limits at three gateways, while coordinators fail and limits fall mid-stream."""
    run.is_metered = True
    pressing = {"retries": False, "think_s": 0.5, "is_never_cut_by": "P114"}
    async with run.cluster(Up, gateways=3) as up:

        async def limit(streams: int, tokens: int) -> None:
            await up.admin(up.machines[0], "tenants", "set", "capped", f"--max-streams={streams}")
            await up.admin(up.machines[0], "tenants", "set", "metered", f"--tokens-per-minute={tokens}")

        await limit(streams := 7, tokens := 12_000)
        at = time.time()
        async with (
            run.load(up, 20, sized("capped", 150, **pressing)),
            run.load(up, 20, sized("metered", 600, **pressing)),
            run.load(up, 10),
        ):
            await drill(run, up, "stage", "kill", run.rng.randrange(4))
            await asyncio.sleep(at + 70 - time.time())
            span = {"what": "with every gateway up", "at": at, "until": time.time()}
            run.write("limits", tenant="capped", max_streams=streams, **span)
            run.write("limits", tenant="metered", tokens_per_minute=tokens, **span)
            for how, node in zip(("kill", "pause", "cut"), run.rng.sample(await up.nodes(role="gateway"), 3)):
                async with run.fault(
                    up,
                    None,
                    f"the limits fall under open streams, and then: {how} a coordinator",
                    [coordinator_of(node)],
                ):
                    await limit(1, 700)
                    await up.harm(how, coordinator_of(node), 5)
                await limit(streams, tokens)
                await asyncio.sleep(5)
