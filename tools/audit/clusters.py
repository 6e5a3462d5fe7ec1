"""Starts Relay by its commands, and breaks it from outside: by signals, `relay fault`, disks and packets."""

import asyncio
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import psutil

from wan import CITIES, Wan

RELAY = str(Path(sys.executable).with_name("relay"))
HEAL_S, START_S = 75, 240

# Stops the thread that computes, by ptrace, for as long as this script lives. Heartbeats go on.
HANG = """
import ctypes, psutil, sys, time
pid = int(sys.argv[1])
thread = max((t for t in psutil.Process(pid).threads() if t.id != pid), key=lambda t: t.user_time).id
while psutil.Process(thread).status() != "sleeping":  # Asleep, it does not hold the interpreter's lock.
    pass
assert not any(ctypes.CDLL(None).ptrace(request, thread, None, None) for request in (0x4206, 0x4207))
time.sleep(float(sys.argv[2]))
"""


async def command(*words: object, limit_s: float = 60) -> tuple[int | None, str]:
    """Its exit status, or None if it had to be killed, and what it printed: errors too, if it failed."""
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    process = await asyncio.create_subprocess_exec(*map(str, words), **pipes)
    try:
        out, errors = await asyncio.wait_for(process.communicate(), limit_s)
        return process.returncode, (out + errors * bool(process.returncode)).decode(errors="replace")
    except TimeoutError:
        return None, ""
    finally:
        if process.returncode is None:
            kill(family(process.pid))


async def must(*words: object, limit_s: float = 60) -> str:
    status, said = await command(*words, limit_s=limit_s)
    if status != 0:
        raise RuntimeError(f"{' '.join(map(str, words))[:120]} ended with {status}: {said[-400:]}")
    return said


async def eventually(condition, limit_s: float) -> bool:
    end = time.monotonic() + limit_s
    while not await condition():
        if time.monotonic() > end:
            return False
        await asyncio.sleep(0.25)
    return True


def family(pid: int) -> list[psutil.Process]:
    with contextlib.suppress(psutil.NoSuchProcess):
        return [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]
    return []


def living(processes: list[psutil.Process]) -> list[psutil.Process]:
    def is_alive(process: psutil.Process) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE

    return list(filter(is_alive, processes))


def kill(processes: list[psutil.Process]) -> None:
    """All at one moment, as a power cut would: none sees another go."""
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)


def coordinator_of(gateway: dict) -> dict:
    """Harm to it spares the front, and excuses no broken connection."""
    return gateway | {"front": None, "url": None}


class Machine:
    """One command, with its state folder."""

    def __init__(self, folder: Path, words: list, url: str | None = None) -> None:
        self.folder, self.url, self.words = folder, url, [*map(str, words), f"--state-dir={folder}"]
        self.start()

    def start(self) -> None:
        with self.folder.with_suffix(".out").open("a") as out:
            self.process = subprocess.Popen(
                self.words, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True
            )

    def processes(self) -> list[psutil.Process]:
        return family(self.process.pid) if self.process.poll() is None else []

    def power_off(self) -> None:
        kill(self.processes())
        self.process.wait()

    def begin_a_boot(self) -> None:
        """A disk of etcd is named for the kernel's boot, which here never changes. So it gets another's name."""
        for disk in list(self.folder.glob("etcd/*")):
            disk.rename(disk.with_name(os.urandom(8).hex()))


