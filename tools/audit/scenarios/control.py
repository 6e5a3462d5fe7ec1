"""Gateways reboot, starve and are cut off, while the workers that they register must be kept. These need root."""

import asyncio
import contextlib
import signal

import psutil

from clusters import CITIES, Machine, Machines, eventually
from run import Run
from scenarios.loads import generations
from scenarios.machines import COST, DISTANT, EVERY_LINK, power_cut


async def places(cluster: Machines) -> dict[str, int]:
    return {node["name"]: node["stage"] for node in await cluster.nodes(role="stage")}


def given_up(cluster: Machines) -> set[str]:
    return {line for log in cluster.logs().values() for line in log.splitlines() if "worker given up" in line}


async def lose_stage(run: Run, cluster: Machines, stage: int, when: str, bound: str | None = "stage") -> None:
    machine = cluster.machine_of(await cluster.stage(stage))
    await power_cut(run, cluster, bound, f"stage {stage} lost, {when}", machine)


async def reboots(run: Run) -> None:
    """A reboot empties etcd. Each machine must still get the stage whose layers and pages it has."""
    async with run.cluster(Machines, "--no-worker", joiners=[*CITIES, *DISTANT], node_flags=COST) as cluster:
        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 16):
            for what, machines in ("the gateway", cluster.machines[:1]), ("every machine", cluster.machines):
                await lose_stage(run, cluster, run.rng.randrange(1, 4), f"before {what} reboots")
                before, (generation,) = await cluster.nodes(role="stage"), await generations(cluster)
                await power_cut(run, cluster, None, f"{what} reboots", *machines)
                # Among machines that all start at once, a stage's partner may come first.
                heirs = {(each["name"], each["stage"]) for each in before}
                heirs |= {(each["partner"], each["stage"]) for each in before if len(machines) > 1}
                moved = sorted((await places(cluster)).items() - heirs)
                run.saw("P61", f"stages that moved as {what} rebooted", moved, [])
                run.saw("P61", "the ring's generation after that", (await generations(cluster))[0], at_least=generation)


async def two_gateways(run: Run) -> None:
    """Neither has a quorum alone. One reboots as a stage dies, and one is starved as another does."""
    options = {"gateways": ["melbourne"], "joiners": ["perth", "brisbane"] * 2, "node_flags": COST}
    async with run.cluster(Machines, **options) as cluster:
        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 16):
            gateway, stage = cluster.machines[1], cluster.machine_of(await cluster.stage(2))
            await power_cut(run, cluster, None, "a gateway reboots, and so does stage 2", gateway, stage)
            await eventually(cluster.is_home, 75)
            await lose_stage(run, cluster, 3, "after that")
            for starved in cluster.machines[:2]:
                node = await cluster.stage(run.rng.randrange(2, 4))
                victims, before = [node, *await cluster.nodes_of(starved)], given_up(cluster)
                async with run.fault(cluster, None, f"stage {node['stage']} lost, with a starved coordinator", victims):
                    others = {name: at for name, at in (await places(cluster)).items() if name != node["name"]}
                    async with starving(await coordinator_on(cluster, starved)):
                        await asyncio.sleep(6)
                        cluster.power_off(lost := cluster.machine_of(node))
                        await asyncio.sleep(12)
                    lost.start()
                run.saw("P10", "the other stages stay", others.items() <= (await places(cluster)).items())
                wrongly = [line for line in given_up(cluster) - before if node["name"] not in line]
                run.saw("P10", "sound workers given up", wrongly, [])


async def coordinator_on(cluster: Machines, gateway: Machine) -> psutil.Process:
    return psutil.Process(next(each["pid"] for each in await cluster.nodes_of(gateway) if each["role"] == "gateway"))


@contextlib.asynccontextmanager
async def starving(process: psutil.Process, stopped_s: float = 0.95, running_s: float = 0.05):

    async def starve() -> None:
        while True:
            for number, seconds in (signal.SIGSTOP, stopped_s), (signal.SIGCONT, running_s):
                process.send_signal(number)
                await asyncio.sleep(seconds)

    task = asyncio.create_task(starve())
    try:
        yield
    finally:
        task.cancel()
        process.send_signal(signal.SIGCONT)


async def seven_gateways(run: Run) -> None:
    """Each distant city is lost in turn. So is Sydney, if only to the others, and one of the four has etcd's leader."""
    options = {"gateways": DISTANT * 2, "joiners": ["sydney"], "node_flags": COST}
    async with run.cluster(Machines, **options) as cluster:
        await eventually(cluster.is_home, 60)
        async with run.load(cluster, 12):
            for city in run.rng.sample(CITIES, 4):
                before, is_ours = given_up(cluster), city == "sydney"
                victims = await (cluster.nodes() if is_ours else cluster.nodes(site=city))
                async with run.fault(cluster, None, f"{city} is lost", victims, may_stall=is_ours):
                    cluster.cut((city, None), (None, city))
                    await asyncio.sleep(18)
                    cluster.cut(EVERY_LINK, loss=0)
                wrongly = [line for line in given_up(cluster) - before if f'"worker": "{city}-' not in line]
                run.saw("P10", f"workers given up outside {city}", wrongly, [])
