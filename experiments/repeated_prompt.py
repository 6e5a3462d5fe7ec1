"""How soon the first token of a 4,000-token prompt comes: cold, repeated, and from another tenant.

python -m experiments.repeated_prompt
"""

import time
from random import Random

import httpx

from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options

PROMPT_TOKENS, TRIES = 4000, 15


def first_token_ms(client: httpx.Client, prompt: list[int], tenant: str) -> float:
    began_s = time.monotonic()
    client.post(
        "/v1/completions", json={"prompt": prompt, "max_tokens": 1, "user": tenant}
    ).raise_for_status()
    return (time.monotonic() - began_s) * 1000


def main() -> None:
    waits_ms: dict[str, list[float]] = {"one trip": [], "cold": [], "repeated": [], "another tenant": []}
    with local_cluster(Options()) as cluster, httpx.Client(base_url=cluster.url, trust_env=False) as client:
        for seed in range(TRIES):
            prompt = Random(seed).choices(range(1, 4000), k=PROMPT_TOKENS)
            waits_ms["one trip"].append(first_token_ms(client, prompt[:1], "first"))
            for case, tenant in (("cold", "first"), ("repeated", "first"), ("another tenant", "second")):
                waits_ms[case].append(first_token_ms(client, prompt, tenant))
    for case, each in waits_ms.items():
        print(f"{case}: {min(each):.0f} to {max(each):.0f} ms")


if __name__ == "__main__":
    main()
