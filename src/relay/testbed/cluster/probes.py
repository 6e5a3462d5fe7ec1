"""Asks a local cluster's gateways how it is doing, as their operator could."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import httpx
import msgspec

from relay.coordinator.keys.keys_file import read_keys
from relay.gateway.own_key import OwnKey, own_key
from relay.gateway.status import Status
from relay.testbed.cluster.options import Options
from relay.testbed.fault_commands import NodeState

PROBE_TIMEOUT_S = 5.0


def some_key(url: str, api_keys: Path | None) -> str:
    """The cluster's own keys cannot be read back, but this user's key for its gateway always works."""
    return next(iter(read_keys(api_keys))) if api_keys else own_key(httpx.URL(url).port or 0)


def is_healthy(url: str) -> bool:
    return _get(url, "/health") is not None


def context(url: str) -> int:
    return int(reply.json()["max_model_len"]) if (reply := _get(url, "/health")) else 0


def status(url: str) -> Status | None:
    reply = _get(url, "/status")
    return None if reply is None else msgspec.json.decode(reply.content, type=Status)


def listed_nodes(url: str) -> list[dict[str, Any]]:
    return msgspec.to_builtins(found.nodes) if (found := status(url)) else []


def is_whole(nodes: Sequence[NodeState], options: Options) -> bool:
    """Whether every process is up and registered, every stage is filled and every gateway is healthy."""
    urls = [node.url for node in nodes if node.kind == "gateway" and node.url]
    if not all(node.pid for node in nodes) or not all(map(is_healthy, urls)):
        return False
    if not (found := status(urls[0])) or any(ring.missing_stages for ring in found.rings):
        return False
    listed = msgspec.to_builtins(found.nodes)
    running = {(node.name, node.pid) for node in nodes if node.kind in ("worker", "gateway")}
    # A coordinator knows only those that call it.
    listed = [node for node in listed if node["role"] != "front"]
    rings = {node["ring"] for node in listed if node["role"] == "stage"}
    return running == {(node["name"], node["pid"]) for node in listed} and len(rings) == options.rings * (
        2 if options.standby else 1
    )


def _get(url: str, path: str) -> httpx.Response | None:
    try:
        # It is on this machine: loading the system's authorities would only cost time.
        reply = httpx.get(
            url + path, auth=OwnKey(url), timeout=PROBE_TIMEOUT_S, trust_env=False, verify=False
        )
        return reply.raise_for_status()
    except httpx.HTTPError:
        return None
