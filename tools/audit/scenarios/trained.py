"""A trained model in 8 bits, on machines with different instruction sets. This needs root, and the Hub or its cache."""

import asyncio
import random
import sys
from pathlib import Path

import huggingface_hub
import psutil

from clusters import Machines, eventually, must
from replies import readings
from run import Run, Skipped
from scenarios.machines import power_cut
from workload import excerpt, plain, rich

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
AVX2 = [  # As in tests/model/test_invariance.py, whose compiled kernels these are.
    "NUMBA_CPU_NAME=haswell",
    "NUMBA_CPU_FEATURES=+avx,+avx2,+fma,+f16c,+sse4.2",
    f"NUMBA_CACHE_DIR={Path('.pytest_cache/d/avx2-kernels').resolve()}",
    "NPY_DISABLE_CPU_FEATURES=X86_V4 AVX512_ICL AVX512_SPR",
]
JOINERS = ["melbourne", "perth", "brisbane", "melbourne", "perth"]  # So a city's two machines differ.
TENANTS = "t0", "t1"
SHARED_CHARACTERS = 2000


class Unlike(Machines):
    """Every other machine uses only AVX2."""

    def environment(self, index: int) -> list[str]:
        return AVX2 if index % 2 else []


async def trained(run: Run) -> None:
    """Streams share their tenant's long prompt. Stages go from one instruction set to the other, and all restart."""
    if "avx512_vnni" not in Path("/proc/cpuinfo").read_text():
        raise Skipped("this processor has no better instructions than AVX2")
    run.model = await asyncio.to_thread(
        huggingface_hub.snapshot_download, MODEL, allow_patterns=["*.json", "model.safetensors"], ignore_patterns="*/*"
    )
    run.number_types = ["--quantize=int8", "--kv-cache-dtype=int8"]
    run.write("scenario", also=["P20", "P407"])
    await must("env", *AVX2, sys.executable, "-c", "from relay.worker.warm import warm; warm()", limit_s=600)
    shared = {tenant: excerpt(run.rng, SHARED_CHARACTERS) for tenant in TENANTS}

    def agent(rng: random.Random) -> dict:
        tenant = rng.choice(TENANTS)
        prompt = shared[tenant] + excerpt(rng, rng.choice([1, 60, 300]))
        return plain(rng, prompt=prompt, max_tokens=rng.randrange(60, 120), user=tenant)

    def chat(rng: random.Random) -> dict:
        """The model's template has no tools."""
        while "tools" in (request := rich(rng))["body"]:
            pass
        return request

    async with run.cluster(Unlike, joiners=JOINERS, node_flags=["--memory-gb=2"]) as cluster:

        async def uses_avx2(stage: int) -> bool:
            return "NUMBA_CPU_NAME" in psutil.Process((await cluster.stage(stage))["pid"]).environ()

        await eventually(cluster.is_home, 30)
        run.saw("", "the ring has both instruction sets", len({await uses_avx2(stage) for stage in range(4)}) == 2)
        await run.ask(cluster, first := agent(run.rng))
        *_, second = readings(await run.ask(cluster, first | {"body": first["body"] | {"seed": 1}}))
        run.saw("", "a shared prompt is cached", second.cached_tokens > SHARED_CHARACTERS / 8)
        async with run.load(cluster, 10, agent), run.load(cluster, 3, chat):
            for stage in run.rng.sample([1, 2], 2):
                await eventually(cluster.has_partners, 15)
                before, machine = await uses_avx2(stage), cluster.machine_of(await cluster.stage(stage))
                await power_cut(run, cluster, None, f"power cut of stage {stage}", machine)
                run.saw("", f"stage {stage} changed its instruction set", await uses_avx2(stage) != before)
            await power_cut(run, cluster, None, "power cut of every machine", *cluster.machines)
        run.saw("", "drafts accepted", await cluster.metric("vllm:spec_decode_num_accepted_tokens_total"))
