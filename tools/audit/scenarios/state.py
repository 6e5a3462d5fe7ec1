"""Files that Relay cannot do without are lost, torn or old. These need root."""

import asyncio
import shutil
import signal

from clusters import CITIES, Machines, eventually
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
