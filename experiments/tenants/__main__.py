"""Tenants on real processes, through the HTTP API.

python -m experiments.tenants faults [SEED]      # usage against what clients were told, as nodes fail
python -m experiments.tenants limits             # greedy tenants, through three gateways
python -m experiments.tenants shares             # weights of 4 and 1 on a full ring
python -m experiments.tenants speed WORKLOAD     # 20 streams of weight 4 among 200
python -m experiments.tenants many WORKLOAD      # with the workload's own tenants, and among 10,000
"""

import asyncio
import itertools
import json
import subprocess
import sys
import time
from collections import Counter
from contextlib import asynccontextmanager, suppress
from random import Random
from statistics import median

import aiohttp
import psutil

from experiments.tenants.virtual import OTHERS, heavy_among
from relay.cluster.keys.keyring import digest_of
from relay.system.processes import RELAY
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.synthetic import find_workload

PATIENCE_S = 12  # Without a byte, after which a client turns to another gateway.


class Clients:
    def __init__(self, cluster: LocalCluster, http: aiohttp.ClientSession) -> None:
        self.cluster, self._http = cluster, http
        self.urls = [node.url for node in cluster.nodes() if node.kind == "gateway"]
        command = [*RELAY, "keys", "create", "root", "--admin", f"--state-dir={cluster.state_dir}"]
        self._admin = {"x-api-key": subprocess.check_output(command, text=True).strip()}

    async def admin(self, path: str, body: object = None, gateway: int = 0) -> bytes:
        method, url = "GET" if body is None else "POST", f"{self.urls[gateway]}/{path}"
        async with self._http.request(method, url, json=body, headers=self._admin, timeout=None) as reply:
            assert reply.status == 200, await reply.text()
            return await reply.read()

    async def add(self, tenants: dict[str, dict]) -> None:
        keys = [{"sha256": digest_of(f"key-of-the-tenant-{name}"), "tenant": name} for name in tenants]
        await self.admin("admin/keys/import", {"keys": keys})
        await self.admin(
            "admin/tenants", [{"name": name, "weight": 1} | own for name, own in tenants.items()]
        )
        await asyncio.sleep(3)

    async def stream(self, url: str, tenant: str, body: dict, arrivals: list) -> dict | None:
        """Its usage, if it ends complete. Each token goes into `arrivals`, with its time."""
        body = body | {"stream": True, "stream_options": {"include_usage": True}, "return_token_ids": True}
        asking = {
            "json": body | {"ignore_eos": True},
            "headers": {"x-api-key": f"key-of-the-tenant-{tenant}"},
        }
        with suppress(aiohttp.ClientError):
            async with self._http.post(f"{url}/v1/completions", **asking) as reply:
                async for line in reply.content:
                    chunk = json.loads(line[6:]) if line.startswith(b"data: {") else {}
                    for choice in chunk.get("choices", ()):
                        arrivals += [(token, time.monotonic()) for token in choice["token_ids"]]
                    if chunk.get("usage"):
                        return chunk["usage"]
        return None

    async def speeds(self, requests: list, tenants: list[str]) -> list[float]:
        async def one(request, tenant: str) -> float:
            await asyncio.sleep(request.at)
            got, fields = [], ("prompt", "max_tokens", "temperature", "top_p", "seed")
            assert await self.stream(self.urls[0], tenant, {f: getattr(request, f) for f in fields}, got)
            return (len(got) - 1) / (got[-1][1] - got[0][1])

        return await asyncio.gather(*map(one, requests, tenants))


@asynccontextmanager
async def clients_of(patience_s: float | None = None, **options):
    with local_cluster(Options(**options)) as cluster:
        timeout, connector = aiohttp.ClientTimeout(sock_read=patience_s), aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(timeout=timeout, connector=connector) as http:
            yield Clients(cluster, http)


def harm(cluster: LocalCluster, rng: Random) -> None:
    """Those of the audit's `gateways` and `stages` that touch a stream, in the seed's order."""
    faults = [*itertools.product(("kill", "pause", "drain"), ("gateway", "coordinator", "front", "stage"))]
    faults += itertools.product(("cut", "reset"), ("coordinator", "stage"))
    for how, what in rng.sample(faults, len(faults)):
        coordinator, front = cluster.gateway(number := rng.randrange(3)), cluster.front(number)
        nodes = {
            "gateway": [coordinator, front],
            "coordinator": [coordinator],
            "front": [front],
            "stage": [cluster.stage(number)],
        }
        for node in nodes[what]:
            getattr(cluster, how)(node)
        time.sleep(14 if how == "pause" else 8)
        for node in nodes[what] if how == "pause" else ():
            cluster.resume(node)
        cluster.heal()
        cluster.wait_until(cluster.is_whole)
        time.sleep(2)


async def faults(seed: str = "0") -> None:
    rng, told, others = Random(seed), Counter(), Counter()

    async def client(clients: Clients, harming: asyncio.Task) -> None:
        while not harming.done():
            body = {"prompt": "def f(x):\n" * rng.randrange(1, 12), "max_tokens": rng.randrange(1, 150)}
            body |= {"seed": rng.getrandbits(60), "stop": rng.choice([[], ["\n\n"], ["se"]])}
            got, resume = [], {}
            while not (usage := await clients.stream(rng.choice(clients.urls), "acme", body | resume, got)):
                had = len(resume["resume"]["token_ids"]) if resume else 0
                others.update(broken=len(got) > had, tokens_before_breaks=len(got) - had)
                resume = {"resume": {"token_ids": [token for token, _ in got]}} if got else {}
                await asyncio.sleep(0.2)
            cached = usage["prompt_tokens_details"]["cached_tokens"]
            told.update(requests=1, prompt_tokens=usage["prompt_tokens"], cached_tokens=cached)
            told.update(output_tokens=usage["completion_tokens"])

    async with clients_of(PATIENCE_S, gateways=3, profile="lan", speculation="off") as clients:
        await clients.add({"acme": {}})
        harming = asyncio.create_task(asyncio.to_thread(harm, clients.cluster, Random(seed)))
        await asyncio.gather(harming, *(client(clients, harming) for _ in range(24)))
        print("told", dict(told), dict(others))
        for gateway in range(3):
            print((await clients.admin("admin/usage", gateway=gateway)).decode())


