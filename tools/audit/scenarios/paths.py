"""A ring serves while any path and enough memory are left. These need root, and `dial_out` needs nftables."""

import asyncio
import contextlib
import os
import shutil
import signal

from clusters import CITIES, HEAL_S, Machines, eventually
from run import PATIENCE_S, SPEED_S, Run, Skipped
from scenarios.faults import steady
from scenarios.machines import COST, DISTANT, EVERY_LINK, power_cut
from workload import mixed

SPLIT_S, LEAST_SPEED = 20, 0.6  # P401, P402
SHUT_IN = "melbourne", "perth"  # They are neighbours in the ring.


def never_cut(promise: str, make, **labels: object):
    return lambda rng: make(rng) | {"is_never_cut_by": promise} | labels


@contextlib.asynccontextmanager
async def busy_ring(run: Run, promise: str, **labels: object):
    """Four machines and no spare, under 300 streams. Most are like `steady`, and the rest of every kind."""
    run.write("scenario", also=[promise])
    async with run.cluster(Machines, joiners=DISTANT, node_flags=COST) as cluster:
        async with (
            run.load(cluster, 285, never_cut(promise, steady, **labels)),
            run.load(cluster, 15, never_cut(promise, mixed, **labels)),
        ):
            await asyncio.sleep(5 + SPEED_S)
            yield cluster


async def shrinks(run: Run) -> None:
    """A machine loses power, a city is cut off, a worker pauses, and one is drained. The ring grows back each time."""
    # A long stream meets up to four splits, and each may cost it the whole bound.
    async with busy_ring(run, "P401", patience_s=PATIENCE_S + 4 * SPLIT_S) as cluster:

        @contextlib.asynccontextmanager
        async def without(stage: int, how: str):
            node = await cluster.stage(stage)
            async with run.fault(cluster, "no spare", what := f"stage {stage} {how}", [node]):
                yield node, what
                await eventually(cluster.is_whole, HEAL_S)
                await asyncio.sleep(3)  # Growing back stalls streams too. That must have begun, to be waited out.
            run.saw("P401", f"every stage is home again, after {what}", await cluster.is_home())

        async def serves_on_three(what: str) -> None:
            await run.hold("P401", what, SPLIT_S + SPEED_S, LEAST_SPEED)
            run.saw("P401", f"the stages while {what}", len(await cluster.nodes(role="stage")), 3)

        first, second, third = run.rng.sample(range(1, 4), 3)
        async with without(first, "has no power") as (node, what):
            cluster.power_off(machine := cluster.machine_of(node))
            await serves_on_three(what)
            machine.start()
        await asyncio.sleep(SPEED_S)
        async with without(second, "is cut off with its city") as (node, what):
            cluster.cut((node["site"], None), (None, node["site"]))
            await serves_on_three(what)
            cluster.cut(EVERY_LINK, loss=0)
        async with without(third, "is drained") as (node, what):
            await cluster.admin(cluster.machines[0], "drain", node["name"])
            run.saw("P401", f"the stages once {what}", len(await cluster.nodes(role="stage")), 3)
            await asyncio.sleep(SPLIT_S)
            cluster.power_off(machine := cluster.machine_of(node))
            machine.start()
        async with without(0, "is paused for 3 s") as (node, _):
            for number, seconds in (signal.SIGSTOP, 3), (signal.SIGCONT, 5):
                os.kill(node["pid"], number)
                await asyncio.sleep(seconds)


async def forwarded(run: Run) -> None:
    """One hop is cut both ways, another one way, and a third flaps."""
    async with busy_ring(run, "P402") as cluster:

        async def flap(*links: tuple[str, str]) -> None:
            for loss in (100, 0) * 2 + (100,):
                cluster.cut(*links, loss=loss)
                await asyncio.sleep(5)

        for how, hop in zip(("is cut both ways", "is cut one way", "flaps"), run.rng.sample(range(4), 3)):
            link = CITIES[hop], CITIES[(hop + 1) % 4]
            links = [link] if how == "is cut one way" else [link, link[::-1]]
            async with run.fault(cluster, "link", what := f"{'-'.join(link)} {how}", []):
                cluster.cut(*links)
                await asyncio.gather(run.hold("P402", what, 25, LEAST_SPEED), *[flap(*links)] if how == "flaps" else [])
                if how != "flaps":
                    run.saw("P402", f"/status names the pair, while {what}", await cluster.has_noticed(*link))
                cluster.cut(EVERY_LINK, loss=0)
                await asyncio.sleep(12 + SPEED_S)  # The link goes back after 10 s.


class BehindNat(Machines):
    """No worker is told its address, and those of two cities cannot be dialled."""

    def addressing(self, city: str, url: str | None) -> list[str]:
        if not self.machines:
            for each in SHUT_IN:
                self.wan.shut_in(each)
        return super().addressing(city, url) if url else []


async def dial_out(run: Run) -> None:
    """Two neighbours can only dial out. One loses power, so does a node that forwards, and addresses change."""
    if not shutil.which("nft"):
        raise Skipped("nftables is not installed")
    run.write("scenario", also=["P403"])
    async with run.cluster(BehindNat, joiners=[*DISTANT, "perth", "sydney", "brisbane"], node_flags=COST) as cluster:
        run.saw("P403", "every stage begins at home", await eventually(cluster.is_home, 60))
        async with run.load(cluster, 40, never_cut("P403", mixed)):
            notices = [each for each in (await cluster.status())["notices"] if all(city in each for city in SHUT_IN)]
            forwarders = [x for x in await cluster.nodes(url=None) if f"goes through {x['name']} " in str(notices)]
            run.saw("", "a worker forwards between those two", bool(forwarders))
            # Sydney's first machine is the only gateway too, so only its worker is harmed.
            async with run.fault(cluster, "stage", "their forwarder is killed", forwarders[:1], may_lack_partner=True):
                for node in forwarders[:1]:
                    os.kill(node["pid"], signal.SIGKILL)
                await asyncio.sleep(6)
            await eventually(cluster.is_home, 75)
            for stage, spare in (2, "a spare that only dials out"), (1, "no spare in its city"):
                machine = cluster.machine_of(await cluster.stage(stage))
                await power_cut(run, cluster, "stage", f"power cut of stage {stage}, with {spare}", machine)
                run.saw("P403", f"stage {stage} is home again", await eventually(cluster.is_home, 75))
            for city in run.rng.choice(SHUT_IN), "brisbane":
                async with run.fault(cluster, "address", f"{city} gets another address", []):
                    cluster.wan.renumber(city)
                    await asyncio.sleep(15)
