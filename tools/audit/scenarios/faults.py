"""Faults of single nodes, on `relay up`."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil

from clusters import RELAY, Up, command, coordinator_of, eventually, living, must
from replies import readings
from run import TOY, Run, Skipped
from workload import excerpt, plain

CLIENTS = 40
RESTART_S = 20  # A gateway that was killed may be unreachable for this long.
SHUTDOWN_DELAY_S = 5  # The default: for so long after SIGTERM, only /health fails.
SIGNAL_S = 0.5  # A signal or a request may take this long to be seen.
BETWEEN_TWO = "cut-link", "one-way"


async def partners_ready(run: Run, up: Up) -> None:
    """After the last fault, a new partner may still be being filled."""
    run.saw("P42", "by default, every stage's partner has its pages", await eventually(up.has_partners, 20))


async def drill(run: Run, up: Up, bound: str | None, how: str, stage: int, ring: int = 0, seconds: float = 6) -> None:
    """One stage is harmed. Of a link that is cut, either end may be blamed."""
    if bound == "stage":
        await partners_ready(run, up)
        bound = "handover" if how == "drain" else bound
    node, before = await up.stage(stage, ring), await up.stage((stage - 1) % 4, ring)
    victims = [node, before] if how in BETWEEN_TWO else [node]
    async with run.fault(up, bound, f"{how} stage {stage}" + f" of ring {ring}" * (up.rings > 1), victims):
        await up.harm(how, node, seconds, before)


def aimed(run: Run, *hows: str) -> list[tuple[str, int]]:
    """In an order of the seed's, and at every stage."""
    order = run.rng.sample(range(4), 4)
    return [(how, order[index % 4]) for index, how in enumerate(run.rng.sample(hows, len(hows)))]


async def kill_twice(run: Run, up: Up, stage: int, then: int) -> None:
    victims = [await up.stage(stage)]
    async with run.fault(up, "second fault", f"kill stage {stage}, and during recovery stage {then}", victims):
        await up.harm("kill", victims[0], run.rng.uniform(1.3, 2.2))

        async def is_assigned() -> bool:
            return (await up.stage(then))["pid"] not in (None, victims[0]["pid"])

        await eventually(is_assigned, 20)
        victims.append(await up.stage(then))
        await up.harm("kill", victims[1], 5)


async def stages(run: Run) -> None:
    """A single ring with spares, through each fault of a stage, and through second faults."""
    async with run.cluster(Up) as up, run.load(up, 3 * CLIENTS):
        for how, stage in aimed(run, "kill", "kill", "pause", "cut", "mute", "cut-link", "one-way", "drain", "reset"):
            await drill(run, up, "stage", how, stage)
        await drill(run, up, "hang", "hang", run.rng.randrange(4), seconds=14)
        await kill_twice(run, up, stage := run.rng.randrange(4), stage)
        await kill_twice(run, up, stage := run.rng.randrange(4), (stage + 1) % 4)


def steady(rng) -> dict:
    return plain(rng, prompt=excerpt(rng, 1700), max_tokens=rng.randrange(400, 600), temperature=1)


async def stages_300(run: Run) -> None:
    """Fewer of those faults, under the load for which the documents give their bounds: 300 streams like `steady`."""
    async with run.cluster(Up) as up, run.load(up, 300, steady):
        await asyncio.sleep(15)
        for how, stage in aimed(run, "kill", "pause"):
            await drill(run, up, "stage", how, stage)
        await kill_twice(run, up, stage := run.rng.randrange(4), (stage + run.rng.randrange(2)) % 4)


