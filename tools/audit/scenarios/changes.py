"""Models, settings and the release change under load, while nodes fail. These need root."""

import asyncio
import json
import os
import signal
import sys
import time
from pathlib import Path

from clusters import CITIES, RELAY, Machine, Machines, command, coordinator_of, eventually, must
from replies import COMPLETIONS
from run import TOY, Run
from scenarios.machines import COST, power_cut
from workload import mixed, plain

TWO_RINGS = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", *CITIES], "node_flags": COST}
CHANGE_S = 240
LATER_BUILD = """
import pathlib, sys
from tools.later_build import later_build
later_build(pathlib.Path(sys.argv[1]))
"""


class Operator:
    """Changes what a cluster serves. Its clients never retry, and use a front that is never harmed."""

    def __init__(self, run: Run, cluster: Machines) -> None:
        self.run, self.cluster, self.names = run, cluster, ["toy"]
        self.tuned = str(run.folder / "tuned")

    async def prepare(self) -> None:
        run, cluster = self.run, self.cluster
        token = await cluster.admin(cluster.machines[0], "token", "--front")
        self.front = cluster.add("sydney", "join", token, "--front")
        await must(sys.executable, Path(__file__).parents[1] / "models.py", "tuned", self.tuned, TOY, limit_s=180)
        await cluster.started()
        await eventually(cluster.is_home, 30)
        run.other_models, run.is_metered = [self.tuned], True
        run.write("scenario", stock_promises="P90")
        run.write("model", name="toy", model="toy", at=0, until=0)

    def stock(self, rng) -> dict:
        request = mixed(rng)
        request["body"]["model"] = rng.choice(self.names)
        return request | {"is_stock": True, "retries": False, "gateway": self.cluster.urls.index(self.front.url)}

    async def change(self, gateway: Machine, *words: object) -> None:
        status, said = await command(*self.cluster.on(gateway, *words), limit_s=CHANGE_S)
        self.run.saw("P90", f"`relay {words[0]} {words[1]}` fails with", status != 0 and said[-300:], False)

    async def pools(self, gateway: Machine) -> list[dict]:
        return json.loads(await self.cluster.admin(gateway, "model", "list", "--json"))

    async def has_moved_a_worker(self) -> bool:
        return len({node.get("pool") for node in await self.cluster.nodes() if not node["url"]} - {None}) > 1

    async def replace(self, model: str, gateway: Machine, what: str, victims=(), during=None, after=None) -> None:
        """`during` strikes once a worker has moved, and `after` while the old model's streams finish."""
        async with self.run.fault(self.cluster, None, f"the model is replaced, {what}", list(victims)):
            at = time.time()
            changing = asyncio.create_task(self.change(gateway, "model", "replace", "toy", model))
            changing.add_done_callback(
                lambda _: self.run.write("model", name="toy", model=model, at=at, until=time.time())
            )
            if during:
                self.run.saw("", f"a worker moved before {what}", await eventually(self.has_moved_a_worker, 90))
                await during()
            await changing
            if after:
                await after()
        await asyncio.sleep(5)


async def replacements(run: Run) -> None:
    """Two models of one shape take turns under one name, with a fault in each change."""
    async with run.cluster(Machines, **TWO_RINGS) as cluster:
        await (operator := Operator(run, cluster)).prepare()
        commanded, other, third = run.rng.sample(cluster.consoles(), 3)

        async def kill_an_old_stage() -> None:
            os.kill(old["pid"], signal.SIGKILL)

        async def reboot_a_gateway() -> None:
            cluster.power_off(other)
            await asyncio.sleep(4)
            other.start()

        async def kill_the_nearest_coordinator() -> None:
            os.kill(coordinator["pid"], signal.SIGKILL)

        asked = {"prompt": "def main(", "seed": run.seed, "ignore_eos": True, "return_token_ids": True}
        _, begun, _ = await cluster.call(COMPLETIONS, asked | {"max_tokens": 8}, limit_s=30)
        async with run.load(cluster, 20, operator.stock):
            old = await cluster.stage(run.rng.randrange(4))
            await operator.replace(operator.tuned, commanded, "and an old stage is killed", after=kill_an_old_stage)
            for how, more in ("with", {"system_fingerprint": begun["system_fingerprint"]}), ("without", {}):
                resume = {"token_ids": begun["choices"][0]["token_ids"], **more}
                status, *_ = await cluster.call(COMPLETIONS, asked | {"max_tokens": 16, "resume": resume}, limit_s=30)
                run.saw("P111", f"the old model's stream is resumed {how} its fingerprint", status, 400)
            victims = await cluster.nodes_of(other)
            await operator.replace("toy", third, "and a gateway loses power", victims, during=reboot_a_gateway)
            (coordinator,) = map(coordinator_of, await cluster.nodes(role="gateway", site="sydney"))
            await operator.replace(
                operator.tuned, commanded, "and a coordinator is killed", after=kill_the_nearest_coordinator
            )
        await asyncio.sleep(2)
        await power_cut(run, cluster, None, "power cut of every machine", *cluster.machines)
        await asyncio.gather(*(run.ask(cluster, plain(run.rng, max_tokens=40)) for _ in range(12)))


