"""How late do one hop's batches arrive, in order, by each transport, and what does it cost the two ends?

    python -m experiments.transports.hop [--arm NAME]... [--profile NAME]... [--frame-kb 96] [--every-ms 15]

Perth to Brisbane (60 ms), on real packets, at a full ring's pace. Each end is a process. The QUIC arms need
`pip install aioquic qh3`, and the SRT arms Debian's libsrt1.5-openssl.
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.sharedctypes import RawArray
from pathlib import Path

import numpy as np
import uvloop

from experiments.transports.arms import ARMS, NUMBER
from relay.testbed.profile import load_profile
from relay.testbed.wan.network import running_wan
from tools.certificates import issue

WARM_UP_S, MEASURED_S, PATIENCE_S = 4.0, 12.0, 5.0
LOSSES = ("", ",loss_percent=0.1", ",loss_percent=1", ",loss_percent=1,loss_burst=4", ",loss_percent=5")


class Run:
    def __init__(self, arm: str, frame_bytes: int, every_s: float) -> None:
        self.arm, self.frame_bytes, self.every_s = ARMS[arm], frame_bytes, every_s
        self.frames = round((WARM_UP_S + MEASURED_S) / every_s)
        self.sent_s, self.arrived_s = (np.frombuffer(RawArray("d", self.frames)) for _ in range(2))
        self.cpu_s = RawArray("d", 2)

    def measure(self, profile_name: str) -> str:
        profile, context = load_profile(profile_name), multiprocessing.get_context("fork")
        with running_wan(profile) as wan, tempfile.TemporaryDirectory() as folder:
            credentials, host, ends = issue(Path(folder), "node"), wan.places.address("brisbane"), []
            for site, end in (("brisbane", self._receive), ("perth", self._send)):
                with wan.entered(site):
                    ends.append(context.Process(target=lambda end=end: uvloop.run(end(host, credentials))))
                    ends[-1].start()
                time.sleep(1)
            deadline_s = time.monotonic() + WARM_UP_S + MEASURED_S + PATIENCE_S
            while time.monotonic() < deadline_s and not self.arrived_s.all():
                time.sleep(0.1)
            for process in ends:
                process.kill()
        return self._summary(profile.delay_ms("perth", "brisbane"))

    async def _receive(self, host, credentials) -> None:
        def on_frame(frame: bytes) -> None:
            self.arrived_s[NUMBER.unpack_from(frame)[0]] = time.monotonic()
            self.cpu_s[1] = time.process_time() - began_s

        began_s = time.process_time()
        self.keep = await self.arm.serve(host, credentials, on_frame)
        await asyncio.Event().wait()

    async def _send(self, host, credentials) -> None:
        send, body = await self.arm.dial(host, credentials), os.urandom(self.frame_bytes - NUMBER.size)
        await asyncio.sleep(1)
        began_s, cpu_s = time.monotonic(), time.process_time()
        for number in range(self.frames):
            self.sent_s[number] = began_s + number * self.every_s
            await asyncio.sleep(self.sent_s[number] - time.monotonic())
            send(NUMBER.pack(number) + body)
            self.cpu_s[0] = time.process_time() - cpu_s
        await asyncio.Event().wait()

    def _summary(self, delay_ms: float) -> str:
        if not self.arrived_s.all():
            return f"{(self.arrived_s > 0).mean():.0%} came"
        late_ms = (np.maximum.accumulate(self.arrived_s) - self.sent_s) * 1e3 - delay_ms
        late_ms = late_ms[round(WARM_UP_S / self.every_s) :]
        cores = "+".join(f"{cpu_s / (WARM_UP_S + MEASURED_S):.3f}" for cpu_s in self.cpu_s)
        return f"{late_ms.mean():.0f} / {np.percentile(late_ms, 99):.0f} ms, {cores} cores"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arm", action="append", choices=ARMS)
    parser.add_argument("--profile", action="append")
    parser.add_argument("--frame-kb", type=int, default=96)
    parser.add_argument("--every-ms", type=float, default=15)
    arguments = parser.parse_args()
    profiles = arguments.profile or [f"harbourline{loss}" for loss in LOSSES]
    print("mean / p99 lateness, sender+receiver", *profiles, sep=" | ")
    for arm in arguments.arm or ARMS:
        runs = [Run(arm, arguments.frame_kb * 1000, arguments.every_ms / 1e3) for _ in profiles]
        with ThreadPoolExecutor(len(runs)) as pool:
            print(arm, *pool.map(Run.measure, runs, profiles), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
