"""Machines that `relay serve` and `relay join` start, in cities with real packets between them. These need root."""

import asyncio
import os
import shutil
import signal
import time
from pathlib import Path

from clusters import CITIES, RELAY, Machine, Machines, Unequal, command, eventually
from keyholder import Keyholder
from replies import readings
from run import Run, Skipped
from workload import TENANTS, excerpt, mixed, plain

COST = "--layer-step-ms=2.5", "--layer-row-us=20"  # As in `harbourline`.
SMALL_CACHE = "--memory-gb=0.4207"  # The planner allows a process 0.4, so a ring holds about 12,000 tokens.
DISTANT = list(CITIES[1:])
EVERY_LINK = None, None


async def power_cut(run: Run, cluster: Machines, bound: str | None, what: str, *machines: Machine, meanwhile=None):
    """With `meanwhile` the boot stays the same, as in a restored snapshot, so that an old disk of etcd is used."""
    victims = await cluster.nodes_of(*machines)
    async with run.fault(cluster, bound, what, victims, may_stall=not bound, may_lack_partner=bound == "stage"):
        cluster.power_off(*machines)
        await asyncio.sleep(3)
        if meanwhile:
            meanwhile()
        for machine in machines:
            if not meanwhile:
                machine.begin_a_boot()
            for file in files_in(machine.folder / "kv-cache"):  # They must come from the disk, and not from memory.
                with file.open("rb") as opened:
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            machine.start()


async def cities(run: Run) -> None:
    """Twins through links that flap, outages, a lost city, and a kill on links that lose packets."""
    run.write("scenario", also=["P100"])
    joiners = [*DISTANT, *CITIES, "sydney", "sydney"]
    async with run.cluster(Machines, standby=True, joiners=joiners, node_flags=COST) as cluster:
        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 30):
            for hop in run.rng.sample(range(4), 2):
                link = CITIES[hop], CITIES[(hop + 1) % 4]
                async with run.fault(cluster, "flap", f"{'-'.join(link)} cut for 1 s in 4", []):
                    for loss, seconds in [(100, 1), (0, 3)] * 3:
                        cluster.cut(link, link[::-1], loss=loss)
                        await asyncio.sleep(seconds)
            for outage_s in run.rng.choice([1, 2]), run.rng.choice([3, 5]), 8:
                async with run.fault(cluster, "outage", f"all links out for {outage_s} s", [], outage_s=outage_s):
                    for loss, seconds in (100, outage_s), (0, 9):
                        cluster.cut(EVERY_LINK, loss=loss)
                        await asyncio.sleep(seconds)
            city = run.rng.choice(DISTANT)
            async with run.fault(cluster, "city", f"{city} lost", await cluster.nodes(site=city)):
                cluster.cut((city, None), (None, city))
                await asyncio.sleep(18)
                cluster.cut(EVERY_LINK, loss=0)
                returned = time.time()
                await eventually(cluster.is_home, 75)
                run.saw("P56", f"{city}'s stages home after, s", time.time() - returned, at_most=60)
            cluster.cut(EVERY_LINK, loss=1)
            await asyncio.sleep(5)
            node = await cluster.stage(run.rng.randrange(1, 4), run.rng.randrange(2))
            await power_cut(
                run, cluster, "twin, hampered", f"stage {node['stage']} killed, with 1% loss", cluster.machine_of(node)
            )


async def cities_single(run: Run) -> None:
    """A single ring, with a city that hears nothing, one that is not heard, and one that is lost."""
    async with run.cluster(Machines, joiners=[*DISTANT, *["sydney"] * 3], node_flags=COST) as cluster:
        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 40):
            deaf, mute, lost = run.rng.sample(DISTANT, 3)
            for city, what, cuts in (
                (deaf, "hears nothing", [(None, deaf)]),
                (mute, "is not heard", [(mute, None)]),
                (lost, "is lost", [(None, lost), (lost, None)]),
            ):
                victims = await cluster.nodes(site=city)
                async with run.fault(cluster, "stage", f"{city} {what}", victims, may_lack_partner=True):
                    cluster.cut(*cuts)
                    await asyncio.sleep(15)
                    run.saw(
                        "P47", f"stages in {city} while it {what}", await cluster.nodes(role="stage", site=city), []
                    )
                    cluster.cut(EVERY_LINK, loss=0)
                    returned = time.time()
                await goes_home(run, cluster, city, returned)