async def no_spare(run: Run) -> None:
    """A stage that returns in time, two that the ring must do without, and all of them away past `--stall-s`."""
    run.write("scenario", stall_s=(stall_s := 15))
    run.is_metered = True
    async with run.cluster(Up, f"--stall-s={stall_s}", spares=0) as up, run.load(up, 2 * CLIENTS):
        first, *others = run.rng.sample(range(4), 3)
        node = await up.stage(first)
        async with run.fault(up, None, f"kill stage {first}, which restarts", [node]):
            await up.harm("kill", node, 5)
        run.saw("P46", "the worker that has the stage again", (await up.stage(first))["name"], node["name"])
        for how, stage in zip(("stop", run.rng.choice(["pause", "cut"])), others):
            await asyncio.sleep(3)
            node = await up.stage(stage)
            async with run.fault(up, None, f"{how} stage {stage} for 22 s", [node], may_stall=True):
                harm = asyncio.create_task(up.harm(how, node, stall_s + 7))
                await asyncio.sleep(7)
                run.saw("P32", "/health with a stage down", (await up.call("/health"))[0], 503)
                run.saw("P32", "/status says why", bool((await up.status()).get("problem")))
                await asyncio.sleep(12)
                run.saw("P46", "/health once the others share its layers", (await up.call("/health"))[0], 200)
                await harm
        nodes = await up.nodes(role="stage")
        async with run.fault(up, None, "stop every stage for 22 s", nodes, may_stall=True):
            harms = asyncio.gather(*(up.harm("stop", node, stall_s + 7) for node in nodes))
            await asyncio.sleep(stall_s)
            run.saw("P32", "/health with no stage", (await up.call("/health"))[0], 503)
            run.saw("P32", "/status says why", bool((await up.status()).get("problem")))
            await harms
        run.saw("", "streams that stalled", await up.metric("relay:requests_total", '"stalled"'))


async def rings(run: Run) -> None:
    """Three rings and no spare."""
    async with run.cluster(Up, rings=3, spares=0) as up, run.load(up, CLIENTS):
        for how, stage in aimed(run, "stop", "cut"):
            await drill(run, up, "ring", how, stage, run.rng.randrange(3), seconds=22)


async def gateways(run: Run) -> None:
    """Three gateways, each with a member of etcd. Clients turn to another when they lose theirs."""
    run.is_metered = True
    async with run.cluster(Up, gateways=3) as up, run.load(up, CLIENTS):

        async def any_gateway() -> dict:
            return run.rng.choice(await up.nodes(role="gateway"))

        for how, seconds in ("interrupt", 3), ("pause", 14), ("cut", 8):
            async with run.fault(up, None, f"{how} a gateway", [node := await any_gateway()]):
                await up.harm(how, node, seconds)
        for how in "kill", "pause":
            async with run.fault(up, None, f"{how} a coordinator alone", [node := coordinator_of(await any_gateway())]):
                await up.harm(how, node, 5)
        await own_client(run, up, await any_gateway())
        await drain_gateway(run, up, await any_gateway())
        for node in await up.nodes(role="gateway"):  # One of them plans.
            await partners_ready(run, up)
            stage = await up.stage(run.rng.randrange(4))
            async with run.fault(up, "stage", f"kill {node['name']} with stage {stage['stage']}", [node, stage]):
                await asyncio.gather(up.harm("kill", node, 4), up.harm("kill", stage, 4))
        members = run.rng.sample(await up.etcd_members(), 3)
        pids = {words[0]: words[3] for words in map(str.split, (await up.fault("nodes")).splitlines())}
        for name in members:  # One of them leads.
            await partners_ready(run, up)
            stage = await up.stage(run.rng.randrange(4))
            async with run.fault(up, "stage", f"kill {name} with stage {stage['stage']}", [stage]):
                await asyncio.gather(
                    up.harm("kill", {"name": name, "pid": int(pids[name])}, 4), up.harm("kill", stage, 4)
                )
        async with run.fault(up, "etcd", "two of etcd's members down for 12 s", []):
            await up.fault("stop", *members[:2])
            await asyncio.sleep(12)
            await up.fault("resume", *members[:2])
        async with run.fault(up, "etcd", "a member of etcd loses its disk", []):
            await up.fault("wipe", members[0])
            await asyncio.sleep(8)
        stage = await up.stage(run.rng.randrange(4))
        async with run.fault(up, None, "stop a stage while another member is down", [stage]):
            await up.fault("stop", members[1], stage["name"])

            async def is_mended() -> bool:
                return (await up.stage(stage["stage"]))["name"] != stage["name"]

            run.saw("P7", "the member that lost its disk votes again", await eventually(is_mended, 30))
            await up.fault("resume", members[1], stage["name"])


async def slow_syncs(run: Run) -> None:
    """Stages are lost while any sync by a member of etcd takes 0.4 s, as on a disk that others keep busy."""
    if not shutil.which("strace"):
        raise Skipped("strace is not installed")
    words = "strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync", "-einject=fsync,fdatasync:delay_enter=400000"
    async with run.cluster(Up, gateways=3) as up, run.load(up, 20, plain), contextlib.AsyncExitStack() as stack:
        members = [each for each in up.machines[0].processes() if "etcd" in each.name()]
        tracers = [stack.enter_context(subprocess.Popen([*words, f"-p{each.pid}"])) for each in members]
        for each in tracers:
            stack.callback(each.terminate)
        await asyncio.sleep(2)
        for how, stage in ("cut", 0), ("pause", 2):
            await drill(run, up, "stage", how, stage)
        run.saw("", "three members were traced", [each.poll() for each in tracers] == [None] * 3)