class Cluster:
    """What can be seen of any cluster. It is *whole* when all its nodes are healthy and all its rings serve."""

    def __init__(self, folder: Path, port: int, model: str, rings: int) -> None:
        self.folder, self.port, self.model, self.rings = folder, port, model, rings
        self.urls: list[str] = []
        self.machines: list[Machine] = []
        self.keys: dict[str, str] = {}  # By tenant.
        self.size = 0  # How many nodes it has when whole.
        folder.mkdir(parents=True)

    async def call(self, path: str, body: object = None, tenant="operator", url=None, headers=(), limit_s=3):
        """The status, the body and the headers. The status is None if there was no answer."""
        headers = self.authorized(tenant) | dict(headers)
        data = body if isinstance(body, bytes | None) else json.dumps(body)
        method, timeout = "GET" if body is None else "POST", aiohttp.ClientTimeout(limit_s)
        try:
            address = (url or self.urls[0]) + path
            async with aiohttp.request(method, address, data=data, headers=headers, timeout=timeout) as reply:
                text = await reply.text()
                return reply.status, json.loads(text) if text.startswith("{") else text, reply.headers
        except (aiohttp.ClientError, TimeoutError):
            return None, {}, {}

    async def admin(self, gateway: Machine, *words: object) -> str:
        return (await must(*self.on(gateway, *words))).strip()

    def authorized(self, tenant: str | None) -> dict[str, str]:
        key = {"Authorization": f"Bearer {self.keys[tenant]}"} if tenant in self.keys else {}
        return key | {"Content-Type": "application/json"}

    async def status(self) -> dict:
        """A gateway is one node here. Its `pid` is its coordinator's, and its `front` is its other half."""
        for url in self.urls:
            code, status, _ = await self.call("/status", url=url)
            if code == 200:
                fronts = {node["url"]: node for node in status["nodes"] if node["role"] == "front"}
                others = (node for node in status["nodes"] if node["role"] != "front")
                return status | {"nodes": [node | {"front": fronts.get(node["url"] or "")} for node in others]}
        return {"ready": False, "nodes": [], "rings": []}

    async def nodes(self, **having: object) -> list[dict]:
        return [node for node in (await self.status())["nodes"] if having.items() <= node.items()]

    async def stage(self, stage: int, ring: int = 0) -> dict:
        return (await self.nodes(ring=ring, stage=stage))[0]

    async def metric(self, name: str, label: str = "", url: str | None = None) -> float:
        """The first gateway's by default, summed over its labels."""
        lines = str((await self.call("/metrics", url=url))[1]).splitlines()
        ours = (line for line in lines if line.startswith((name + "{", name + " ")) and label in line)
        return sum(float(line.split()[-1]) for line in ours)

    async def is_whole(self) -> bool:
        status = await self.status()
        healthy = [node for node in status["nodes"] if node["health"] == "healthy" and psutil.pid_exists(node["pid"])]
        return (
            [ring["state"] for ring in status["rings"]] == ["serving"] * self.rings
            and not any(ring.get("missing_stages") for ring in status["rings"])
            and len(healthy) == len(status["nodes"]) == self.size
            and all([(await self.call("/health", url=url))[0] == 200 for url in self.urls])
        )

    async def has_noticed(self, *words: str) -> bool:
        return any(all(word in notice for word in words) for notice in (await self.status()).get("notices", ()))

    async def has_partners(self) -> bool:
        loads = [load for ring in (await self.status())["rings"] if ring["report"] for load in ring["report"]["loads"]]
        return bool(loads) and all(load["backup"]["is_synced"] for load in loads)

    async def is_home(self) -> bool:
        stages = await self.nodes(role="stage")
        return all(node["site"] == CITIES[node["stage"]] for node in stages) and await self.is_whole()

    async def started(self) -> None:
        async def is_decided() -> bool:
            return not all(machine.processes() for machine in self.machines) or await self.is_whole()

        if not (await eventually(is_decided, START_S) and await self.is_whole()):
            raise RuntimeError(f"the cluster in {self.folder} did not start")

    def logs(self) -> dict[str, str]:
        files = [*self.folder.rglob("*.log"), *self.folder.glob("*.out")]
        return {str(file.relative_to(self.folder)): file.read_text(errors="replace") for file in files}

    def close(self) -> None:
        for machine in self.machines:
            machine.power_off()


class Up(Cluster):
    """`relay up`: four emulated cities."""

    async def start(self, *flags: object, gateways: int = 1, spares: int = 1) -> None:
        self.urls, self.size = [f"http://127.0.0.1:{self.port}"], 4 * (self.rings + spares) + gateways
        words = [RELAY, "up", f"--port={self.port}", "--threads=1", f"--gateways={gateways}", f"--spares={spares}"]
        words += [] if self.model == "toy" else [f"--model={self.model}"]
        self.machines = [Machine(self.folder / "up", [*words, *flags])]
        await self.started()
        self.urls += [node["url"] for node in await self.nodes(role="gateway") if node["url"] != self.urls[0]]
        await self.started()

    def consoles(self) -> list[Machine]:
        return self.machines

    def on(self, machine: Machine, *words: object) -> list:
        return [RELAY, *words, f"--state-dir={machine.folder}"]

    async def fault(self, *words: object) -> str:
        return await must(RELAY, "fault", *words, f"--url={self.urls[0]}")

    async def etcd_members(self) -> list[str]:
        rows = map(str.split, (await self.fault("nodes")).splitlines())
        return [name for name, kind, *_ in rows if kind == "etcd"]

    async def harm(self, how: str, node: dict, seconds: float, other: dict | None = None) -> None:
        """Returns after `seconds`, with the harm undone. A node that was killed comes back by itself."""
        signals = {"kill": signal.SIGKILL, "drain": signal.SIGTERM, "interrupt": signal.SIGINT, "pause": signal.SIGSTOP}
        name, halves = node["name"], list(filter(None, [node, node.get("front")]))
        names = [each["name"] for each in halves]
        if how == "hang":
            await must(sys.executable, "-c", HANG, node["pid"], seconds)
            return
        if how in signals:
            for each in halves:
                os.kill(each["pid"], signals[how])
        else:
            neighbour = other and other["name"]
            await self.fault(*{
                "stop": ("stop", *names),
                "reset": ("reset", name),
                "cut": ("cut", name),
                "mute": ("cut", name, "--one-way"),
                "cut-link": ("cut", name, neighbour),
                "one-way": ("cut", neighbour, name, "--one-way"),
                "delay": ("impair", name, "--delay-ms=300"),
            }[how])  # fmt: skip
        await asyncio.sleep(seconds)
        if how == "pause":
            for each in halves:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(each["pid"], signal.SIGCONT)
        elif how == "stop":
            await self.fault("resume", *names)
        elif how not in (*signals, "reset"):
            await self.fault("heal", name)


