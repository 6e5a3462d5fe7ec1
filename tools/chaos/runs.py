"""A run under faults, from the first request to the findings."""

import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, Traffic, start_traffic
from relay.testbed.traffic.oracle import Oracle
from relay.testbed.traffic.promises import Breach, Judge, Promise
from relay.testbed.traffic.record import Record, write_records
from tools.chaos.drills import Drill
from tools.chaos.findings import Findings, examine, forwarding_nodes, held_pages, judge_under, tracebacks
from tools.chaos.injector import Injector
from tools.chaos.script import Step
from tools.chaos.stalls import misses, stall_after
from tools.chaos.targets import Targets

POLL_S = 0.05
MAX_HEALING_S = 60.0
MAX_FREEING_S = 30.0


@dataclass(frozen=True)
class Chaos:
    load: Load
    oracle: Oracle
    out: Path
    tell: Callable[[str], None]

    def drill(self, options: Options, drill: Drill) -> Findings:
        chaos = replace(self, load=replace(self.load, resumes=bool(drill.provokes)))
        started = round(drill.started_share * len(self.load.requests))
        findings, records = chaos._play(replace(options, stall_s=drill.stall_s), drill.steps, started)
        opening = findings.faults[: sum(step.at_s == 0 for step in drill.steps)]
        findings.stall = stall_after([fault.at_s for fault in opening], records) if opening else None
        if drill.timed and findings.stall:
            findings.misses = misses(findings.stall, max_gap_s=drill.twin_gap_s if options.standby else None)
        findings.breaches += _untested(drill, findings)
        return self._keep(findings)

    def script(self, options: Options, script: Iterable[Step]) -> Findings:
        findings, _ = self._play(options, script, after_started=0)
        return self._keep(findings)

    def watch(self, gateways: Gateways, judge: Judge) -> Findings:
        """Only load and record. The faults are somebody else's."""
        with start_traffic(gateways, self.load) as traffic:
            self.tell("the load has begun")
            records = self._records(traffic)
        findings = examine(records, self.oracle.expected, judge)
        findings.breaches += _left_behind(gateways)
        return self._keep(findings)

    def _play(
        self, options: Options, script: Iterable[Step], after_started: int
    ) -> tuple[Findings, list[Record]]:
        # So that etcd's commits and elections cross between cities, and it can lose a member.
        with local_cluster(replace(options, distant_gateways=2)) as cluster:
            gateways = Gateways(tuple(cluster.gateway_urls))
            assigned = _assigned(cluster)
            targets = Targets(cluster, gateways)
            cluster.wait_until(targets.etcd_is_whole)
            injector = Injector(cluster, targets, script, self.load.seed)
            with start_traffic(gateways, self.load) as traffic:
                while traffic.running and traffic.started < after_started:
                    time.sleep(POLL_S)
                self._inject(injector, traffic)
                records, load_average = self._records(traffic), os.getloadavg()[0]
            judge = judge_under(
                injector.faults, {node.name: node.url for node in cluster.nodes() if node.kind == "front"}
            )
            findings = examine(records, self.oracle.expected, judge)
            findings.faults, findings.load_average = injector.faults, load_average
            findings.breaches += _aftermath(cluster, gateways, injector)
            findings.carried = round(gateways.total("relay:carried_streams_total"))
            findings.replaced = sorted(name for name, _ in assigned - _assigned(cluster))
            findings.forwarded = forwarding_nodes(cluster.log("up").parent)
            shutil.copytree(cluster.log("up").parent, self.out / "logs", dirs_exist_ok=True)
        return findings, records

    def _inject(self, injector: Injector, traffic: Traffic) -> None:
        began_s = time.time()
        while traffic.running or not injector.is_done:
            for fault in injector.advance(began_s):
                self.tell(f"{fault.at_s - began_s:7.1f} s, {traffic.tokens:>9,} tokens: {fault}")
            time.sleep(POLL_S)

    def _records(self, traffic: Traffic) -> list[Record]:
        records = traffic.records()
        self.out.mkdir(parents=True, exist_ok=True)
        write_records(self.out / "record.jsonl", records)
        return records

    def _keep(self, findings: Findings) -> Findings:
        (self.out / "findings.json").write_bytes(msgspec.json.encode(findings))
        for line in findings.lines():
            self.tell(f"{self.out}: {line}")
        return findings


def _assigned(cluster: LocalCluster) -> set[tuple[str, int]]:
    return {(node["name"], node["pid"]) for node in cluster.status() if node["role"] == "stage"}


def _untested(drill: Drill, findings: Findings) -> Iterator[Breach]:
    if len(findings.faults) < len(drill.steps):
        yield Breach(Promise.UNTESTED, "the drill", "a fault found no node to land on")
    if findings.stall is None:
        yield Breach(Promise.UNTESTED, "the drill", "no stream went on across the fault")
    if drill.loses_a_coordinator and not findings.carried:
        yield Breach(Promise.UNTESTED, "the drill", "no stream was carried to another coordinator")
    for end in drill.provokes:
        if end not in findings.ends:
            yield Breach(Promise.UNTESTED, "the drill", f"no exchange ended as {end}")


def _aftermath(cluster: LocalCluster, gateways: Gateways, injector: Injector) -> Iterator[Breach]:
    try:
        cluster.wait_until(cluster.is_whole, MAX_HEALING_S)
    except TimeoutError:
        yield Breach(Promise.NOT_HEALED, "the cluster", f"not whole {MAX_HEALING_S:g} s after the load ended")
    yield from _left_behind(gateways)
    yield from (Breach(Promise.NODE_CRASHED, name, "it ended unbidden") for name in injector.crashed)
    yield from tracebacks(cluster.log("up").parent)


def _left_behind(gateways: Gateways) -> list[Breach]:
    deadline_s = time.monotonic() + MAX_FREEING_S
    while (held := list(held_pages(gateways.status()))) and time.monotonic() < deadline_s:
        time.sleep(POLL_S)
    return held
