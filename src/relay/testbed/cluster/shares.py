"""What each worker of `relay up` may take of the one machine that they all run on."""

from dataclasses import replace

from relay.backend.footprint import slot_bytes
from relay.model.config import Config
from relay.options import ServingOptions

CACHES_SHARE = 0.25  # Of the memory that one worker would take alone. The machine has other work.
# 600 streams of 2,000 tokens. Pages take memory only once they are written, and idle ones only while there is
# some to spare. So a small machine is promised this much all the same.
LEAST_CACHE_TOKENS = 1_200_000


def shared_among(
    workers: int, stages: int, serving: ServingOptions, config: Config, memory_bytes: int
) -> ServingOptions:
    token_bytes = workers * slot_bytes(config, range(-(-config.layers // stages)))
    cache_tokens = max(int(CACHES_SHARE * memory_bytes / token_bytes), LEAST_CACHE_TOKENS)
    return replace(
        serving,
        kv_disk_gb=serving.kv_disk_gb / workers,
        kv_cache_tokens=serving.kv_cache_tokens or cache_tokens,
    )
