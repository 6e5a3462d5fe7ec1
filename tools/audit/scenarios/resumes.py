"""Resumes that no fault has to bring about: from anywhere in an answer, by its tokens alone."""

import asyncio
import json
import random
import shutil
import time

from clusters import Up
from replies import WITH_IDS, readings
from run import PATIENCE_S, TOY, Run, attempt, resumption
from workload import plain, rich

ANSWERS = 24
CACHE_TOKENS = 8192


def resumable(rng: random.Random) -> dict:
    """A stream of one choice that shows its tokens."""
    while True:
        request = rich(rng)
        if request["path"] in WITH_IDS and request["body"]["stream"] and "n" not in request["body"]:
            return request


def held(request: dict, *attempts: dict) -> list:
    *_, last = readings(request | {"attempts": attempts})
    return [last.end, *([each.tokens, each.text, each.calls, each.finish] for each in last.choices.values())]


async def send(cluster: Up, request: dict, url: str, resume: dict | None = None) -> dict:
    return await attempt(cluster, request, {"url": url, "resume": resume, "data": []}, time.time() + PATIENCE_S)


async def resume_on_each_gateway(run: Run, up: Up, what: str, request: dict, whole: dict) -> int:
    """Each time, its client has had only some of the `whole` attempt's events. Returns how many resumes were made."""
    made = 0
    for url in up.urls:
        events = int(run.rng.uniform(0.1, 1) * max(len(whole["data"]) - 3, 0))  # Less its end, its usage and [DONE].
        part = whole | {"data": whole["data"][:events], "cut": "broken"}
        if resume := resumption(request, *readings(request | {"attempts": [part]})):
            rest, made = await send(up, request, url, resume), made + 1
            joins = held(request, part, rest) == held(request, whole)
            run.saw("P26", f"the status of {what}, and whether it joins up", [rest["status"], joins], [200, True])
    return made


async def resumes(run: Run) -> None:
    """Two gateways, and a copy of the toy whose context is longer than the KV cache."""
    run.model = str(folder := shutil.copytree(TOY, run.folder / "toy"))
    config = folder / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"max_position_embeddings": 2 * CACHE_TOKENS}))
    async with run.cluster(Up, f"--kv-cache-tokens={CACHE_TOKENS}", "--profile=lan", gateways=2, spares=0) as up:
        asked = await asyncio.gather(*(run.ask(up, resumable(run.rng), retries=False) for _ in range(ANSWERS)))
        made = [await resume_on_each_gateway(run, up, "a resume", each, *each["attempts"]) for each in asked]
        run.saw("", "most answers were resumed", sum(made) > ANSWERS)
        # It is kept out of the record, since the server that gives the true replies would not cut it.
        too_long = [run.rng.randrange(1, 4000) for _ in range(CACHE_TOKENS)]
        cut = plain(run.rng, prompt=too_long, max_tokens=40, truncate_prompt_tokens=-1, speculation="off")
        whole, what = await send(up, cut, up.urls[0]), "a resume whose prompt was cut"
        run.saw("", what, await resume_on_each_gateway(run, up, what, cut, whole))
