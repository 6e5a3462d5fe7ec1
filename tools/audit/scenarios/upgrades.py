"""State folders that an earlier version really made, opened by this one. These need root, and git's history."""

import asyncio
import shutil
import sys
from pathlib import Path

from clusters import RELAY, Machines, command, eventually, must
from keyholder import Keyholder
from run import Run, Skipped
from scenarios.machines import COST, is_refused, power_cut
from workload import TENANTS

SPREAD_S = 15  # For an edit of `api-keys` to reach the other gateways, under those versions.


class Earlier(Machines):
    """Its machines run the source in a folder, with today's libraries, until they are upgraded."""

    async def start(self, *flags: object, source: Path, **options: object) -> None:
        self.relay = ["env", f"PYTHONPATH={source}", sys.executable, "-m", "relay"]
        await super().start(*flags, **options)

    def upgrade(self) -> None:
        """The same commands as before will now run this version."""
        for machine in self.machines:
            at = machine.words.index(self.relay[0])
            machine.words[at : at + len(self.relay)] = [RELAY]
            machine.folder.with_suffix(".out").rename(machine.folder.with_suffix(".earlier"))  # It has printed keys.
        self.relay = [RELAY]


async def source_of(commit: str, folder: Path) -> Path:
    if (await command("git", "archive", f"--output={folder / 'source.tar'}", commit, "src"))[0] != 0:
        raise Skipped(f"git does not have {commit}")
    await must("tar", "-xf", folder / "source.tar", "-C", folder)
    source = folder / "src"  # Its kernels are compiled here once, or else by every machine at the same time.
    await must(
        "env", f"PYTHONPATH={source}", sys.executable, "-c", "from relay.worker.warm import warm; warm()", limit_s=400
    )
    return source


async def from_03(run: Run) -> None:
    await upgrade(run, "bdec4ca")


async def from_04(run: Run) -> None:
    await upgrade(run, "744b338")


async def upgrade(run: Run, commit: str) -> None:
    """Every key, deletion, admission and removal holds after the upgrade, and after an old disk turns up later."""
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "perth", "sydney"], "has_keys": True}
    source = await source_of(commit, run.folder)
    async with run.cluster(Earlier, node_flags=COST, source=source, **options) as cluster:
        sydney, melbourne, brisbane, removed, *_ = cluster.machines
        keys, old = Keyholder(run, cluster), run.folder / "old-disk"
        shared, own = brisbane.folder / "api-keys", run.folder / "own-keys.txt"

        async def edit(file: Path, what: str, without: str = "\0", more: str = "") -> None:
            async def has_spread() -> bool:
                return not await keys.wrong_answers()

            lines = file.read_text().splitlines(keepends=True)
            file.write_text("".join(line for line in lines if without not in line) + more)
            run.saw("", f"{commit} took {what}", await eventually(has_spread, SPREAD_S))
            await asyncio.sleep(2)  # It may write the file too.

        async def delete(file: Path, tenant: str) -> None:
            keys.wanted[tenant] = 401
            await edit(file, f"the deletion of {tenant}", without=cluster.keys[tenant])

        async def names() -> list[str]:
            return sorted(node["name"] for node in await cluster.nodes())

        async def is_as_it_was(when: str) -> None:
            await keys.unchanged(when, promises=["P8", "P115"])
            run.saw("P115", f"the nodes after {when}", await names(), admitted)
            removed.start()
            outsiders = {"a removed machine": removed, "a revoked token": cluster.add("perth", "join", token)}
            refusals = await asyncio.gather(*(is_refused(cluster, each) for each in outsiders.values()))
            for who, refused in zip(outsiders, refusals):
                run.saw("P115", f"{who} is refused after {when}", refused)

        await edit(
            shared,
            "new keys",
            more="".join(keys.invent(each, 200) for each in (*TENANTS, "deleted", "back", "revoked")),
        )
        own.write_text(keys.lines(*cluster.keys))  # Relay 0.4 brought a key back only by such a file.
        sydney.words.append(f"--api-keys={own}")
        await power_cut(run, cluster, None, "`serve` restarts with a file of its own", sydney)
        await delete(own, "back")
        token = await cluster.admin(sydney, "token")
        what = "power cut of a gateway, whose disk is copied"
        await power_cut(run, cluster, None, what, melbourne, meanwhile=lambda: shutil.copytree(melbourne.folder, old))

        keys.wanted["back"] = 200
        own.write_text(own.read_text() + keys.lines("back"))
        await asyncio.sleep(3)  # Relay 0.4 adds two comments, and its documents say to take out the first.
        await edit(own, "a key that was brought back", without="# Relay refuses")
        sydney.words.pop()
        await power_cut(run, cluster, None, "`serve` restarts without that file", sydney)
        await delete(shared, "deleted")
        await edit(shared, "a later key", more=keys.invent("later", 200))
        await cluster.admin(sydney, "token", f"--revoke={token}")
        (node,) = await cluster.nodes_of(removed)
        async with run.fault(cluster, None, "`relay remove` of a worker", [node]):
            await cluster.admin(sydney, "remove", node["name"])
            cluster.size -= 1
        cluster.power_off(removed)
        admitted, alive = await names(), [each for each in cluster.machines if each.processes()]

        def restore() -> None:
            shutil.rmtree(melbourne.folder)
            shutil.copytree(old, melbourne.folder)

        async with keys.trying("in the upgrade", ["deleted", "nobody"], sydney, melbourne, brisbane, promises=["P115"]):
            await power_cut(run, cluster, None, "every machine is upgraded", *alive, meanwhile=cluster.upgrade)
        await is_as_it_was("the upgrade")
        async with run.load(cluster, 8):
            await keys.revoke(brisbane, "revoked")
            await keys.changed(f"the revocation of a key of {commit}", "revoked")
            what = f"a gateway returns on a disk of {commit}"
            async with keys.trying(what, ["deleted", "revoked", "nobody"], melbourne, promises=["P7", "P80", "P115"]):
                await power_cut(run, cluster, None, what, melbourne, meanwhile=restore)
            if commit == "744b338":
                keys.wanted["back"] = 401  # That disk has its deletion, which is now a revocation.
            await is_as_it_was("an old disk")
        run.saw("P84", "files that hold a key", keys.in_the_clear("*.earlier", "api-keys.0.4*"), [])
