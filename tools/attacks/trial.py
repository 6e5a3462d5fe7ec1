"""One attack on a fresh cluster, and what another tenant saw of it."""

import os
import resource
import tempfile
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import NamedTuple

import httpx
import psutil
import uvloop
from msgspec import Struct
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from relay.gateway.own_key import OwnKey
from relay.system.processes import LOOPBACK
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.record import Record
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.traffic.workload import Request
from tools.attacks.attacker import Attack, carry_out
from tools.attacks.catalogue import ANY_FINGERPRINT, ATTACKS, KEY, OPERATORS_KEY
from tools.attacks.intruders import Intrusion, Target, intrude
from tools.certificates import issue

VICTIM_KEY = "key-of-the-victim"
VICTIM_PERIOD_S = 0.5
VICTIM_TOKENS = 40
MEMORY_PERIOD_S = 0.1

MAX_GAP_S = 1.0
MAX_FIRST_TOKEN_S = 2.0
MAX_GATEWAY_MB = 600


class Outcome(Struct, frozen=True):
    attack: str
    requests: int
    exact: int  # Neither refused nor cut short, and the reference's tokens.
    tokens_per_s: float  # Of the median request. The next two are of the worst.
    gap_s: float
    first_token_s: float
    gateway_mb: int  # At its peak, with its helper processes.
    stage_growth_mb: int  # The most that any stage's own process gained, its KV cache included.
    loop_lag_ms: float  # A bound on 99% of the gateway's samples.
    attacker_got: dict[str, int]
    stages_kept: bool

    @property
    def held(self) -> bool:
        return (
            self.exact == self.requests
            and self.stages_kept
            and self.gap_s <= MAX_GAP_S
            and self.first_token_s <= MAX_FIRST_TOKEN_S
            and self.gateway_mb < MAX_GATEWAY_MB
        )


class _Memory(NamedTuple):
    gateway_bytes: int
    stage_growth_bytes: int


def victim_requests(seconds: float, seed: int) -> list[Request]:
    """New prompts all through the attack, so that first tokens are timed as well as gaps."""
    requests = find_workload("steady", seed, round(seconds / VICTIM_PERIOD_S), VICTIM_TOKENS)
    return [replace(request, at=index * VICTIM_PERIOD_S) for index, request in enumerate(requests)]


def run_trial(
    name: str, profile: str, requests: Sequence[Request], expected: Mapping[str, list[int]]
) -> Outcome:
    attack, seconds = ATTACKS[name], requests[-1].at + VICTIM_PERIOD_S
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most_files, 2**16), most_files))
    with _cluster_of_two_tenants(profile, attack) as cluster, _watch_memory(cluster) as samples:
        run_attack, stages = _aimed(attack, cluster), _stages(cluster)
        gateways = Gateways((cluster.url,), VICTIM_KEY)
        with start_traffic(gateways, Load(requests)) as traffic:
            statuses = run_attack(seconds)
            records = traffic.records()
        stages_kept = _stages(cluster) == stages
        metrics = httpx.get(f"{cluster.url}/metrics", auth=OwnKey(cluster.url), timeout=60)
        lag_ms = _loop_lag_ms(metrics.raise_for_status().text)
    served = [record for record in records if record.token_ids]
    return Outcome(
        attack=name,
        requests=len(records),
        exact=sum(r.end == "complete" and r.token_ids == expected[r.request.id] for r in records),
        tokens_per_s=median([len(r.token_ids) / (r.ended_s - r.sent_s) for r in served] or [0]),
        gap_s=max((b - a for record in served for a, b in pairwise(_token_times(record))), default=0),
        first_token_s=max((_token_times(record)[0] - record.sent_s for record in served), default=0),
        gateway_mb=max(each.gateway_bytes for each in samples) // 10**6,
        stage_growth_mb=max(each.stage_growth_bytes for each in samples) // 10**6,
        loop_lag_ms=lag_ms,
        attacker_got=dict(sorted(statuses.items())),
        stages_kept=stages_kept,
    )


def _aimed(attack: Attack | Intrusion, cluster: LocalCluster) -> Callable[[float], Counter[str]]:
    port = httpx.URL(cluster.url).port or 0
    if isinstance(attack, Attack):
        body, key = {"prompt": "a", "max_tokens": 1}, {"Authorization": f"Bearer {KEY}"}
        reply = httpx.post(f"{cluster.url}/v1/completions", json=body, headers=key, timeout=60)
        fingerprint = reply.raise_for_status().json()["system_fingerprint"].encode()
        payloads = [each.replace(ANY_FINGERPRINT.encode(), fingerprint) for each in attack.payloads()]
        return lambda seconds: uvloop.run(carry_out(attack, payloads, port, seconds))
    nodes = cluster.status()
    stage = next(node for node in nodes if node["stage"] == 1)
    sockets = psutil.Process(stage["pid"]).net_connections("tcp")
    stage_port = next(each.laddr.port for each in sockets if each.status == psutil.CONN_LISTEN)
    spares = (node["name"] for node in nodes if (node["role"], node["site"]) == ("spare", stage["site"]))
    spare = next((cluster.folder(name).worker for name in spares), None)
    return partial(intrude, attack.one_round, Target(port, stage_port, spare, cluster.state_dir))


def _stages(cluster: LocalCluster) -> set[tuple[int, int]]:
    return {(node["stage"], node["pid"]) for node in cluster.status() if node["role"] == "stage"}


def _token_times(record: Record) -> list[float]:
    return [at_s for at_s, tokens in record.arrivals if tokens]


@contextmanager
def _cluster_of_two_tenants(profile: str, attack: Attack | Intrusion) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as folder:
        keys = Path(folder, "keys")
        keys.write_text(f"{VICTIM_KEY} victim\n{KEY} attacker\n{OPERATORS_KEY} operator\n")
        spares, https = (attack.spares, attack.https) if isinstance(attack, Intrusion) else (0, False)
        tls = issue(Path(folder), "api", [LOOPBACK], "gateway")
        os.environ["SSL_CERT_FILE"] = str(tls.authority)
        certificate, key = (tls.certificate, tls.key) if https else (None, None)
        options = Options(
            profile=profile, spares=spares, api_keys=keys, ssl_certfile=certificate, ssl_keyfile=key
        )
        with local_cluster(options) as cluster:
            yield cluster


@contextmanager
def _watch_memory(cluster: LocalCluster) -> Iterator[list[_Memory]]:
    gateway = psutil.Process(next(node.pid for node in cluster.nodes() if node.kind == "front"))
    stages = {(stage := psutil.Process(pid)): stage.memory_info().rss for _, pid in _stages(cluster)}
    samples, done = [_Memory(gateway.memory_info().rss, 0)], threading.Event()

    def watch() -> None:
        while not done.wait(MEMORY_PERIOD_S):
            with suppress(psutil.Error):
                # A helper shares most of its pages with the gateway, so only its own are added.
                helpers = sum(child.memory_full_info().uss for child in gateway.children(recursive=True))
                growth = max(stage.memory_info().rss - before for stage, before in stages.items())
                samples.append(_Memory(gateway.memory_info().rss + helpers, growth))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        done.set()
        watcher.join()


def _loop_lag_ms(metrics: str) -> float:
    samples = [sample for family in text_string_to_metric_families(metrics) for sample in family.samples]
    buckets = [sample for sample in samples if sample.name == "relay:event_loop_lag_seconds_bucket"]
    return 1000 * next(float(each.labels["le"]) for each in buckets if each.value >= 0.99 * buckets[-1].value)
