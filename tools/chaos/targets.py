"""Which nodes a script's targets are right now, as the status route and etcd tell it."""

import base64
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import httpx

from relay.agent.etcd.connection import pool_prefix, with_edition
from relay.control.keys import PLANNER
from relay.testbed.cluster.local import LocalCluster
from relay.testbed.traffic.gateways import ANSWER_S, Gateways
from tools.chaos.script import Target


class Targets:
    def __init__(self, cluster: LocalCluster, gateways: Gateways) -> None:
        self._gateways = gateways
        self._members = {node.name: node.url for node in cluster.nodes() if node.kind == "etcd"}
        self._sites = {node.name: node.site for node in cluster.nodes() if node.kind == "worker"}
        folder = cluster.folder(cluster.gateway())
        self._tls = folder.control_server.client_context()
        self._election = pool_prefix(with_edition(next(iter(folder.roster.catalog.current)))) + PLANNER

    def nodes(self, target: Target) -> list[str]:
        match target.role:
            case "city":
                cities = list(dict.fromkeys(self._sites.values()))
                return [
                    name
                    for name, site in self._sites.items()
                    if site == cities[(target.stage or 0) % len(cities)]
                ]
            case "etcd":
                return list(self._members)
            case "etcd_leader":
                replies = self._ask_etcd("maintenance/status", {})
                return [
                    name for name, reply in replies if reply.get("leader") == reply["header"]["member_id"]
                ]
            case "planner":
                entries = (entry for _, reply in self._read_planner() for entry in reply.get("kvs", []))
                return next(([base64.b64decode(entry["value"]).decode()] for entry in entries), [])
        status = self._gateways.status()
        home = next(iter(self._sites.values()))  # Clients use only the gateways there.
        nodes = (
            [each for each in status.nodes if each.role != "gateway" or each.site == home] if status else []
        )
        # Scripts call the stages of the second of two twins standbys, so that they can aim at either.
        seconds = {ring.ring for ring in status.rings if ring.twin == ring.ring - 1} if status else set()
        roles = (
            (node, "standby" if node.role == "stage" and node.ring in seconds else node.role)
            for node in nodes
        )
        return [node.name for node, role in roles if (role, node.stage) == (target.role, target.stage)]

    def etcd_is_whole(self) -> bool:
        return len(list(self._read_planner())) == len(self._members)

    def _read_planner(self) -> Iterator[tuple[str, Any]]:
        return self._ask_etcd("kv/range", {"key": base64.b64encode(self._election).decode()})

    def _ask_etcd(self, path: str, body: dict[str, str]) -> Iterator[tuple[str, Any]]:
        """Each member that answers, with its answer."""
        with httpx.Client(verify=self._tls, timeout=ANSWER_S, trust_env=False) as http:
            for name, url in self._members.items():
                with suppress(httpx.HTTPError):
                    yield name, http.post(f"{url}/v3/{path}", json=body).raise_for_status().json()