async def own_client(run: Run, up: Up, node: dict) -> None:
    request = plain(run.rng, prompt=excerpt(run.rng, 300), seed=run.seed, temperature=1, top_p=1, max_tokens=60)
    request["body"]["ignore_eos"], request["is_plain"] = False, False
    urls = ",".join(sorted(up.urls, key=lambda url: url != node["url"]))
    words = f"--url={urls}", f"--seed={run.seed}", "--temperature=1", "--max-tokens=60", "--no-speculate", "--"
    printed = asyncio.create_task(command(RELAY, "complete", *words, request["body"]["prompt"]))
    asked = asyncio.create_task(run.ask(up, request))
    await asyncio.sleep(4)
    async with run.fault(up, None, "kill a gateway", [node]):
        await up.harm("kill", node, 3)
    *_, last = readings(await asked)
    status, text = await printed
    run.saw("P39", "what `relay complete` printed", [status, text.rstrip("\n")], [0, last.choices[0].text.rstrip("\n")])


async def drain_gateway(run: Run, up: Up, node: dict) -> None:
    halves, here = [psutil.Process(each["pid"]) for each in (node, node["front"])], up.urls.index(node["url"])
    asked = asyncio.create_task(run.ask(up, plain(run.rng, max_tokens=70, speculation="off"), gateway=here))
    await asyncio.sleep(2)
    async with run.fault(up, None, "drain a gateway", [node]):
        signalled = time.time()
        await up.harm("drain", node, 0)
        asking, healths = [], set()
        while time.time() < signalled + SHUTDOWN_DELAY_S + 4 * SIGNAL_S:
            asking.append(asyncio.create_task(run.ask(up, plain(run.rng, max_tokens=4), retries=False, gateway=here)))
            await asyncio.sleep(SIGNAL_S)
            healths.add((await up.call("/health", url=node["url"]))[0])
        answers = [each for request in await asyncio.gather(*asking) for each in readings(request)]
        closed = signalled + SHUTDOWN_DELAY_S
        taken = {each.end for each in answers if each.attempt["sent"] < closed - SIGNAL_S or each.end != "refused"}
        later = {each.attempt["status"] for each in answers if each.attempt["sent"] > closed + SIGNAL_S}
        run.saw("P35", "a draining gateway's /health", [*healths], [503])
        run.saw("P35", "the ends of requests within --shutdown-delay-s", [*taken], ["complete"])
        run.saw("P35", "the answers to later ones", [*later], [503])
        run.saw("P35", "its stream's ends", [each.end for each in readings(await asked)], ["complete"])
        run.saw("P35", "it exits", await eventually(lambda: asyncio.to_thread(lambda: not living(halves)), 90))


async def twins(run: Run) -> None:
    """Twins through each fault of a stage, with etcd and without."""
    async with run.cluster(Up, standby=True) as up, run.load(up, CLIENTS):
        for how, stage in aimed(run, "kill", "kill", "pause", "hang", "cut", "mute", "one-way", "reset"):
            await drill(run, up, "twin", how, stage, run.rng.randrange(2))
        members = await up.etcd_members()
        for how, stage in aimed(run, "kill", "pause"):
            node = await up.stage(stage, run.rng.randrange(2))
            async with run.fault(up, "twin, hampered", f"{how} stage {stage} while etcd is down", [node]):
                await up.fault("stop", *members)
                await up.harm(how, node, 4)
                await up.fault("resume", *members)
        for bound, how in ("twin, restarted", "drain"), ("both twins", "kill"):
            nodes = [await up.stage(run.rng.randrange(4), ring) for ring in range(2)]
            what = f"{how} stages {nodes[0]['stage']} and {nodes[1]['stage']}, one of each twin"
            async with run.fault(up, bound, what, nodes):
                await asyncio.gather(*(up.harm(how, node, 8) for node in nodes))


async def twins_300(run: Run) -> None:
    """Fewer of those faults, under the documents' own load."""
    async with run.cluster(Up, standby=True) as up, run.load(up, 300, steady):
        await asyncio.sleep(15)
        for how, stage in aimed(run, "kill", "pause", "cut"):
            await drill(run, up, "twin", how, stage, run.rng.randrange(2))
        await drill(run, up, "twin, restarted", "drain", run.rng.randrange(4), run.rng.randrange(2))


