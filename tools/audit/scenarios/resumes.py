"""Resumes: from anywhere in an answer, after a hang-up, of single choices, and on a smaller KV cache."""

import asyncio
import json
import os
import random
import shutil
import signal
import time

from tokenizers import Tokenizer

from clusters import Unequal, Up, coordinator_of, eventually
from replies import CHAT, WITH_IDS, readings
from run import PATIENCE_S, TOY, Run, attempt, may_need_fingerprint, resumption
from workload import excerpt, plain, rich

ANSWERS = 24
CACHE_TOKENS = 8192
CALL_MARK, TOKENIZER = "<tool_call>", Tokenizer.from_file(str(TOY / "tokenizer.json"))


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
            if may_need_fingerprint(request):
                alone = await send(up, request, url, {"token_ids": resume["token_ids"]})
                check_tokens_alone(run, request, whole, part, alone)
    return made


def check_tokens_alone(run: Run, request: dict, whole: dict, part: dict, rest: dict) -> None:
    """It must be refused if its client has a part of a call, and may be only if a call has begun among its tokens."""
    *_, had = readings(request | {"attempts": [part]})
    is_refused = rest["status"] == 400 and "system_fingerprint" in rest["data"][0][1]
    joins = rest["status"] == 200 and held(request, part, rest) == held(request, whole)
    if had.choices[0].calls:
        run.saw("P26", "tokens alone are refused where they do not say enough", is_refused)
    elif CALL_MARK in TOKENIZER.decode(had.choices[0].tokens):  # A call can begin before its client sees it.
        run.saw("P26", "tokens alone join up or are refused, once a call has begun", joins or is_refused)
    else:
        run.saw("P26", "the status of tokens alone, and whether they join up", [rest["status"], joins], [200, True])


def lengthen_the_context(run: Run) -> None:
    run.model = str(folder := shutil.copytree(TOY, run.folder / "toy"))
    config = folder / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"max_position_embeddings": 2 * CACHE_TOKENS}))


async def resumes(run: Run) -> None:
    """Two gateways, and a copy of the toy whose context is longer than the KV cache."""
    lengthen_the_context(run)
    async with run.cluster(Up, f"--kv-cache-tokens={CACHE_TOKENS}", "--profile=lan", gateways=2, spares=0) as up:
        asked = await asyncio.gather(*(run.ask(up, resumable(run.rng), retries=False) for _ in range(ANSWERS)))
        made = [await resume_on_each_gateway(run, up, "a resume", each, *each["attempts"]) for each in asked]
        run.saw("", "most answers were resumed", sum(made) > ANSWERS)
        while "tools" not in (optional := resumable(run.rng))["body"] or optional["path"] != CHAT:
            pass
        optional["body"]["tool_choice"], what = "auto", "a resume of prose, with a tool on offer"
        whole = await send(up, optional, up.urls[0])
        run.saw("", what, await resume_on_each_gateway(run, up, what, optional, whole))
        # It is kept out of the record, since the server that gives the true replies would not cut it.
        too_long = [run.rng.randrange(1, 4000) for _ in range(CACHE_TOKENS)]
        cut = plain(run.rng, prompt=too_long, max_tokens=40, truncate_prompt_tokens=-1, speculation="off")
        whole, what = await send(up, cut, up.urls[0]), "a resume whose prompt was cut"
        run.saw("", what, await resume_on_each_gateway(run, up, what, cut, whole))


async def hang_ups(run: Run) -> None:
    """Each client is a tenant. It leaves its stream, perhaps behind a proxy that reads on, and resumes elsewhere."""
    run.is_metered = True

    def leaving(number: int) -> dict:
        request, how = resumable(run.rng), {"leaves_after": run.rng.randrange(2, 12), "is_proxied": number % 2 == 0}
        request["body"]["user"] = f"u{number}"
        return request | {"at_first": how, "keeps_fingerprint": number % 4 < 2}

    async with run.cluster(Up, "--profile=lan", gateways=2, spares=0) as up:
        asked = await asyncio.gather(*(run.ask(up, leaving(number)) for number in range(ANSWERS)))
        run.saw("", "most answers were resumed", sum(bool(x["attempts"][-1]["resume"]) for x in asked) > ANSWERS / 2)


