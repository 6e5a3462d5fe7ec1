"""The mixed workload, as one client machine sends it. No request is ever sent twice.

One tenant sends a quarter of every client's requests. The rest come from a client's own tenants, so that
tenants grow with the streams, and a large run finds no more in its caches than a small one.
"""

import json
import random
from functools import cache

from relay.testbed.traffic.schemas import draw_lenient_schema
from relay.testbed.traffic.synthetic import Corpus
from relay.testbed.traffic.workload import AgentPreamble, Request

LARGE_TENANT, LARGE_SHARE = "large", 0.25
TENANTS_A_CLIENT = 20
KINDS = {"agent": 0.1, "shared": 0.3, "fresh": 0.6}
SHARED_TOKENS = {"agent": 5000, "shared": 256, "fresh": 0}  # With the tenant's other prompts of that kind.
AGENTS_OWN_TOKENS = 1000
TOOLS = 8
TOOLS_PREAMBLE_TOKENS = 100  # What the gateway writes around them.
RAMP_S = 40


class _Source(Corpus):
    def code(self, tokens: int) -> str:
        """About once in 100,000 draws a file ends on the very token, and then nothing more is wanted."""
        return super().code(tokens) if tokens else ""


class Mix:
    def __init__(self, client: int, seed: int) -> None:
        self._client, self._seed = client, seed
        self._source = _Source(random.Random(f"mix-{seed}-{client}"))
        self._openings = cache(self._draw_openings)

    def request(self, number: int) -> Request:
        source, rng = self._source, self._source.rng
        own_tenant = f"t{self._client}.{source.zipf(range(TENANTS_A_CLIENT))}"
        tenant = LARGE_TENANT if rng.random() < LARGE_SHARE else own_tenant
        (kind,) = rng.choices(list(KINDS), list(KINDS.values()))
        header, agent = self._openings(tenant)
        # Excerpts overlap. A first line of its own keeps each out of the others' cached pages.
        prompt = f"# {rng.getrandbits(32):x}\n"
        prompt += source.code(AGENTS_OWN_TOKENS).rstrip() if kind == "agent" else source.excerpt()
        return Request(
            id=f"mix{self._client}-{number}-{kind}",
            at=rng.uniform(0, RAMP_S),
            tenant=tenant,
            prompt=header + prompt if kind == "shared" else prompt,
            max_tokens=rng.randint(400, 600),
            temperature=rng.choice((0.9, 0.95, 1.0)),
            top_p=rng.choice((0.95, 1.0)),
            seed=rng.getrandbits(63),
            agent=agent if kind == "agent" else None,
        )

    def _draw_openings(self, tenant: str) -> tuple[str, AgentPreamble]:
        """They follow from the tenant's name, so every client has the same."""
        source = _Source(random.Random(f"mix-{self._seed}-{tenant}"))
        schemas = (draw_lenient_schema(source.rng.getrandbits(31)) for _ in range(TOOLS))
        functions = ({"name": f"tool_{n}", "parameters": schema} for n, schema in enumerate(schemas))
        tools = json.dumps([{"type": "function", "function": function} for function in functions])
        system_tokens = SHARED_TOKENS["agent"] - source.count(tools) - TOOLS_PREAMBLE_TOKENS
        return source.code(SHARED_TOKENS["shared"]), AgentPreamble(source.code(max(system_tokens, 0)), tools)