class Machines(Cluster):
    """`relay serve` and `relay join`, in four network namespaces with real packets between. Clients are in Sydney."""

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self.wan, self._stack, self.node_flags = Wan(f"audit{os.getpid()}"), contextlib.ExitStack(), []
        self.relay = [RELAY]  # The words that run the version which is installed on the machines.

    async def start(self, *flags: object, joiners: list[str], gateways=(), node_flags=(), has_keys=False) -> None:
        """`joiners` and `gateways` name the other machines' cities."""
        self._stack.enter_context(self.wan.up())
        self._stack.enter_context(self.wan.entered("sydney"))
        self.node_flags = list(node_flags)
        self._access = ["--host=0.0.0.0", *([] if has_keys else ["--allow-unauthenticated"])]
        first = self.add("sydney", "serve", self.model, f"--sites={','.join(CITIES)}", *flags)
        self.size = 2 + len(joiners) + 2 * len(gateways) - ("--no-worker" in flags)

        async def admits() -> bool:
            return (await command(*self.on(first, "token")))[0] == 0

        await eventually(admits, START_S)
        for city in gateways:
            self.add(city, "join", await self.admin(first, "token", "--gateway"), "--gateway")
        token = await self.admin(first, "token")
        for city in joiners:
            self.add(city, "join", token)
        if has_keys:
            printed = re.findall(r"relay-[0-9a-f]{32}", first.folder.with_suffix(".out").read_text())
            self.keys = dict(zip(("default", "operator"), printed, strict=True))
        await self.started()

    def add(self, city: str, *words: object, site: str | None = None) -> Machine:
        port = self.port + 10 * len(self.machines)
        url = f"http://{self.wan.address(city)}:{port}" if {"serve", "--gateway", "--front"} & {*words} else None
        own = [f"--site={site or city}", f"--node-port={port + 1}", "--threads=1", *self.addressing(city, url)]
        own += [f"--port={port}", *self._access] if url else []
        line = self._line(city, len(self.machines), *words, *own, *self.node_flags)
        self.machines.append(Machine(self.folder / f"{city}-{len(self.machines)}", line, url))
        self.urls += [url] if url else []
        return self.machines[-1]

    def addressing(self, city: str, _url: str | None) -> list[str]:
        return [f"--advertise={self.wan.address(city)}"]

    def environment(self, _index: int) -> list[str]:
        """Words of the form NAME=VALUE, for every process of the machine that was added in that place."""
        return []

    def _line(self, city: str, index: int, *words: object) -> list:
        variables = self.environment(index)
        return self.wan.inside(city, *["env"] * bool(variables), *variables, *self.relay, *words)

    def on(self, gateway: Machine, *words: object) -> list:
        """The line that runs an operator's command on that machine."""
        city = gateway.folder.name.partition("-")[0]
        return self._line(city, self.machines.index(gateway), *words, f"--state-dir={gateway.folder}")

    def consoles(self) -> list[Machine]:
        """The machines that can now take an operator's command."""
        return [each for each in self.machines if each.url and "--front" not in each.words and each.processes()]

    async def nodes_of(self, *machines: Machine) -> list[dict]:
        pids = {process.pid for machine in machines for process in machine.processes()}
        return [node for node in await self.nodes() if node["pid"] in pids]

    def machine_of(self, node: dict) -> Machine:
        return next(each for each in self.machines if node["pid"] in {process.pid for process in each.processes()})

    def power_off(self, *machines: Machine) -> None:
        kill([process for machine in machines for process in machine.processes()])
        for machine in machines:
            machine.process.wait()

    def retire(self, gateway: Machine) -> None:
        """For good. Its machine has a worker too."""
        self.power_off(gateway)
        self.urls.remove(gateway.url)
        self.size -= 2

    def cut(self, *pairs: tuple[str | None, str | None], loss: float = 100) -> None:
        """From one city to another. None is every city."""
        for source, target in pairs:
            self.wan.set(source, target, loss=loss)

    def close(self) -> None:
        super().close()
        self._stack.close()


class Unequal(Machines):
    """Each machine takes the next of `memory_gb`, as it is added."""

    async def start(self, *flags: object, memory_gb: list[float], **options: object) -> None:
        self.memory_gb = list(memory_gb)
        await super().start(*flags, **options)

    def add(self, city: str, *words: object) -> Machine:
        return super().add(city, *words, f"--memory-gb={self.memory_gb.pop(0)}")


class Alone(Cluster):
    """An unsplit `relay serve` without speculation."""

    async def start(self, *flags: str) -> None:
        self.urls, self.size = [f"http://127.0.0.1:{self.port}"], 2
        words = [RELAY, "serve", self.model, f"--port={self.port}", f"--node-port={self.port + 1}", "--threads=1"]
        self.machines = [Machine(self.folder / "serve", [*words, *flags, "--speculation=off", "--kv-disk-gb=0"])]
        await self.started()
