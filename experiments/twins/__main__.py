"""Play faults on a cluster that has 300 streams in flight, and print what the streams saw.

    python -m experiments.twins 'kill:*' 'flap:1' [--virtual] [--no-standby] [--workload FILE] [--keep DIR]

In virtual time each drill starts from the same moment of one run. On real processes they follow each other
on one cluster, and every request must end complete and exact. `--keep` saves each drill for `plot`, and on
real processes also the clients' records and when each drill ran.

Drills of cities, of their links and `lossy-*` put the cluster on real packets, where no single node can be
cut off or impaired. So run those two kinds apart.
"""

import argparse
import json
import multiprocessing
import os
from collections.abc import Sequence
from contextlib import ExitStack
from fnmatch import fnmatchcase
from itertools import count, islice
from pathlib import Path

from msgspec.structs import replace

from experiments.twins.drills import FAULT_S, all_drills, wait_until
from experiments.twins.outcome import Arrivals, Played, report
from experiments.twins.real import RealRig
from experiments.twins.rival import Duplicating
from experiments.twins.virtual import VirtualRig, toy_cluster
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.profile import DEFAULT_PROFILE
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import Oracle, prepared_oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.record import write_records
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.traffic.workload import Request
from relay.testbed.wan.network import packet_cluster
from tools.chaos.findings import examine

DRILLS = all_drills()
RAMP_S = 26.0
AFTERMATH_S = 4.0
REST_S = 12.0  # Between drills on one cluster, for its twins to even out again.


def play(name: str, rig: RealRig | VirtualRig, ask: argparse.Namespace) -> Played:
    before, began_s = set(rig.stages().values()), rig.now_s
    note = DRILLS[name].play(rig)
    rig.wait(AFTERMATH_S)
    limit_s = ask.limit_s or (not ask.standby and DRILLS[name].spares_limit_s) or DRILLS[name].limit_s
    return Played(name, began_s, rig.now_s, len(before - set(rig.stages().values())), note, limit_s)


def tell(played: Played, streams: Sequence[Arrivals], keep: Path | None) -> None:
    print(report(played, DRILLS[played.name], streams), flush=True)
    if keep:
        open_then = (s for s in streams if s and s[0][0] < played.ended_s and s[-1][0] > played.began_s - 5)
        arrivals_s = [[round(at_s - played.began_s, 3) for at_s, _ in each] for each in open_then]
        (keep / f"{played.name}.json").write_text(json.dumps(arrivals_s))


def in_virtual_time(
    names: list[str], requests: list[Request], oracle: Oracle, ask: argparse.Namespace
) -> None:
    sim = toy_cluster(Duplicating) if ask.rival else toy_cluster(standby=ask.standby, spares=ask.spares)
    rig = VirtualRig(sim, requests)
    rig.wait(RAMP_S)

    def branch(name: str) -> None:
        before, played = rig.counts(), play(name, rig, ask)
        played = played._replace(note=f"{played.note or ''} {dict(rig.counts() - before)}".strip())
        tell(played, rig.streams(oracle), ask.keep)

    for first in range(0, len(names), ask.jobs):
        context = multiprocessing.get_context("fork")
        branches = [context.Process(target=branch, args=(name,)) for name in names[first : first + ask.jobs]]
        for each in branches:
            each.start()
        for each in branches:
            each.join()


def flood(requests: list[Request], per_s: float, for_s: float) -> Load:
    """Each lap has new tenants, so that no prompt is cached."""
    laps = (replace(r, id=f"{r.id}@{lap}", tenant=f"{r.tenant}@{lap}") for lap in count() for r in requests)
    return Load([replace(each, at=n / per_s) for n, each in enumerate(islice(laps, round(per_s * for_s)))])


def for_real(names: list[str], requests: list[Request], oracle: Oracle, ask: argparse.Namespace) -> None:
    chosen = {
        name: getattr(ask, name)
        for name in ("profile", "standby", "spares", "threads", "state_dir", "max_queue_s")
    }
    options = Options(**chosen)
    with ExitStack() as stack:
        if any(DRILLS[name].needs_packets for name in names):
            cluster, wan = stack.enter_context(packet_cluster(options))
        else:
            cluster, wan = stack.enter_context(local_cluster(options)), None
        rig, load = RealRig(cluster, wan), Load(requests, len(requests), repeat_for_s=float("inf"))
        if ask.flood:
            load = flood(requests, ask.flood, RAMP_S + len(names) * (REST_S + FAULT_S + AFTERMATH_S))
        traffic = stack.enter_context(start_traffic(Gateways((cluster.url,)), load))
        rig.wait(RAMP_S - REST_S)
        wait_until(rig, lambda: ask.flood or traffic.started >= len(requests))
        history = []
        for name in names:
            wait_until(rig, rig.is_whole)
            rig.wait(REST_S)
            history.append(play(name, rig, ask))
        traffic.wind_down()
        records = traffic.records()
    if ask.keep:
        write_records(ask.keep / "records.jsonl", records)
        (ask.keep / "drills.jsonl").write_text("".join(f"{json.dumps(p._asdict())}\n" for p in history))
    for played in history:
        tell(played, [record.arrivals for record in records], ask.keep)
    if ask.flood:
        print(sum(each.exchanges[0].status == 429 for each in records), "requests were refused with a 429")
        records = [each for each in records if each.exchanges[0].status != 429]
    print(*examine(records, oracle.expected, Judge()).lines(), f"load {os.getloadavg()[0]:.0f}", sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("drills", nargs="+", help=f"patterns for: {', '.join(DRILLS)}")
    # Gives runs that repeat exactly; the time that it saves was not measured. Off because it leaves out
    # Python's own time. Turn it on to compare designs. See journal/twins.md.
    parser.add_argument("--virtual", action="store_true")
    # A paused stage leaves a gap of 0.31 s, and not 0.76. Off because this design lost: it cannot cover the
    # first stage, and gives 12.2 tokens a second for 14.0. Turn it on only to repeat that comparison. See
    # journal/twins.md.
    parser.add_argument("--rival", action="store_true", help="send every batch to both twins instead")
    parser.add_argument("--standby", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--profile", default=DEFAULT_PROFILE, help="for real processes")
    parser.add_argument("--workload", default="steady")
    parser.add_argument("--limit-s", type=float, help="the longest gap allowed, in place of each drill's own")
    parser.add_argument("--streams", type=int)
    parser.add_argument("--max-tokens", type=int)
    parser.add_argument("--flood", type=float, help="send so many requests a second, however many are open")
    parser.add_argument("--max-queue-s", type=float, default=Options.max_queue_s)
    parser.add_argument("--jobs", type=int, default=3, help="drills at once, in virtual time")
    parser.add_argument("--threads", type=int)
    parser.add_argument("--state-dir", type=Path)
    parser.add_argument("--keep", type=Path)
    ask = parser.parse_args()
    names = [name for pattern in ask.drills for name in DRILLS if fnmatchcase(name, pattern)]
    if ask.keep:
        ask.keep.mkdir(parents=True, exist_ok=True)
    requests = find_workload(ask.workload, 0, ask.streams, ask.max_tokens)
    (in_virtual_time if ask.virtual else for_real)(names, requests, prepared_oracle(None, requests), ask)


if __name__ == "__main__":
    main()
