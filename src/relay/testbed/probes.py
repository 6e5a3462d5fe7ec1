"""Asks a local cluster's gateways how it is doing, as any client could."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import httpx

from relay.gateway.keys import read_keys
from relay.testbed.control import NodeState
from relay.testbed.options import Options

PROBE_TIMEOUT_S = 5.0


def first_key(api_keys: Path | None) -> str | None:
    return next(iter(read_keys(api_keys))) if api_keys else None


def client(url: str, api_keys: Path | None) -> httpx.Client:
    """Carries the first of the cluster's keys, if it has any."""
    headers = {"Authorization": f"Bearer {key}"} if (key := first_key(api_keys)) else {}
    # Plain HTTP on this machine: loading the system's authorities would only cost time.
    return httpx.Client(base_url=url, headers=headers, timeout=PROBE_TIMEOUT_S, trust_env=False, verify=False)


def is_healthy(url: str) -> bool:
    return _get(url, "/health", None) is not None


def status(url: str, api_keys: Path | None) -> list[dict[str, Any]]:
    reply = _get(url, "/status", api_keys)
    return [] if reply is None else list(reply.json()["nodes"])


def is_whole(nodes: Sequence[NodeState], options: Options) -> bool:
    """Whether every process is up and registered, every seat is filled and every gateway is healthy."""
    urls = [node.url for node in nodes if node.kind == "gateway" and node.url]
    if not all(node.pid for node in nodes) or not all(map(is_healthy, urls)):
        return False
    listed = status(urls[0], options.api_keys)
    running = {(node.name, node.pid) for node in nodes if node.kind in ("worker", "gateway")}
    rings = {node["ring"] for node in listed if node["role"] == "stage"}
    return running == {(node["name"], node["pid"]) for node in listed} and len(rings) == options.rings * (
        2 if options.standby else 1
    )


def _get(url: str, path: str, api_keys: Path | None) -> httpx.Response | None:
    try:
        with client(url, api_keys) as http:
            return http.get(path).raise_for_status()
    except httpx.HTTPError:
        return None
