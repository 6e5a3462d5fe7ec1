"""Files that Relay cannot do without are lost, torn or old. These need root."""

import asyncio
import os
import shutil
import signal
from pathlib import Path

from clusters import CITIES, Machine, Machines, eventually
from run import Run
from scenarios.loads import generations
from scenarios.machines import COST, DISTANT, power_cut
from workload import TENANTS

SPREAD_S = 15  # For an edit to reach the other gateways, as in `disks`.


async def key_files(run: Run) -> None:
    """Whatever befalls one gateway's file, every gateway takes the keys that were added, and no others."""
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "sydney"], "has_keys": True}
    async with run.cluster(Machines, node_flags=COST, **options) as cluster:
        gateways, wanted = cluster.machines[:3], dict.fromkeys(cluster.keys, 200)

        def file(gateway: Machine) -> Path:
            return gateway.folder / "api-keys"

        def add(gateway: Machine, *tenants: str) -> None:
            for tenant in tenants:
                cluster.keys[tenant], wanted[tenant] = f"key-{run.rng.getrandbits(96):024x}", 200
            with file(gateway).open("a") as opened:
                opened.write("".join(f"{cluster.keys[tenant]} {tenant}\n" for tenant in tenants))

        def delete(gateway: Machine, tenant: str) -> None:
            lines, wanted[tenant] = file(gateway).read_text().splitlines(keepends=True), 401
            file(gateway).write_text("".join(line for line in lines if cluster.keys[tenant] not in line))

        async def wrong_answers(*among: Machine) -> list[str]:
            return [
                f"{gateway.folder.name} gave {status} to {tenant}"
                for gateway in among or gateways
                for tenant, want in wanted.items()
                if (status := (await cluster.call("/v1/models", tenant=tenant, url=gateway.url))[0]) != want
            ]

        async def edited(what: str, *among: Machine) -> None:
            async def has_spread() -> bool:
                return not await wrong_answers(*among)

            await eventually(has_spread, SPREAD_S)
            run.saw("P80", f"wrong answers after {what}", await wrong_answers(*among), [])

        async def unchanged(what: str) -> None:
            await asyncio.sleep(3)  # For any harm to spread.
            wrong = await wrong_answers()
            for promise in "P8", "P80":
                run.saw(promise, f"wrong answers after {what}", wrong, [])

        def tear(gateway: Machine) -> None:
            """Within a key that has others after it. What is left of it must be no key."""
            text, key = file(gateway).read_text(), cluster.keys[TENANTS[0]]
            cluster.keys["fragment"], wanted["fragment"] = key[:12], 401
            os.truncate(file(gateway), text.index(key) + 12)

        harms = {
            "lost": lambda gateway: file(gateway).unlink(),
            "emptied": lambda gateway: file(gateway).write_text(""),
            "torn": tear,
            "zeroed": lambda gateway: file(gateway).write_bytes(bytes(file(gateway).stat().st_size)),
        }
        add(gateways[0], *TENANTS, "deleted", "missed")
        await edited("new keys")
        async with run.load(cluster, 12):
            shutil.copy2(file(gateways[1]), old := cluster.folder / "old-keys")
            delete(gateways[0], "deleted")
            add(gateways[2], "later")
            await edited("edits on two gateways at once")
            for how, harm in run.rng.sample([*harms.items()], len(harms)):
                harm(run.rng.choice(gateways))
                await unchanged(f"a running gateway's file was {how}")
            for how in "lost", "torn":
                gateway, what = run.rng.choice(gateways), f"power cut of a gateway, whose file is {how}"
                await power_cut(run, cluster, None, what, gateway, meanwhile=lambda: harms[how](gateway))
                await unchanged(what)
            what = "power cut of a gateway, whose file is an old copy"
            await power_cut(
                run, cluster, None, what, gateways[1], meanwhile=lambda: shutil.copy2(old, file(gateways[1]))
            )
            await unchanged(what)

            away, *others = run.rng.sample(gateways, 3)
            async with run.fault(cluster, None, "a gateway misses a deletion", await cluster.nodes_of(away)):
                cluster.power_off(away)
                delete(others[0], "missed")
                await edited("a deletion with a gateway away", *others)
                add(away, "meanwhile")
                away.start()
            await edited("a key was added where a deletion was missed")

            add(gateway := run.rng.choice(gateways), "last")
            await edited("a last key", gateway)
            await power_cut(run, cluster, None, "power cut of every machine, just after an edit", *cluster.machines)
            await edited("a power cut of every machine")
            await unchanged("all that")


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