async def overlapping(run: Run, up: Up, count: int) -> None:
    """A fault every few seconds, of any stage or gateway, while earlier ones last. No time is promised for this."""
    harmed: set[str] = set()

    async def one(how: str, node: dict, seconds: float, other: dict) -> None:
        harmed.add(node["name"])
        at, urls = time.time(), [node["url"]] * bool(node["url"])
        with contextlib.suppress(ProcessLookupError, RuntimeError):  # It may have ended since it was listed.
            await up.harm(how, node, seconds, other)
        harmed.discard(node["name"])
        until = time.time() + RESTART_S
        run.write("fault", bound=None, what=f"{how} {node['name']}", at=at, until=until, gateways=urls)

    hows = "kill", "stop", "pause", "cut", "mute", "cut-link", "one-way", "reset", "delay"
    async with run.fault(up, None, "faults that overlap", [], may_stall=True, count=0), asyncio.TaskGroup() as group:
        for _ in range(count):
            nodes = [node for node in await up.nodes() if node["role"] in ("stage", "gateway")]
            if len(nodes := [node for node in nodes if node["name"] not in harmed]) > 1:
                node, other = run.rng.sample(nodes, 2)
                node = coordinator_of(node) if run.rng.random() < 0.5 else node
                group.create_task(one(run.rng.choice(hows), node, run.rng.uniform(0.3, 8), other))
            await asyncio.sleep(run.rng.uniform(0.5, 6))


async def random(run: Run) -> None:
    """Twins and three gateways on links that lose packets, through faults that overlap."""
    run.write("scenario", also=["P100"])
    run.is_metered = True
    async with run.cluster(Up, "--profile=lossy", standby=True, gateways=3) as up, run.load(up, 30):
        await overlapping(run, up, 30)


async def other_model(run: Run, kind: str, *flags: str) -> None:
    run.write("scenario", also=["P16", "P17"])
    run.model = str(run.folder / kind)
    await must(sys.executable, Path(__file__).parents[1] / "models.py", kind, run.model, TOY, limit_s=180)
    async with run.cluster(Up, *flags, standby=True) as up:
        await rewritten_turn(run, up, "P67" if kind == "hybrid" else None)
        async with run.load(up, 16):
            for how, stage in aimed(run, "kill", "pause"):
                await drill(run, up, None, how, stage, run.rng.randrange(2), seconds=4)
            run.saw("", "drafts accepted", await up.metric("vllm:spec_decode_num_accepted_tokens_total"))
            await overlapping(run, up, 12)


async def rewritten_turn(run: Run, up: Up, promise: str | None) -> None:
    prompt = (await up.call("/tokenize", {"prompt": excerpt(run.rng, 20000)}))[1]["tokens"]
    kept = run.rng.randrange(600, 2900)
    await run.ask(up, plain(run.rng, prompt=prompt[:3000], max_tokens=8, user="t0"))
    turn = await run.ask(up, plain(run.rng, prompt=prompt[:kept] + prompt[3000:3200], max_tokens=8, user="t0"))
    *_, last = readings(turn)
    if promise:
        run.saw(promise, f"tokens recomputed, of {kept} already sent", kept - last.cached_tokens, at_most=511)


async def hybrid(run: Run) -> None:
    """A tiny Qwen3.5 with its MTP head, on twins."""
    await other_model(run, "hybrid")


async def windowed(run: Run) -> None:
    """A tiny Gemma 3 with an EAGLE-3 head, on twins."""
    await other_model(run, "windowed", f"--draft-model={run.folder / 'windowed' / 'head'}")


async def streak(run: Run) -> None:
    """Five stages are killed, each as soon as the ring has mended. The same few streams meet them all."""
    async with run.cluster(Up, "--profile=lan,layer_step_ms=5") as up:

        async def has_mended() -> bool:
            (ring,) = (await up.status())["rings"]
            return ring["state"] == "serving" and ring["generation"] > generation

        async with (
            run.load(up, 4, lambda rng: plain(rng, max_tokens=400, speculation="off") | {"is_never_cut_by": "P98"}),
            run.fault(up, "second fault", "five stages are killed in a row", await up.nodes(url=None), count=5),
        ):
            for _ in range(5):
                generation = (await up.status())["rings"][0]["generation"]
                await up.harm("kill", await up.stage(run.rng.randrange(4)), 0)
                run.saw("P4", "the ring mends", await eventually(has_mended, 60))