async def choices(run: Run) -> None:
    """A list of prompts has two choices for each. Each must equal a request of its own, and resume by itself."""
    async with run.cluster(Up, "--profile=lan", gateways=2, spares=0) as up:
        for tenant, more in {"a": {}, "b": {"echo": True}, "c": {"ignore_eos": False, "min_tokens": 20}}.items():
            prompts = [excerpt(run.rng, run.rng.randrange(20, 400)) for _ in range(3)]
            batch = plain(run.rng, prompt=prompts, n=2, max_tokens=40, temperature=1, user=tenant, **more)
            (whole,) = readings(batch | {"attempts": [await send(up, batch, up.urls[0])]})
            run.saw("P3", "the choices of a list", sorted(whole.choices), list(range(6)))
            told = [whole]
            for index, choice in whole.choices.items():
                body = batch["body"] | {"prompt": prompts[index // 2], "n": 1, "seed": choice.seed}
                single = batch | {"body": body, "is_plain": False}
                *_, alone = readings(await run.ask(up, single | {"body": body | {"user": "alone"}}))
                ours, its = ([each.tokens, each.text, each.finish] for each in (choice, alone.choices[0]))
                run.saw("P15", "a choice of a list, beside a request of its own", ours, its)
                had = choice.tokens[: run.rng.randrange(1, 20)]
                resume = {"token_ids": had, "system_fingerprint": next(iter(whole.fingerprints))}
                end, (tokens, *_) = held(single, resumed := await send(up, single, run.rng.choice(up.urls), resume))
                told += readings(single | {"attempts": [resumed]})
                counts = [told[-1].prompt_tokens, told[-1].output_tokens]
                run.saw("P113", "a resume's usage", counts, [alone.prompt_tokens + len(had), len(tokens)])
                run.saw("P26", "a choice that is resumed by itself", [end, had + tokens], ["complete", choice.tokens])
            rows = [x for x in json.loads(await up.admin(up.machines[0], "usage", "--json")) if x["tenant"] == tenant]
            billed = [sum(row[name] for row in rows) for name in ("requests", "prompt_tokens", "output_tokens")]
            due = [len(told), sum(x.prompt_tokens for x in told), sum(x.output_tokens for x in told)]
            run.saw("P113", "the usage of a list and its resumes", billed, due)


async def smaller_spare(run: Run) -> None:
    """A long request's worker is lost before its first token, and then its coordinator.

    The spare cannot hold its answer.
    """
    lengthen_the_context(run)
    flags, options = ("--sites=sydney", "--no-worker"), {"joiners": ["sydney"], "memory_gb": [1, 0.45, 1]}
    async with run.cluster(Unequal, *flags, node_flags=["--layer-row-us=100"], **options) as cluster:

        async def context() -> int:
            return (await cluster.call("/health"))[1].get("max_model_len", 0)

        async def is_large() -> bool:
            return await context() > room

        async def is_small() -> bool:
            return await context() == room

        async def leave_the_small_one() -> None:
            cluster.power_off(small)
            run.saw("", "the large worker serves", await eventually(is_large, 60))
            small.start()

        (gateway, small), room = cluster.machines, await context()
        large = cluster.add("sydney", "join", await cluster.admin(gateway, "token"))
        cluster.size += 1
        await leave_the_small_one()
        await cluster.started()
        (coordinator,) = map(coordinator_of, await cluster.nodes(role="gateway"))
        request = plain(run.rng, prompt=[run.rng.randrange(1, 4000) for _ in range(room - 50)], max_tokens=150)
        asking = asyncio.create_task(run.ask(cluster, request))
        await asyncio.sleep(2)
        async with run.fault(
            cluster, None, "a worker is lost beside a smaller spare, and then the coordinator", [], room=room
        ):
            cluster.power_off(large)
            run.saw("", "the small worker took over", await eventually(is_small, 30))
            os.kill(coordinator["pid"], signal.SIGKILL)
            await asyncio.wait([asking], timeout=30)
            large.start()
            await leave_the_small_one()
            await asking
