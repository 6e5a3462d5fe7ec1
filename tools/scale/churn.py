"""Gateways with little processor time have many requests to copy and to add up. Does etcd go on answering?

Each agent is held, together with its accounts process, to a share of a processor, so that a few gateways are
as busy as many would be. Then each is given a usage log that the others lack, and all are asked for usage.
"""

import secrets
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from random import Random
from typing import NamedTuple

import msgspec
import psutil

from relay.accounts import write_log
from relay.accounts.database import FILE, Database
from relay.accounts.holders import COPIES, new_usage_log
from relay.accounts.totals import LINE, Counts, Heading, Row, Usage, day_of
from relay.cluster.joining.client import ControlServers, NoAnswerError
from tools.machines import Machine
from tools.scale.cluster import HollowCluster
from tools.scale.options import Pace
from tools.scale.run import await_forming
from tools.scale.starving import held_together_to

TENANTS, ROWS_A_VERSION = 10_000, 20
HELD_BEFORE_S, LOOK_EVERY_S = 20, 10
MOST_LOG_MB = 64
READ_TIMEOUT_S = 3.0
READ_OF_ETCD = b'{"key":"cmVsYXkvcGxhbm5lcg=="}'


class ChurnFigures(NamedTuple):
    reads: int = 0  # Of etcd, through each gateway.
    failed_reads: int = 0
    lapsed: int = 0
    wrong_totals: int = 0  # Or refused. Each gateway is asked at the start, and again at the end.
    misplaced_usage_logs: int = 0  # At the end, those that are not whole on exactly three gateways.
    most_log_mb: int = 0
    most_agent_mb: int = 0

    @property
    def has_passed(self) -> bool:
        faults = self.failed_reads + self.lapsed + self.wrong_totals + self.misplaced_usage_logs
        return not faults and self.most_log_mb <= MOST_LOG_MB


class Churn:
    def __init__(self, cluster: HollowCluster, tell: Callable[[str], None]) -> None:
        self._cluster, self._tell = cluster, tell
        self._reads: list[bool] = []
        self._log_bytes = self._agent_bytes = 0
        self._usage_logs: dict[str, int] = {}  # With their versions.
        self._requests = Counter[str]()  # By tenant.

    def run(self, first_port: int | None, share: float, requests: int, seconds: int) -> ChurnFigures:
        cluster, gateways = self._cluster, self._cluster.gateways
        cluster.start_gateways(TENANTS, ["--front-processes=1"])
        cluster.start_workers(Pace(), first_port)
        await_forming(cluster, self._tell)
        lapsed_before = cluster.lapses()
        with ThreadPoolExecutor(len(gateways)) as threads:
            with held_together_to(share, list(map(_agent_and_accounts, gateways))):
                self._watch(f"Each agent and its accounts share {share} of a processor", HELD_BEFORE_S)
                for gateway in gateways:
                    self._write_usage_log(gateway, requests // len(gateways))
                first_totals = threads.map(self._is_exact, gateways)
                self._watch(f"The usage logs have {self._requests.total():,} requests", seconds)
            totals = [*first_totals, *threads.map(self._is_exact, gateways)]
        return ChurnFigures(
            len(self._reads),
            self._reads.count(False),
            cluster.lapses() - lapsed_before,
            totals.count(False),
            self._misplaced_usage_logs(),
            self._log_bytes >> 20,
            self._agent_bytes >> 20,
        )

    def _write_usage_log(self, gateway: Machine, requests: int) -> None:
        """Each request keeps a line, as if it had moved between coordinators. No other kind costs as much."""
        rng, day, usage_log = Random(gateway.name), day_of(time.time()), new_usage_log(gateway.name)
        entries = []
        for number in range(requests):
            heading = Heading(day, f"t{rng.randrange(TENANTS)}", "toy")
            row = Row(heading, Counts(1, 500, 0, 500), LINE + secrets.token_hex(12), is_final=True)
            entries.append((1 + number // ROWS_A_VERSION, row))
            self._requests[heading.tenant] += 1
        with closing(Database(gateway.folder.accounts)) as database:
            self._usage_logs[usage_log] = database.write(usage_log, 0, entries[-1][0], entries, {})

    def _is_exact(self, gateway: Machine) -> bool:
        began_s, done = time.monotonic(), gateway.operate("usage", "--json", "--strict")
        self._tell(f"{gateway.name} took {time.monotonic() - began_s:.1f} s for usage {done.stderr}".strip())
        due = [Usage(tenant, "toy", n, 500 * n, 0, 500 * n) for tenant, n in sorted(self._requests.items())]
        return not done.returncode and msgspec.json.decode(done.stdout, type=list[Usage]) == due

    def _misplaced_usage_logs(self) -> int:
        copies = Counter[tuple[str, int]]()
        for gateway in self._cluster.gateways:
            with closing(Database(gateway.folder.accounts)) as database:
                copies.update(database.versions().items())
        return sum(copies[each] != COPIES for each in self._usage_logs.items())

    def _watch(self, what: str, seconds: int) -> None:
        self._tell(what)
        coordinator = self._cluster.gateways[0].folder.gateway
        addresses = [each.address for each in self._cluster.gateways[0].folder.roster.gateways.values()]
        with (
            closing(ControlServers(coordinator, READ_TIMEOUT_S)) as control_servers,
            ThreadPoolExecutor() as threads,
        ):
            for _ in range(seconds // LOOK_EVERY_S):
                reads = threads.map(lambda address: _can_read_etcd(control_servers, address), addresses)
                for _ in range(LOOK_EVERY_S):
                    time.sleep(1)
                    self._note_sizes()
                self._reads += (answered := list(reads))
                self._tell(f"etcd answers through {sum(answered)} of {len(answered)} gateways")

    def _note_sizes(self) -> None:
        for gateway in self._cluster.gateways:
            self._log_bytes = max(self._log_bytes, write_log.size_of(gateway.folder.accounts / FILE))
            self._agent_bytes = max(self._agent_bytes, psutil.Process(gateway.process.pid).memory_info().rss)


def _agent_and_accounts(gateway: Machine) -> tuple[int, int]:
    accounts = gateway.child("accounts")
    assert accounts, f"see {gateway.log}"
    return gateway.process.pid, accounts.pid


def _can_read_etcd(control_servers: ControlServers, address: str) -> bool:
    """A lease cannot lapse while etcd has no leader, so lapses alone would miss that."""
    with suppress(NoAnswerError):
        return bool(control_servers.send(address, "v3/kv/range", READ_OF_ETCD))
    return False