async def settings(run: Run) -> None:
    """Settings of both kinds, changes that cannot work, and a second model that comes and goes."""
    async with run.cluster(Machines, **TWO_RINGS) as cluster:
        await (operator := Operator(run, cluster)).prepare()
        first, second, third = run.rng.sample(cluster.consoles(), 3)

        async def state(gateway: Machine) -> list:
            pools = [[each["pool"], each["state"]] for each in await operator.pools(gateway)]
            return [await cluster.admin(gateway, "config", "list"), pools]

        async with run.load(cluster, 20, operator.stock):
            before = await state(first)
            for words in (
                ("model", "replace", "toy", run.folder / "nothing"),
                ("model", "replace", "toy", operator.tuned, "--stages=9"),
                ("model", "remove", "toy"),
                ("config", "set", "max-queue-s=200", "stall-s=-1"),
                ("config", "set", "max-queue-s=200", "stages=9"),
            ):
                status, _ = await command(*cluster.on(first, *words))
                what = f"`relay {words[0]} {words[1]}` with {Path(words[-1]).name} is refused, and changes nothing"
                run.saw("P90", what, [status not in (0, None), await state(first) == before], [True, True])

            node = await cluster.stage(run.rng.randrange(4))
            async with run.fault(cluster, "stage", "a live setting changes as a stage is killed", [node]):
                os.kill(node["pid"], signal.SIGKILL)
                await operator.change(second, "config", "set", "max-queue-s=400")

            async with run.fault(cluster, None, "a second model is added, loses a stage, and is removed", []):
                at, ours = time.time(), node["pool"]
                await operator.change(third, "model", "add", operator.tuned, "--name=other", "--stages=2")
                run.write("model", name="other", model=operator.tuned, at=at, until=time.time())
                operator.names.append("other")
                await asyncio.sleep(15)
                theirs = [each for each in await cluster.nodes() if each.get("pool") not in (None, ours)]
                run.write("no ring", name="other", at=time.time(), until=time.time() + 20)  # It has no spare.
                os.kill(run.rng.choice(theirs)["pid"], signal.SIGKILL)
                await asyncio.sleep(20)
                operator.names.remove("other")
                await operator.change(first, "model", "remove", "other")
                asked = {"model": "other", "prompt": "a", "max_tokens": 1}
                answers = [(await cluster.call(COMPLETIONS, asked, url=url))[0] for url in cluster.urls]
                run.saw("P90", "answers for a model that was removed", answers, [404] * len(answers))

            old = await cluster.stage(run.rng.randrange(4))
            async with run.fault(cluster, None, "the workers' settings change, and an old stage is killed", []):
                changing = asyncio.create_task(operator.change(second, "config", "set", "kv-cache-tokens=60000"))
                run.saw("", "a worker moved for the setting", await eventually(operator.has_moved_a_worker, 90))
                os.kill(old["pid"], signal.SIGKILL)
                await changing
        before = await state(first)
        run.saw(
            "P90", "the settings that were set are listed", [each in before[0] for each in ("400", "60000")], [True] * 2
        )
        await power_cut(run, cluster, None, "power cut of every machine", *cluster.machines)
        for gateway in cluster.consoles():
            run.saw("P8", f"{gateway.folder.name}'s settings and models after that", await state(gateway), before)


async def rolling(run: Run) -> None:
    """Every machine in turn takes the next release. Clients stand for a load balancer: they retry only a refusal."""
    await must(sys.executable, "-c", LATER_BUILD, later := run.folder / "later")
    run.is_metered = True
    async with run.cluster(Machines, **TWO_RINGS) as cluster:
        await eventually(cluster.is_home, 30)
        (protocol,) = {node["protocol"] for node in await cluster.nodes()}
        async with run.load(cluster, 20, lambda rng: mixed(rng) | {"is_never_cut_by": "P89"}):
            for machine in run.rng.sample(cluster.machines, len(cluster.machines)):
                await eventually(cluster.has_partners, 20)
                what = f"{machine.folder.name} is upgraded"
                async with run.fault(cluster, "handover", what, await cluster.nodes_of(machine)):
                    machine.process.terminate()
                    run.saw("P93", f"exit status as {what}", await asyncio.to_thread(machine.process.wait, 120), 0)
                    at = machine.words.index(RELAY)
                    machine.words[at:at] = "env", f"PYTHONPATH={later}"
                    machine.start()
        run.saw("P89", "protocols at the end", [*{node["protocol"] for node in await cluster.nodes()}], [protocol + 1])
