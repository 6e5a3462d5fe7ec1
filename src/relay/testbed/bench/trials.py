"""Running the trials of a benchmark, each on a fresh cluster unless one was given."""

import itertools
import os
import shutil
import threading
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

from rich.progress import Progress

from relay.testbed.bench.figures import figures, first_token_s, is_timed, speed
from relay.testbed.bench.results import Run, Trial
from relay.testbed.bench.usage import Meter, Usage
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import Oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.record import Record, write_records
from relay.testbed.wan.network import packet_cluster

SAMPLE_S = 0.5


def schedule(
    workloads: Sequence[str], profiles: Sequence[str], arms: Sequence[str], repeats: int
) -> list[Trial]:
    """Arms alternate, so that a machine which slows down slows them all."""
    return [
        Trial(workload, profile, arm, repeat)
        for workload, profile, repeat, arm in itertools.product(workloads, profiles, range(repeats), arms)
    ]


@dataclass(frozen=True)
class Bench:
    target: Options | Gateways
    loads: Mapping[str, Load]  # By workload.
    oracle: Oracle
    out: Path
    progress: Progress
    packets: bool = False  # Whether clusters run on real packets, instead of the link emulator.
    _abandoned: threading.Event = field(default_factory=threading.Event)

    def run_all(self, trials: Sequence[Trial], parallel: int) -> Iterator[Run]:
        with ThreadPoolExecutor(parallel) as pool:
            try:
                yield from pool.map(self._run, trials)
            finally:
                self._abandoned.set()

    def _run(self, trial: Trial) -> Run:
        load = self.loads[trial.workload]
        bar = self.progress.add_task(trial.name, total=load.tokens, start=False)
        with self._serving(trial) as (gateways, roles), start_traffic(gateways, load) as traffic:
            meter = Meter(roles | dict.fromkeys(traffic.pids, "client"))
            self.progress.start_task(bar)
            while traffic.running:
                if self._abandoned.wait(SAMPLE_S):
                    raise CancelledError
                meter.sample()
                self.progress.update(bar, completed=traffic.tokens)
            usage, records, status = meter.usage(), traffic.records(), gateways.status()
        self.progress.remove_task(bar)
        write_records(self.out / f"{trial.name}.jsonl", records)
        return self._judge(trial, records, usage, [ring.report for ring in status.rings] if status else [])

    @contextmanager
    def _serving(self, trial: Trial) -> Iterator[tuple[Gateways, dict[int, str]]]:
        """Where to send the load, and the role of each process of ours behind it."""
        if isinstance(self.target, Gateways):
            yield self.target, {}
            return
        options = replace(self.target, profile=trial.profile, speculation=trial.arm)
        with ExitStack() as stack:
            if self.packets:
                cluster, _ = stack.enter_context(packet_cluster(options))
            else:
                cluster = stack.enter_context(local_cluster(options))
            stage_roles = {node["name"]: _role(node["role"], node["stage"]) for node in cluster.status()}
            roles = {node.pid: stage_roles.get(node.name, node.kind) for node in cluster.nodes() if node.pid}
            yield Gateways(tuple(cluster.gateway_urls)), roles
            shutil.copytree(cluster.log("up").parent, self.out / f"{trial.name}-logs", dirs_exist_ok=True)

    def _judge(self, trial: Trial, records: list[Record], usage: dict[str, Usage], rings: object) -> Run:
        breaches = [Judge().breaches(record, self.oracle.expected(record.request)) for record in records]
        return Run(
            trial=trial,
            requests=len(records),
            exact=sum(r.end == "complete" and not found for r, found in zip(records, breaches, strict=True)),
            ends=dict(Counter(record.end for record in records)),
            breaches=list(itertools.chain(*breaches)),
            figures=figures(records),
            usage=usage,
            load_average=os.getloadavg()[0],
            rings=rings,
            speeds=[speed(record) for record in records if is_timed(record)],
            first_token_waits_s=[first_token_s(record) for record in records if record.arrivals],
        )


def _role(role: str, stage: int | None) -> str:
    return f"stage {stage}" if role == "stage" else role
