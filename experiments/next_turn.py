"""How soon the next turn of an 8,000-token conversation gets its first token, in each dialect.

    python -m experiments.next_turn

The target is two trips, plus the modelled cost of the tokens that were not cached.
"""

import time
from pathlib import Path
from statistics import median

import httpx

from relay.model.checkpoint import open_checkpoint
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.profile import DEFAULT_PROFILE, load_profile

HISTORY_TOKENS, RESULT_TOKENS, REPLY_TOKENS, TRIES = 7750, 200, 40, 5
# Each dialect's name for the conversation and for the limit, and what marks an event that has a token.
DIALECTS = {
    "/v1/chat/completions": ("messages", "max_tokens", '"content":'),
    "/v1/responses": ("input", "max_output_tokens", "output_text.delta"),
    "/v1/messages": ("messages", "max_tokens", "text_delta"),
}


def first_token_ms(http: httpx.Client, path: str, turns: list[dict[str, str]], tenant: str) -> float:
    conversation, limit, mark = DIALECTS[path]
    body = {conversation: turns, limit: 1, "stream": True, "user": tenant, "min_tokens": 1}
    began_s = time.monotonic()
    with http.stream("POST", path, json=body) as reply:
        next(line for line in reply.raise_for_status().iter_lines() if mark in line)
        return (time.monotonic() - began_s) * 1000


def converse(http: httpx.Client, path: str, history: str, result: str, tenant: str) -> tuple[float, ...]:
    """One trip, the next turn's wait, the same turn's for a stranger, and how many of its tokens are new."""
    turns = [{"role": "user", "content": history}]
    ask = {"messages": turns, "max_tokens": REPLY_TOKENS, "ignore_eos": True, "user": tenant}
    first = http.post("/v1/chat/completions", json=ask).raise_for_status().json()
    turns += [{"role": "assistant", "content": first["choices"][0]["message"]["content"]}]
    turns += [{"role": "user", "content": result}]
    tokens = http.post("/tokenize", json={"messages": turns}).json()["count"]
    warm_ms, cold_ms = (first_token_ms(http, path, turns, who) for who in (tenant, f"not {tenant}"))
    trip_ms = first_token_ms(http, path, [{"role": "user", "content": "a"}], tenant)
    return trip_ms, warm_ms, cold_ms, tokens, tokens - first["usage"]["total_tokens"]


def main() -> None:
    checkpoint = open_checkpoint()
    tokenizer, row_ms = checkpoint.tokenizer(), load_profile(DEFAULT_PROFILE).layer_row_us / 1000
    code = tokenizer.encode("".join(p.read_text() for p in sorted(Path("src/relay/ring").glob("*.py")))).ids
    with local_cluster(Options(spares=0)) as cluster, httpx.Client(base_url=cluster.url, timeout=60) as http:
        for path in DIALECTS:
            runs = []
            for start in range(0, 1000 * TRIES, 1000):
                split = start + HISTORY_TOKENS
                texts = tokenizer.decode(code[start:split]), tokenizer.decode(code[split:][:RESULT_TOKENS])
                runs.append(converse(http, path, *texts, tenant=f"{path} {start}"))
            trip_ms, warm_ms, cold_ms, tokens, new = map(median, zip(*runs, strict=True))
            target_ms = 2 * trip_ms + new * checkpoint.config.layers * row_ms
            print(
                f"{path}: {tokens} tokens, {new} new: {warm_ms:.0f} ms"
                f" (worst {max(run[1] for run in runs):.0f}), target {target_ms:.0f},"
                f" trip {trip_ms:.0f}, uncached {cold_ms:.0f}"
            )


if __name__ == "__main__":
    main()
