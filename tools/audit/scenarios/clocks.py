"""Machines' dates jump. This needs root, and a C compiler."""

import asyncio
import json
import shutil
import struct
from pathlib import Path

from clusters import Machine, Machines, command, eventually, must
from run import Run, Skipped
from scenarios.machines import COST, power_cut
from scenarios.tenants import billed_alone

DAY_S = 86_400
NOTICE_S = 60  # No document bounds this.

# Adds the seconds in a file to the date. Monotonic clocks stay true, and so does etcd, which does not use libc.
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile long none, *ahead_s = &none;
__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("AHEAD_S_FILE"), O_RDONLY);
    ahead_s = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *ahead_s;
    return result;
}
int gettimeofday(struct timeval *out, void *zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}
time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (out) *out = now.tv_sec;
    return now.tv_sec;
}
"""


class Dated(Machines):
    """Each machine has a date of its own."""

    async def start(self, *flags: object, **options: object) -> None:
        (source := self.folder / "shim.c").write_text(SHIM)
        await must("cc", "-shared", "-fPIC", source, "-o", self.folder / "shim.so", "-ldl")
        await super().start(*flags, **options)

    def _file(self, index: int) -> Path:
        if not (file := self.folder / f"ahead-{index}").exists():
            file.write_bytes(struct.pack("l", 0))
        return file

    def environment(self, index: int) -> list[str]:
        return [f"LD_PRELOAD={self.folder / 'shim.so'}", f"AHEAD_S_FILE={self._file(index)}"]

    def set_date(self, machine: Machine, days_ahead: int) -> None:
        with self._file(self.machines.index(machine)).open("r+b") as file:
            file.write(struct.pack("l", days_ahead * DAY_S))


async def clocks(run: Run) -> None:
    """A worker's date, and then gateways', jump ahead and behind and back. Meanwhile a stage loses power."""
    if not shutil.which("cc"):
        raise Skipped("there is no C compiler")
    run.is_metered = True
    run.write("scenario", also=["P404"], usage_promises="P113 P404")
    options = {"gateways": ["melbourne", "brisbane"], "joiners": ["perth", "perth", "sydney"], "node_flags": COST}
    async with run.cluster(Dated, **options) as cluster:

        async def jump(machine: Machine, days: int) -> None:
            before, what = await cluster.nodes(role="stage"), f"{machine.folder.name}'s date is {days:+} days off"
            async with run.fault(cluster, None, what, []):
                cluster.set_date(machine, days)
                await asyncio.sleep(12)
            kept = [[node["pid"] for node in nodes] for nodes in (await cluster.nodes(role="stage"), before)]
            run.saw("P404", f"the stages' processes, once {what}", *kept)

        async def lose_perth(when: str) -> None:
            machine = cluster.machine_of(await cluster.stage(2))
            await power_cut(run, cluster, "stage", f"power cut of stage 2, {when}", machine)

        await eventually(cluster.is_home, 30)
        async with run.load(cluster, 24, lambda rng: billed_alone(rng) | {"is_never_cut_by": "P404"}):
            worker = cluster.machine_of(node := await cluster.stage(2))
            await jump(worker, 40)
            is_named = await eventually(lambda: cluster.has_noticed(f"clock of {node['name']}"), NOTICE_S)
            run.saw("P404", "/status names that clock", is_named)
            for when in "whose date is ahead", "so that the one whose date is ahead takes over":
                await lose_perth(when)
            await jump(worker, 0)
            for gateway, days in zip(run.rng.sample(cluster.consoles(), 2), (5, -1)):
                await jump(gateway, days)
                await lose_perth(f"while a gateway's date is {days:+} days off")
                await run.read_usage(cluster)
                await jump(gateway, 0)
        days = await cluster.admin(cluster.machines[0], "usage", "--by-day", "--json")
        run.saw("", "usage went under three days", len({row["day"] for row in json.loads(days)}) >= 3)
        status, _ = await command(*cluster.on(cluster.machines[0], "usage", "--strict"))
        run.saw("P404", "`relay usage --strict` afterwards", status, 0)