async def cities_brief(run: Run) -> None:
    """One city is lost three times, each for just long enough that its stage is moved."""
    async with run.cluster(Machines, joiners=[*DISTANT, "sydney"], node_flags=COST) as cluster:
        run.saw("", "every stage begins at home", await eventually(cluster.is_home, 30))
        async with run.load(cluster, 6):
            city = run.rng.choice(DISTANT)
            for _ in range(3):
                async with run.fault(cluster, None, f"{city} is lost for 2.5 s", await cluster.nodes(site=city)):
                    cluster.cut((None, city), (city, None))
                    await asyncio.sleep(2.5)
                    cluster.cut(EVERY_LINK, loss=0)
                    returned = time.time()
                run.saw("", f"{city}'s stage was moved", not await cluster.is_home())
                await goes_home(run, cluster, city, returned)


async def goes_home(run: Run, cluster: Machines, city: str, returned: float) -> None:
    async with run.fault(cluster, "handover", f"{city}'s stage goes home", [], count=0):
        await eventually(cluster.is_home, 75)
        run.saw("P47", f"{city}'s stage home after, s", time.time() - returned, at_most=60)


async def preempt(run: Run) -> None:
    """Twins whose KV caches are too small for their streams, through a power cut and a pause."""
    run.write("scenario", also=["P18"])

    def growing(rng) -> dict:
        long = {
            "prompt": excerpt(rng, 100),
            "max_tokens": rng.randrange(400, 800),
            "temperature": rng.choice([0, 0.5, 1]),
        }
        return plain(rng, **long) if rng.random() < 0.7 else mixed(rng)

    flags = *COST, SMALL_CACHE
    async with run.cluster(Machines, standby=True, joiners=[*DISTANT, *CITIES, "perth"], node_flags=flags) as cluster:
        async with run.load(cluster, 70, growing):
            await asyncio.sleep(25)
            run.saw("", "preemptions", await cluster.metric("vllm:num_preemptions_total"))
            await power_cut(run, cluster, None, "power cut of stage 2", cluster.machine_of(await cluster.stage(2)))
            node = await cluster.stage(run.rng.randrange(4), 1)
            async with run.fault(cluster, None, f"pause stage {node['stage']}", [node]):
                os.kill(node["pid"], signal.SIGSTOP)
                await asyncio.sleep(6)
                os.kill(node["pid"], signal.SIGCONT)
        most = (await cluster.call("/health"))[1]["max_model_len"]
        request = plain(run.rng, prompt=[run.rng.randrange(1, 4000) for _ in range(most - 20)], max_tokens=20)
        ends = [each.end for each in readings(await run.ask(cluster, request))]
        run.saw("P33", f"a request of max_model_len, {most}", ends, ["complete"])


async def unequal(run: Run) -> None:
    """A ring must form and heal whenever its machines can hold the model, whatever their sizes."""
    none, two, four, eight = 0.3, 0.416, 0.425, 1  # The gigabytes that hold so many of the toy's layers.
    flags = "--sites=sydney,melbourne", "--no-worker", "--speculation=off"
    options = {"joiners": ["sydney", "melbourne", "perth"], "memory_gb": [eight, two, none, eight]}
    async with run.cluster(Unequal, *flags, node_flags=COST, **options) as cluster:
        gateway, small, _, large = cluster.machines
        token = await cluster.admin(gateway, "token")

        def shrink() -> None:
            small.words[small.words.index(f"--memory-gb={two}")] = f"--memory-gb={two - 0.0001}"

        async def replace(what: str, lost: Machine, **memory_gb: float) -> None:
            async with run.fault(cluster, None, what, await cluster.nodes_of(lost)):
                cluster.power_off(lost)
                cluster.memory_gb += memory_gb.values()
                cluster.size += len(memory_gb) - 1
                for city in memory_gb:
                    cluster.add(city, "join", token)
                await asyncio.sleep(3)

        async def fill_the_context(when: str) -> None:
            most = (await cluster.call("/health"))[1]["max_model_len"]
            request = plain(run.rng, prompt=[run.rng.randrange(1, 4000) for _ in range(most - 20)], max_tokens=20)
            ends = [each.end for each in readings(await run.ask(cluster, request))]
            run.saw("P33", f"a request of max_model_len, {most}, {when}", ends, ["complete"])

        await fill_the_context("at first")
        async with run.load(cluster, 12):
            await power_cut(run, cluster, None, "both restart, one with less memory", small, large, meanwhile=shrink)
            await replace("two middling machines replace the large one", large, perth=four, brisbane=four)
            await replace("a large machine replaces stage 1's", cluster.machine_of(await cluster.stage(1)), perth=eight)
        await fill_the_context("at last")


