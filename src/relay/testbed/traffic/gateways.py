"""A cluster as an outsider knows it: some URLs, and what their status route says."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Self

import httpx
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from relay.coordinator.keys.keys_file import read_keys
from relay.errors import UserError
from relay.gateway.own_key import OwnKey
from relay.gateway.status import Status

ANSWER_S = 1.0
FIRST_ANSWER_S = 10.0


def base_url(url: str) -> str:
    return url.rstrip("/").removesuffix("/v1")


@dataclass(frozen=True)
class Gateways:
    urls: tuple[str, ...]
    api_key: str | None = None
    tenant_keys: Mapping[str, str] = field(default_factory=dict)

    @classmethod
    def at(cls, urls: Sequence[str], api_key: str | None, api_keys: Path | None = None) -> Self:
        """Raises UserError unless one of them answers."""
        tenants = read_keys(api_keys) if api_keys else {}
        tenant_keys = {tenant: key for key, tenant in tenants.items()}
        gateways = cls(tuple(map(base_url, urls)), api_key or next(iter(tenants), None), tenant_keys)
        gateways.model()
        return gateways

    @property
    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.api_key}"} if self.api_key else {}

    def in_turn(self, first: int, rng: Random) -> list[str]:
        """Each stream has its own order of the others, so a lost gateway's streams spread over them all."""
        others = [*self.urls[:first], *self.urls[first + 1 :]]
        return [self.urls[first], *rng.sample(others, len(others))]

    def model(self) -> str:
        for url in self.urls:
            try:
                return str(self._get(f"{url}/v1/models", FIRST_ANSWER_S).json()["data"][0]["id"])
            except httpx.HTTPStatusError as error:
                problem = f"{url} answered {error.response.status_code}"
            except httpx.HTTPError as error:
                problem = f"{url} did not answer ({error})"
        raise UserError(f"{problem}; check --url and --api-key")

    def status(self) -> Status | None:
        """The newest view that any gateway has: one that is cut off keeps telling of an old one."""
        views = []
        for url in self.urls:
            with suppress(httpx.HTTPError):
                reply = self._get(f"{url}/status", ANSWER_S, OwnKey(url))
                views.append(msgspec.json.decode(reply.content, type=Status))
        return max(views, key=lambda view: (sum(r.generation for r in view.rings), view.ready), default=None)

    def total(self, metric: str) -> float:
        """Over those that answer."""
        total = 0.0
        for url in self.urls:
            with suppress(httpx.HTTPError):
                text = self._get(f"{url}/metrics", FIRST_ANSWER_S, OwnKey(url)).text
                samples = (each for family in text_string_to_metric_families(text) for each in family.samples)
                total += sum(each.value for each in samples if each.name == metric)
        return total

    def _get(self, url: str, timeout_s: float, auth: OwnKey | None = None) -> httpx.Response:
        # The environment names authorities, as it does for the streams, but no proxy.
        authorities = httpx.create_ssl_context() if url.startswith("https:") else False
        reply = httpx.get(
            url, headers=self.headers, auth=auth, timeout=timeout_s, trust_env=False, verify=authorities
        )
        return reply.raise_for_status()
