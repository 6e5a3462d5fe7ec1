"""A front has more than it can do."""

import asyncio
import time

import psutil

from clusters import Up, command
from replies import COMPLETIONS, readings
from run import Run
from scenarios.control import starving
from workload import excerpt, plain

CLIENTS, SURGE = 560, 300  # A front always takes 512 requests, and a ring 1,000.
FEW, SEVERAL = 2, 8  # A key's first four open requests are counted apart.
SURGE_S, RECOVERY_S = 40, 60


async def shedding(run: Run) -> None:
    """One tenant's load surges while the front gets too little of its core. Then a stage is killed too."""
    run.is_metered = True
    run.write("scenario", also=["P405"])
    keys = {tenant: f"key-{run.rng.getrandbits(96):024x}" for tenant in ("flood", "few", "several", "operator")}
    (file := run.folder / "keys").write_text("".join(f"{key} {tenant}\n" for tenant, key in keys.items()))

    async with run.cluster(Up, f"--api-keys={file}", keys=keys) as up:
        asked: list[dict] = []

        async def client(tenant: str, until: asyncio.Event) -> None:
            """It never resumes, and after a refusal it waits as it is told."""
            await asyncio.sleep(6 * run.rng.random())
            while not until.is_set():
                request = plain(
                    run.rng, prompt=excerpt(run.rng, 60), max_tokens=run.rng.randrange(40, 120), user=tenant
                )
                asked.append(request := await run.ask(up, request, retries=False, is_never_cut_by="P405"))
                await asyncio.sleep(float(request["attempts"][0]["retry_after"] or 0))

        def refused(tenant: str, since: float = 0) -> int:
            ours = (each for request in asked if request["body"]["user"] == tenant for each in readings(request))
            return sum(each.attempt["status"] == 429 and each.attempt["sent"] > since for each in ours)

        async def record_of_a_refusal() -> None:
            for name in (f"shed-{number}" for number in range(20)):
                body, headers = {"prompt": "a", "max_tokens": 0, "n": 0}, {"X-Request-Id": name}  # It is never billed.
                if (await up.call(COMPLETIONS, body, "flood", headers=headers, limit_s=30))[0] == 429:
                    await asyncio.sleep(3)
                    status, _ = await command(*up.on(up.machines[0], "explain", name))
                    return run.saw("P117", "the status of `relay explain` for a request that was shed", status, 0)

        is_over, has_ebbed, (gateway,) = asyncio.Event(), asyncio.Event(), await up.nodes(role="gateway")
        async with asyncio.TaskGroup() as group:
            for tenant in ["flood"] * CLIENTS + ["few"] * FEW + ["several"] * SEVERAL:
                group.create_task(client(tenant, is_over))
            await asyncio.sleep(20)
            stage = await up.stage(run.rng.randrange(4))  # The front will be too slow to be asked.
            async with (
                run.fault(up, None, f"a surge at a starved front, and stage {stage['stage']} is killed", [stage]),
                starving(psutil.Process(gateway["front"]["pid"]), stopped_s=0.125, running_s=0.02),
            ):
                for _ in range(SURGE):
                    group.create_task(client("flood", has_ebbed))
                await asyncio.sleep(SURGE_S / 2)
                await record_of_a_refusal()
                await up.harm("kill", stage, SURGE_S / 2)
                has_ebbed.set()
                calm = time.time() + RECOVERY_S
            await asyncio.sleep(calm + 15 - time.time())
            is_over.set()
        run.saw("", "requests that were shed", await up.metric("relay:shed_requests_total"))
        run.saw("P405", "refusals from a minute after the surge", refused("flood", since=calm), 0)
        run.saw("P405", f"refusals of a tenant with {FEW} streams", refused("few"), 0)
        run.saw("P76", f"refusals of a tenant with {SEVERAL} streams, in another's flood", refused("several"), 0)