def damage(run: Run, files: list[Path]) -> None:
    """Half lose their ends, and half have a byte changed."""
    run.saw("", "files damaged", len(files))
    for file in files:
        data = bytearray(file.read_bytes())
        if data and run.rng.random() < 0.5:
            data[run.rng.randrange(len(data))] ^= 0x40
        else:
            del data[len(data) // 2 :]
        file.write_bytes(data)


def files_in(folder: Path) -> list[Path]:
    return sorted(each for each in folder.rglob("*") if each.is_file() and each.stat().st_size > 1000)


async def conversations(run: Run, stages: int, *node_flags: str) -> None:
    """Four agents take turns of 4,000 tokens and more, all at once. Between turns, machines lose power."""
    sites, joiners = f"--sites={','.join(CITIES[:stages])}", CITIES[1:stages]
    async with run.cluster(Machines, sites, joiners=joiners, node_flags=node_flags) as cluster:

        async def tokens(count: int) -> list[int]:
            return (await cluster.call("/tokenize", {"prompt": excerpt(run.rng, 8 * count)}, limit_s=30))[1]["tokens"][
                :count
            ]

        async def turn(tenant: str) -> tuple[int, float]:
            """How many tokens of its last prompt were computed again, and how long its first token took."""
            known, prompt = len(sent[tenant]), texts[tenant] + await tokens(60)
            request = await run.ask(cluster, plain(run.rng, prompt=prompt, max_tokens=16, user=tenant))
            *_, last = readings(request)
            sent[tenant], texts[tenant] = prompt, prompt + last.choices[0].tokens
            return max(known - last.cached_tokens, 0), last.arrivals[0][0] - request["attempts"][0]["sent"]

        async def turns() -> tuple[int, float]:
            found = await asyncio.gather(*map(turn, TENANTS))
            print(f"  tokens computed again, and seconds: {[(count, round(s, 1)) for count, s in found]}", flush=True)
            await asyncio.sleep(6)  # For the pages to be written.
            return max(count for count, _ in found), max(seconds for _, seconds in found)

        sent, texts = dict.fromkeys(TENANTS, ()), {tenant: await tokens(3900) for tenant in TENANTS}
        (_, cold_s), (_, warm_s) = await turns(), await turns()
        names = sorted(node["name"] for node in await cluster.nodes())
        one = run.rng.choice(cluster.machines[1:])
        for what, machines in [("every machine", cluster.machines)] * 2 + [("one machine", [one])]:
            await power_cut(run, cluster, None, f"power cut of {what}", *machines)
            again, wait_s = await turns()
            run.saw("P61", f"after a power cut of {what}: tokens computed again", again, at_most=32)  # Two pages.
            # `cached_tokens` may be the first stage's alone. A later one that lacks its pages shows only in the time.
            run.saw("P61", f"after a power cut of {what}: share of a cold turn's time", wait_s / cold_s, at_most=0.5)
            run.saw("P62", f"after a power cut of {what}: first token, s", wait_s, at_most=warm_s + 5)
        run.saw("P78", "the nodes' names", sorted(node["name"] for node in await cluster.nodes()), names)
        run.saw("P8", "the same machines are admitted", await cluster.is_whole())

        def spoil() -> None:
            damage(run, run.rng.sample(files := files_in(one.folder / "kv-cache"), len(files) // 8))
            shutil.rmtree(run.rng.choice([each for each in cluster.machines if each is not one]).folder / "kv-cache")

        run.write("scenario", also=["P63"])
        async with run.load(cluster, 4, lambda rng: plain(rng, prompt=excerpt(rng, 200), max_tokens=40)):
            await power_cut(
                run, cluster, None, "power cut of every machine, and pages spoiled", *cluster.machines, meanwhile=spoil
            )
            shutil.rmtree(one.folder / "logs")
        run.saw("P9", "first token with spoiled pages, s", (await turns())[1], at_most=1.3 * cold_s + 5)
        await power_cut(run, cluster, None, "power cut of a machine", run.rng.choice(cluster.machines[1:]))
        run.saw("P91", "a machine whose logs were deleted goes on", one.process.poll(), None)


async def restart(run: Run) -> None:
    """Warm turns after power cuts, with the toy slowed until its pages are worth storing."""
    await conversations(run, 4, "--layer-step-ms=2.5", "--layer-row-us=400")


async def restart_smollm2(run: Run) -> None:
    """The same with a trained model, on two stages of four threads, so that loading has to race quick computing."""
    if "SMOLLM2" not in os.environ:
        raise Skipped("SMOLLM2 does not name a model")
    run.model = str(Path(os.environ["SMOLLM2"]).resolve())
    await conversations(run, 2, "--memory-gb=4", "--threads=4")


async def is_refused(cluster: Machines, machine: Machine) -> bool:
    """Watches it for 15 s, or until it gives up, and then switches it off."""

    async def is_decided() -> bool:
        return machine.process.poll() is not None or bool(await cluster.nodes_of(machine))

    await eventually(is_decided, 15)
    is_in = bool(await cluster.nodes_of(machine))
    cluster.power_off(machine)
    return not is_in


async def disks(run: Run) -> None:
    """Three gateways with keys. What was deleted stays deleted, through old disks, empty ones and power cuts."""
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth"] * 3 + ["sydney"], "has_keys": True}
    async with run.cluster(Machines, node_flags=COST, **options) as cluster:
        sydney, melbourne, brisbane, *workers = cluster.machines
        keys = Keyholder(run, cluster)

        def copy(machine: Machine, source: str, target: str) -> None:
            shutil.rmtree(f"{machine.folder}{target}", ignore_errors=True)
            shutil.copytree(f"{machine.folder}{source}", f"{machine.folder}{target}")

        async def stay_out(when: str) -> None:
            removed.start()
            outsiders = {"a removed machine": removed, "a revoked token": cluster.add("perth", "join", token)}
            for who, refused in zip(
                outsiders, await asyncio.gather(*(is_refused(cluster, each) for each in outsiders.values()))
            ):
                for promise in "P79", "P8":
                    run.saw(promise, f"{who} is refused, {when}", refused)

        run.saw("P82", "a gateway beyond loopback, with no key", await keys.answer("nobody", melbourne), 401)
        await keys.import_new(sydney, *TENANTS)
        await keys.create(sydney, "revoked")
        await keys.changed("a new key", "revoked")
        token = await cluster.admin(sydney, "token")
        status, _ = await command(
            RELAY, "join", token, "--gateway", f"--state-dir={cluster.folder / 'upstart'}", limit_s=20
        )
        run.saw("P85", "a worker's token is refused for a gateway", status not in (0, None))
        (theirs := cluster.folder / "theirs" / "files" / "notes").parent.mkdir(parents=True)
        theirs.write_text("mine")
        status, _ = await command(RELAY, "join", token, f"--state-dir={theirs.parents[1]}", limit_s=20)
        run.saw(
            "P88",
            "another's folder is refused, and left alone",
            [status not in (0, None), theirs.exists()],
            [True, True],
        )

        async with run.load(cluster, 16):
            await power_cut(
                run, cluster, None, "power cut of a gateway", melbourne, meanwhile=lambda: copy(melbourne, "", ".old")
            )
            await keys.revoke(sydney, "revoked")
            await keys.changed("a revocation", "revoked")
            await cluster.admin(sydney, "token", f"--revoke={token}")
            removed = cluster.machine_of(node := await cluster.stage(2))
            async with run.fault(cluster, None, "`relay remove` of stage 2", [node]):
                await cluster.admin(sydney, "remove", node["name"])
                cluster.size -= 1
            run.saw("P79", "another machine has the stage", (await cluster.stage(2))["name"] != node["name"])
            cluster.power_off(removed)
            async with keys.trying("on an old disk", ["revoked", "nobody"], melbourne):
                await power_cut(
                    run,
                    cluster,
                    None,
                    "a gateway returns on an old disk",
                    melbourne,
                    meanwhile=lambda: copy(melbourne, ".old", ""),
                )
            await stay_out("after an old disk")

            async with run.fault(
                cluster, None, "the first machine is lost with its disk", lost := await cluster.nodes_of(sydney)
            ):
                cluster.retire(sydney)
                await asyncio.sleep(5)
                run.saw("P81", "the other two mend the ring", await eventually(cluster.is_whole, 30))
                await cluster.admin(melbourne, "remove", lost[0]["name"], "--force")
                fresh = cluster.add("sydney", "join", await cluster.admin(melbourne, "token", "--gateway"), "--gateway")
                cluster.size += 2
                lost.append({"name": "the new gateway", "url": fresh.url})  # Clients try it before it is up.
                async with keys.trying("on an empty disk", ["revoked", "nobody"], fresh):
                    run.saw("P81", "the other two admit a gateway", await eventually(cluster.is_whole, 60))

            alive = [each for each in cluster.machines if each.processes()]
            names = sorted(node["name"] for node in await cluster.nodes())

            def spoil() -> None:
                copy(melbourne, ".old", "")
                damage(run, [file for each in workers if each in alive for file in files_in(each.folder / "files")])

            async with keys.trying("after a power cut of all", ["revoked", "nobody"], melbourne, brisbane, fresh):
                what = "power cut of every machine, with an old disk and damaged model files"
                await power_cut(run, cluster, None, what, *alive, meanwhile=spoil)
            for promise in "P78", "P92":
                run.saw(promise, "the nodes after that", sorted(node["name"] for node in await cluster.nodes()), names)
            await keys.unchanged("a power cut of all")
            await stay_out("after a power cut of all")

            leaving = cluster.machine_of(await cluster.stage(2))
            async with run.fault(cluster, None, "SIGTERM to stage 2's machine", await cluster.nodes_of(leaving)):
                leaving.process.terminate()
                await eventually(lambda: asyncio.to_thread(lambda: leaving.process.poll() is not None), 60)
                run.saw("P93", "a machine's exit status after SIGTERM", leaving.process.poll(), 0)
                leaving.power_off()
                leaving.start()
