"""With many API keys, how soon does a change hold, what does it cost, and does a lease lapse?

    python -m experiments.many_keys [KEYS] [CHANGES]

Three gateways and a worker run on loopback. Each time is from the start of the command's process.
"""

import signal
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import httpx
import psutil

from relay.agent.roster.witness import encrypted_parts
from relay.cluster.keys.keyring import new_key
from tools.machines import Machine, Machines

HTTP = httpx.Client(trust_env=False, timeout=30)


def answers(gateways: list[Machine], key: str, status: int) -> bool:
    try:
        return all(
            HTTP.get(f"{g.url}/v1/models", headers={"x-api-key": key}).status_code == status for g in gateways
        )
    except httpx.TransportError:
        return False


def seconds_until(condition: Callable[[], bool], began_s: float) -> float:
    while not condition():
        time.sleep(0.01)
    return time.monotonic() - began_s


def run(machine: Machine, *words: str, given: str = "") -> str:
    done = machine.operate("keys", *words, given=given)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


@contextmanager
def longest_pauses(gateway: Machine, what: str) -> Iterator[None]:
    """Of the event loops of its agent and of its API, as a caller sees them."""
    agent = httpx.Client(verify=gateway.folder.worker.control_server_context(), trust_env=False, timeout=30)
    calls = [
        (agent, f"{gateway.folder.gateway.control_server_urls()[0]}/authority"),
        (HTTP, f"{gateway.url}/health"),
    ]
    longest_s, over = [0.0, 0.0], threading.Event()

    def probe(index: int) -> None:
        while not over.wait(0.02):
            began_s = time.monotonic()
            calls[index][0].get(calls[index][1])
            longest_s[index] = max(longest_s[index], time.monotonic() - began_s)

    threads = [threading.Thread(target=probe, args=(index,), daemon=True) for index in range(2)]
    for thread in threads:
        thread.start()
    yield
    over.set()
    for thread in threads:
        thread.join()
    print(f"  longest pause during {what}: agent {longest_s[0]:.2f} s, gateway {longest_s[1]:.2f} s")


def change_keys(gateways: list[Machine], changes: int) -> None:
    times_s: dict[str, list[float]] = {"create": [], "revoke": []}
    for turn in range(changes):
        began_s, key = time.monotonic(), run(gateways[turn % 3], "create", "someone")
        times_s["create"].append(seconds_until(lambda key=key: answers(gateways, key, 200), began_s))
        began_s, _ = time.monotonic(), run(gateways[(turn + 1) % 3], "revoke", "-", given=key)
        times_s["revoke"].append(seconds_until(lambda key=key: answers(gateways, key, 401), began_s))
    for name, each in times_s.items():
        print(
            f"{name}, until all three obey: median {statistics.median(each):.2f} s, worst {max(each):.2f} s"
        )


def main(count: int = 100_000, changes: int = 20) -> None:
    with tempfile.TemporaryDirectory() as folder, closing(Machines(Path(folder))) as machines:
        first = machines.serve("toy", "--no-worker")
        token = first.token("--gateway")
        gateways = [first, *(machines.join(name, token, "--gateway", "--no-worker") for name in "bc")]
        worker = machines.join("worker", first.token())
        machines.wait_until(lambda: all(each.is_serving() and len(each.nodes()) == 4 for each in gateways))
        keys = [new_key() for _ in range(count)]
        (file := Path(folder) / "keys").write_text(
            "".join(f"{key} t{n % 500}\n" for n, key in enumerate(keys))
        )

        with longest_pauses(first, "the import"):
            began_s, _ = time.monotonic(), run(first, "import", str(file))
            print(f"import of {count:,}: confirmed in {time.monotonic() - began_s:.1f} s")
            machines.wait_until(lambda: all(answers(gateways, key, 200) for key in keys[:30]))
            machines.wait_until(lambda: len(encrypted_parts(worker.folder)) > len(first.folder.keys.shards))
        agents = [psutil.Process(each.process.pid) for each in (first, worker)]
        before = [each.io_counters().write_bytes for each in agents]
        with longest_pauses(first, "the changes"):
            change_keys(gateways, changes)
        written = [
            (each.io_counters().write_bytes - last) / changes / 2000
            for each, last in zip(agents, before, strict=True)
        ]
        print(f"written for each change: {written[0]:.0f} kB by a gateway, {written[1]:.0f} kB by a worker")
        with longest_pauses(first, "the list"):
            began_s, _ = time.monotonic(), run(first, "list", "--json")
            print(f"list: {time.monotonic() - began_s:.1f} s")
        print(f"idle agent: {agents[0].cpu_percent(5):.0f}% CPU, {agents[0].memory_info().rss / 1e6:.0f} MB")
        logs = "".join(log.read_text() for log in Path(folder).glob("*/logs/[gw]*.log"))
        print(f"leases that lapsed: {logs.count('lease lapsed')}")

        gateways[2].process.send_signal(signal.SIGSTOP)
        for _ in range(3):
            began_s, _ = time.monotonic(), run(first, "create", "someone")
            print(f"create, with one gateway's agent frozen: {time.monotonic() - began_s:.1f} s")
        gateways[2].power_off()
        for shard in gateways[2].folder.keys_folder.iterdir():
            shard.unlink()
        began_s = time.monotonic()
        machines.reboot(gateways[2])
        took_s = seconds_until(lambda: answers(gateways, keys[0], 200), began_s)
        print(f"a gateway that lost every key answers {took_s:.1f} s after its start")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
