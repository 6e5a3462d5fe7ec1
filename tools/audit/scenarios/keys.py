"""API keys, through faults of the cluster's copies and of a gateway's own file. These need root."""

import asyncio
import contextlib
import json
import os
import shutil
from pathlib import Path

from clusters import Machine, Machines, eventually
from keyholder import COMMAND_S, EDIT_S, Keyholder
from run import Run
from scenarios.machines import COST, power_cut
from workload import TENANTS

THREE_GATEWAYS = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "sydney"], "has_keys": True}
COPIES = "keys", "keys.sealed"  # Where a gateway and a worker keep the keys.
HARMS = {
    "lost": Path.unlink,
    "emptied": lambda file: file.write_text(""),
    "torn": lambda file: os.truncate(file, file.stat().st_size // 2),
    "zeroed": lambda file: file.write_bytes(bytes(file.stat().st_size)),
}


def back_up(*machines: Machine) -> None:
    for machine in machines:
        shutil.rmtree(f"{machine.folder}.old", ignore_errors=True)
        for copy in filter(Path.exists, map(machine.folder.joinpath, COPIES)):
            shutil.copytree(copy, f"{machine.folder}.old/{copy.name}", ignore=shutil.ignore_patterns("*.partial"))


def put_back(*machines: Machine) -> None:
    for machine in machines:
        for copy in Path(f"{machine.folder}.old").iterdir():
            shutil.rmtree(machine.folder / copy.name)
            shutil.copytree(copy, machine.folder / copy.name)


async def keys(run: Run) -> None:
    """Whatever befalls some copies, every gateway takes the keys that were confirmed, and no others."""
    async with run.cluster(Machines, node_flags=COST, **THREE_GATEWAYS) as cluster:
        gateways, workers, keys = cluster.machines[:3], cluster.machines[3:], Keyholder(run, cluster)

        def harm(how: str, gateway: Machine) -> None:
            run.saw("", f"there are files of keys to be {how}", any((gateway.folder / "keys").glob("*.json")))
            harm_again(how, gateway)

        def harm_again(how: str, gateway: Machine) -> None:
            """A running gateway may have written its files anew."""
            for file in list((gateway.folder / "keys").glob("*.json")):
                HARMS[how](file)

        await keys.import_new(gateways[0], *TENANTS, "revoked", "missed", "last", "unconfirmed")
        await only_admins(run, keys, gateways[1])
        async with run.load(cluster, 12):
            back_up(*gateways)
            await asyncio.gather(keys.revoke(gateways[0], "revoked"), keys.create(gateways[2], "later"))
            await keys.changed("a command, with another at once on another gateway", "later")
            run.saw("P80", "a revoked key is not imported", await is_import_refused(keys, gateways[1], "revoked"))

            for how in run.rng.sample([*HARMS], len(HARMS)):
                harm(how, gateway := run.rng.choice(gateways))
                await keys.unchanged(f"a running gateway's keys were {how}")
                what = f"power cut of a gateway, whose keys are {how}"
                async with keys.trying(what, ["revoked", "nobody"], gateway):
                    await power_cut(run, cluster, None, what, gateway, meanwhile=lambda: harm_again(how, gateway))
                await keys.unchanged(what)

            def restore_a_backup() -> None:
                put_back(gateways[1])
                (gateways[1].folder / "api-keys").write_text(keys.lines("revoked") + keys.invent("stray", 401))

            what = "power cut of a gateway, which returns with old keys and an `api-keys`"
            async with keys.trying(what, ["revoked", "nobody"], gateways[1]):
                await power_cut(run, cluster, None, what, gateways[1], meanwhile=restore_a_backup)
            await keys.unchanged(what)

            away, *others = run.rng.sample(gateways, 3)
            async with contextlib.AsyncExitStack() as until_it_is_back:
                async with run.fault(cluster, None, "a gateway misses two commands", await cluster.nodes_of(away)):
                    cluster.power_off(away)
                    await keys.revoke(others[0], "missed")
                    await keys.changed("a revocation with a gateway away", "missed", *others)
                    await keys.create(others[1], "meanwhile")
                    await keys.changed("a new key with a gateway away", "meanwhile", *others)
                    await until_it_is_back.enter_async_context(keys.trying("that it missed", ["missed"], away))
                    away.start()
            await keys.unchanged("a gateway missed two commands")

            async with run.fault(
                cluster, None, "two gateways are off", await cluster.nodes_of(*others), may_stall=True
            ):
                cluster.power_off(*others)
                for words in ("create", "minority"), ("revoke", keys.id_of("unconfirmed")):
                    run.saw("P80", f"`{words[0]}` fails without most gateways", await keys.is_refused(away, *words))
                for gateway in others:
                    gateway.start()
            await keys.revoke(away, "unconfirmed")
            await keys.changed("a revocation that was run again", "unconfirmed")

            for change, tenant in (keys.create, "final"), (keys.revoke, "last"):
                await confirmed_is_on_disk(run, keys, change, tenant, run.rng.choice(gateways), workers)
        run.saw("P84", "files that hold a key", keys.in_the_clear("sydney-0.out", "api-keys"), [])


async def confirmed_is_on_disk(run: Run, keys: Keyholder, change, tenant: str, gateway: Machine, workers: list) -> None:
    """Only the other two gateways keep their disks. Most of the three had the change, so one of those two did."""
    cluster = keys.cluster
    what = f"power cut of every machine just after `{change.__name__}`, whose gateway and every worker forget it"
    back_up(gateway, *workers)
    async with run.fault(cluster, None, what, await cluster.nodes(), may_stall=True):
        await change(gateway, tenant)
        cluster.power_off(*cluster.machines)
        put_back(gateway, *workers)
        for machine in cluster.machines:
            machine.start()
    await keys.unchanged(what)


async def is_import_refused(keys: Keyholder, gateway: Machine, tenant: str) -> bool:
    (file := keys.run.folder / "import.txt").write_text(keys.lines(tenant))
    return await keys.is_refused(gateway, "import", file)


async def only_admins(run: Run, keys: Keyholder, gateway: Machine) -> None:
    async def post(path: str, body: object, tenant: str | None) -> tuple:
        return await keys.cluster.call(path, body, tenant, gateway.url, limit_s=30)

    await keys.create(gateway, "admin", "--admin")
    await keys.changed("an admin key", "admin")
    calls = {
        "/admin/keys": {"tenant": "upstart", "admin": True},
        "/admin/keys/revoke": {"tenant": "default"},
        "/admin/keys/import": {"keys": [{"sha256": "0" * 64, "tenant": "upstart"}]},
    }
    for tenant, want in (None, 401), (TENANTS[0], 403), ("operator", 403):
        answers = {(await post(path, body, tenant))[0] for path, body in [*calls.items(), ("/admin/keys", None)]}
        run.saw("P82", f"answers under /admin to {tenant or 'no key'}", sorted(answers, key=str), [want])
    _, made, _ = await post("/admin/keys", {"tenant": "by-http"}, "admin")
    keys.cluster.keys["by-http"], keys.wanted["by-http"] = made["key"], 200
    await keys.changed("a key that was made over HTTP", "by-http")
    listed = json.loads(await keys.cluster.admin(gateway, "keys", "list", "--json"))
    run.saw("P82", "the tenants that have keys", sorted(each["tenant"] for each in listed), sorted(keys.cluster.keys))


async def key_files(run: Run) -> None:
    """One gateway has a file of its own, and one listens on loopback. No file changes the cluster's keys."""
    async with run.cluster(Machines, node_flags=COST, **THREE_GATEWAYS) as cluster:
        first, own, third = cluster.machines[:3]
        keys, file = Keyholder(run, cluster), run.folder / "own-keys.txt"
        await keys.import_new(first, *TENANTS, "revoked", "unlisted")
        shared = [tenant for tenant in cluster.keys if tenant != "unlisted"]
        whole = keys.lines(*shared) + keys.invent("private", 401)
        here = {"private": 200, "unlisted": 401}  # Where that gateway should differ from the others.

        async def check(what: str) -> None:
            await keys.unchanged(what, first, third)
            for promise in "P8", "P80":
                run.saw(promise, f"wrong answers by the file after {what}", await keys.wrong_answers(own, **here), [])

        async def edit(what: str, text: str, tenant: str, want: int) -> None:
            file.write_text(text)
            await keys.holds(what, tenant, want, EDIT_S, own)
            here[tenant] = want
            await check(what)

        file.write_text(whole)
        own.words.append(f"--api-keys={file}")
        async with run.load(cluster, 12):
            await power_cut(run, cluster, None, "a gateway restarts with a file of its own", own)
            await check("a start with a file")
            await edit("a new line", whole + keys.invent("added", 401), "added", 200)
            await edit("a line that is taken out", whole, "added", 401)
            await keys.revoke(third, "revoked")
            await keys.holds("a revocation of a key that a file lists", "revoked", 401, COMMAND_S)
            await check("a revocation")

        cluster.keys["fragment"], keys.wanted["fragment"] = cluster.keys[TENANTS[0]][:12], 401
        harms = HARMS | {"torn": lambda file: os.truncate(file, whole.index(cluster.keys[TENANTS[0]]) + 12)}
        for how in run.rng.sample([*harms], len(harms)):
            async with keys.trying(f"while the file is {how}", ["revoked", "fragment", "nobody"], own):
                harms[how](file)
                await keys.unchanged(f"another gateway's file was {how}", first, third)
                await edit(f"a file that was {how} and is put back", whole, "private", 200)
        async with keys.trying("after a power cut of all", ["revoked", "nobody"], first, own, third):
            await power_cut(run, cluster, None, "power cut of every machine", *cluster.machines)
        await check("a power cut of every machine")
        run.saw("P80", "Relay has left the file as it was", file.read_text() == whole)

        local = cluster.add("sydney", "join", await cluster.admin(first, "token", "--gateway"), "--gateway")
        local.power_off()  # Long before it could have joined.
        local.words += ["--host=127.0.0.1", "--allow-unauthenticated"]
        cluster.urls[-1] = local.url = f"http://127.0.0.1:{local.url.rpartition(':')[2]}"
        cluster.size += 2
        async with keys.trying("by a gateway that joins on loopback", ["revoked", "nobody"], local, promises=["P82"]):
            local.start()
            await eventually(cluster.is_whole, 90)
        await keys.unchanged("a gateway joined on loopback", local, promises=["P82"])
