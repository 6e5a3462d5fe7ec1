"""What the accounts cost short requests: python experiments/tenants/short.py [SECONDS [PORT]]

It imports nothing of Relay's, so any release's Python can run it.
"""

import asyncio
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import aiohttp

CLIENTS, WARM_UP_S = 32, 5


async def measure(state: Path, seconds: int, port: int) -> None:
    numbers = itertools.count()

    async def is_serving() -> bool:
        with suppress(aiohttp.ClientError):
            async with http.get("/health") as reply:
                return reply.ok
        return False

    async def answers_until(end_s: float) -> int:
        answers = 0
        while time.monotonic() < end_s:
            body = {"prompt": f"{next(numbers)} def f(", "max_tokens": 4, "ignore_eos": True, "user": "acme"}
            async with http.post("/v1/completions", json=body, raise_for_status=True) as reply:
                await reply.read()
            answers += 1
        return answers

    async def answers_in(span_s: float) -> int:
        return sum(await asyncio.gather(*map(answers_until, [time.monotonic() + span_s] * CLIENTS)))

    async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as http, asyncio.timeout(seconds + 300):
        while not await is_serving():  # noqa: ASYNC110
            await asyncio.sleep(0.2)
        early, counted = await answers_in(WARM_UP_S), await answers_in(seconds)
    await asyncio.sleep(WARM_UP_S)  # For the last writes.
    for each in sorted((state / "accounts").iterdir()):
        print(f"{each.name}: {each.stat().st_size / 1e6:.1f} MB")
    print(f"{early + counted} requests, and {counted / seconds:.1f} answers a second")


def main(seconds: int = 60, port: int = 8000) -> None:
    with tempfile.TemporaryDirectory() as state:
        flags = f"--state-dir={state}", f"--port={port}", f"--node-port={port + 1}"
        command = sys.executable, "-m", "relay", "serve", "toy", *flags
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as serving:
            try:
                asyncio.run(measure(Path(state), seconds, port))
            finally:
                serving.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