async def ask_greedily(
    clients: Clients, bodies: dict[str, dict], each: int, seconds: float
) -> dict[str, list]:
    """By tenant, the arrivals of each stream that began."""
    streams = {tenant: [] for tenant in bodies}

    async def client(tenant: str, rng: Random) -> None:
        while True:
            body = bodies[tenant] | {"prompt": rng.choices(range(1, 200), k=bodies[tenant]["prompt"])}
            streams[tenant].append(got := [])
            if not await clients.stream(rng.choice(clients.urls), tenant, body, got):
                await asyncio.sleep(rng.random())

    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await asyncio.gather(
                *(client(name, Random(f"{name}{n}")) for n in range(each) for name in bodies)
            )
    return {tenant: [each for each in own if each] for tenant, own in streams.items()}


async def limits() -> None:
    sizes = {"short": (20, 20), "prompts": (1000, 20), "answers": (20, 400), "longer": (20, 1500)}
    bodies = {name: {"prompt": prompt, "max_tokens": most} for name, (prompt, most) in sizes.items()}
    async with clients_of(gateways=3, profile="lan", stages=1, spares=0) as clients:
        await clients.add(
            {name: {"tokens_per_minute": 12_000} for name in sizes} | {"few": {"max_streams": 5}}
        )
        began_s, bodies = time.monotonic(), bodies | {"few": {"prompt": 20, "max_tokens": 60}}
        streams = await ask_greedily(clients, bodies, 18, 180)
    for name, (prompt, _) in sizes.items():
        times = [at_s - began_s for each in streams[name] for _, at_s in (*each[:1] * prompt, *each)]
        print(name, [round(sum(at // 60 == n for at in times) / 12_000, 2) for n in range(3)], "of the limit")
    edges = sorted(edge for each in streams["few"] for edge in ((each[0][1], 1), (each[-1][1], -1)))
    print(
        "few: at most", max(itertools.accumulate(step for _, step in edges)), "at once, of", len(edges) // 2
    )


async def shares(*names: str) -> None:
    """A ring is full of prompts, of pages, or of streams."""
    cases = {
        "prompts": ((200, 40), 100, {}),
        "pages": ((200, 150), 100, {"kv_cache_tokens": 8192}),
        "streams": ((10, 150), 300, {}),
    }
    for name in names or cases:
        (prompt, most), each, options = cases[name]
        async with clients_of(profile="lan,layer_row_us=200", stages=1, spares=0, **options) as clients:
            await clients.add({"gold": {"weight": 4}, "plain": {}})
            bodies, since_s = (
                {n: {"prompt": prompt, "max_tokens": most} for n in ("gold", "plain")},
                time.monotonic() + 20,
            )
            streams = (await ask_greedily(clients, bodies, each, 90)).values()
        gold, plain = (sum(at_s > since_s for each in own for _, at_s in each) for own in streams)
        print(f"{name}: {gold} and {plain} output tokens, {gold / plain:.2f} times", flush=True)


async def speed(workload: str, repeats: str = "3") -> None:
    requests, heavy = find_workload(workload, 0, OTHERS + 20, None), heavy_among(20)
    tenants = ["heavy" if number in heavy else each.tenant for number, each in enumerate(requests)]
    for weight in (1, 4) * int(repeats):
        async with clients_of(spares=0) as clients:
            await clients.add({name: {} for name in tenants} | {"heavy": {"weight": weight}})
            found = await clients.speeds(requests, tenants)
        ours, theirs = (
            median(s for n, s in enumerate(found) if (n in heavy) == own) for own in (True, False)
        )
        print(
            f"weight {weight}: {ours:.2f} and {theirs:.2f} tokens a second, {ours / theirs:.2f}", flush=True
        )


async def many(workload: str, repeats: str = "3") -> None:
    requests = find_workload(workload, 0, None, None)
    tenants = [each.tenant for each in requests]
    for count in (0, 10_000) * int(repeats):
        async with clients_of(spares=0) as clients:
            idle = {f"idle{n}": {"weight": 1 + n % 4, "max_streams": 9} for n in range(count)}
            await clients.add({name: {} for name in tenants} | idle)
            kinds = "gateway", "front"
            nodes = {
                each.kind: psutil.Process(each.pid) for each in clients.cluster.nodes() if each.kind in kinds
            }
            before = {kind: sum(each.cpu_times()[:2]) for kind, each in nodes.items()}
            found = await clients.speeds(requests, tenants)
            cpu_s = {kind: round(sum(each.cpu_times()[:2]) - before[kind], 1) for kind, each in nodes.items()}
            size = len(await clients.admin("metrics"))
        print(
            f"{count} more: {median(found):.2f} tokens a second, CPU {cpu_s}, {size} B of metrics", flush=True
        )


if __name__ == "__main__":
    commands = {each.__name__: each for each in (faults, limits, shares, speed, many)}
    asyncio.run(commands[sys.argv[1]](*sys.argv[2:]))
