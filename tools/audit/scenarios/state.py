"""Files that Relay cannot do without are lost, torn or old, or cannot be written. These need root."""

import asyncio
import shutil
import signal

import psutil

from clusters import CITIES, Machine, Machines, command, eventually
from run import Run
from scenarios.loads import generations
from scenarios.machines import COST, DISTANT, power_cut


async def old_etcd(run: Run) -> None:
    """The only gateway's etcd forgets plans that the workers hold. The ring must serve, and still be mended."""
    async with run.cluster(Machines, "--no-worker", joiners=[*CITIES, *DISTANT], node_flags=COST) as cluster:
        gateway, old = cluster.machines[0], cluster.folder / "old"

        async def fail_over(when: str) -> None:
            node = await cluster.stage(run.rng.randrange(1, 4))
            await power_cut(run, cluster, "stage", f"stage {node['stage']} lost, {when}", cluster.machine_of(node))

        def restore(part: str, is_empty: bool = False) -> None:
            shutil.rmtree(gateway.folder / part)
            if not is_empty:
                shutil.copytree(old / part, gateway.folder / part)

        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 16):
            what = "power cut of the gateway, whose disk is copied"
            await power_cut(run, cluster, None, what, gateway, meanwhile=lambda: shutil.copytree(gateway.folder, old))
            await fail_over("after the copy")
            harms = [
                ("an old disk", lambda: restore(".")),
                ("an old etcd", lambda: restore("etcd")),
                ("no etcd", lambda: restore("etcd", is_empty=True)),
            ]
            for what, harm in run.rng.sample(harms, len(harms)):
                await power_cut(run, cluster, None, f"the gateway returns with {what}", gateway, meanwhile=harm)
                run.saw("P7", f"the ring serves after {what}", await cluster.is_whole())
                await fail_over(f"after {what}")
            before = await generations(cluster)
            etcd = next(each for each in gateway.processes() if each.name().startswith("etcd"))
            async with run.fault(cluster, "etcd", "etcd is paused for 25 s", []):
                etcd.send_signal(signal.SIGSTOP)
                await asyncio.sleep(25)
                if etcd.is_running():
                    etcd.send_signal(signal.SIGCONT)
                await asyncio.sleep(5)
            run.saw("P49", "the ring's generation after that", await generations(cluster), before)
            await fail_over("after a slow etcd")


async def changed_disks(run: Run) -> None:
    """Settings change by flag and by command. The disk of `relay serve` then is old, and another gateway's full."""
    async with run.cluster(Machines, "--sites=sydney", gateways=["sydney"] * 2, joiners=[]) as cluster:
        first, old = cluster.machines[0], cluster.folder / "old"
        second, third = run.rng.sample(cluster.machines[1:], 2)

        async def setting(gateway: Machine) -> float:
            rows = map(str.split, (await cluster.admin(gateway, "config", "list")).splitlines())
            return next(float(row[1]) for row in rows if row[:1] == ["max-queue-s"])

        async def holds(when: str, *allowed: float) -> None:
            await asyncio.sleep(3)  # For a wrong one to spread.
            found = await asyncio.gather(*map(setting, cluster.consoles()))
            run.saw("P8", f"max-queue-s {when}", found, [found[0] if found[0] in allowed else allowed[0]] * 3)

        def copy_and_edit() -> None:
            shutil.copytree(first.folder, old, symlinks=True)
            first.words.append("--max-queue-s=200")

        def restore() -> None:
            shutil.rmtree(first.folder)
            old.rename(first.folder)

        await power_cut(run, cluster, None, "`relay serve` is copied, and gets a flag", first, meanwhile=copy_and_edit)
        await cluster.admin(second, "config", "set", "max-queue-s=150")
        await power_cut(run, cluster, None, "`relay serve` returns with an old disk", first, meanwhile=restore)
        await holds("after an old disk", 150)
        psutil.Process(third.process.pid).rlimit(psutil.RLIMIT_FSIZE, (0, 0))  # Its agent can write to no file.
        await cluster.admin(second, "config", "set", "max-queue-s=120")
        status, _ = await command(*cluster.on(third, "config", "set", "max-queue-s=100"))
        await power_cut(run, cluster, None, "power cut of every machine, one with a full disk", *cluster.machines)
        await holds("after a full disk", *([100] if status == 0 else [120, 100]))
