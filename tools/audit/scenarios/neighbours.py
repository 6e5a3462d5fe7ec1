"""What one request may cost the others, and they it."""

import asyncio
import collections
import contextlib
import functools
import itertools
import re
import resource

from clusters import Machines, Up
from replies import COMPLETIONS, readings
from run import Run
from scenarios.machines import COST, DISTANT, SMALL_CACHE, power_cut
from workload import SCHEMA, excerpt, plain

LARGE_S, ATTACK_S = 60, 60
FIRST_TOKEN_S, ATTACKED_FIRST_TOKEN_S = 15, 2  # P69, P96
# docs/api.md, JSON: a string that the model ends too soon is never lengthened, whatever its schema costs.
CLOSED_TOO_SOON = "invalid_output, where the model closed its string too soon"
NOT_TOO_COSTLY = {"200", "429", CLOSED_TOO_SOON}
ALLOWED_ENDS = NOT_TOO_COSTLY | {"400", "grammar_too_costly"}
WHOLE_STRING = re.compile(r'\s*"((?:[^"\\]|\\.)*)"')


@contextlib.asynccontextmanager
async def waits_of(run: Run, cluster, clients: int, make):
    """A load, and afterwards how long each of its requests waited for its first token."""
    waits_s, is_over = [], False

    async def client() -> None:
        while not is_over:
            attempts = (request := await run.ask(cluster, make(run.rng)))["attempts"]
            first = next((at for each in readings(request) for at, _ in each.arrivals), attempts[-1]["ended"])
            waits_s.append(first - attempts[0]["sent"])

    async with asyncio.TaskGroup() as group:
        for _ in range(clients):
            group.create_task(client())
            await asyncio.sleep(4 / clients)
        yield waits_s
        is_over = True


async def large_request(run: Run) -> None:
    """Small requests never stop, and keep over half of the KV cache in use. A large one needs more than the rest."""
    run.write("scenario", also=["P18"])

    def noise(count: int) -> list[int]:
        return run.rng.choices(range(300, 1500), k=count)

    def small(rng) -> dict:
        return plain(rng, prompt=noise(500), max_tokens=rng.randrange(40, 120))

    async def large(what: str, prompt: int, output: int) -> None:
        request = plain(run.rng, prompt=noise(prompt), max_tokens=output, temperature=0)
        ends = [each.end for each in readings(await run.ask(cluster, request, hang_up_s=LARGE_S))]
        run.saw("P3", f"the ends of {what}, within {LARGE_S} s", ends, ["complete"])

    flags = *COST, SMALL_CACHE
    async with run.cluster(Machines, joiners=[*DISTANT, "perth"], node_flags=flags) as cluster:
        async with waits_of(run, cluster, 14, small) as waits_s:
            await large("a long prompt", 7000, 8)
            await asyncio.gather(large("one of two", 7000, 8), large("the other of two", 7000, 8))
            await large("a long answer", 6000, 200)
        run.saw("P76", "a small request's longest first token, s", max(waits_s), at_most=FIRST_TOKEN_S)
        async with run.load(cluster, 14, small):
            asked = asyncio.create_task(large("a long answer, through a power cut", 6000, 120))
            await asyncio.sleep(10)
            run.saw("", "the long answer was open at the power cut", not asked.done())
            await power_cut(run, cluster, None, "power cut of stage 2", cluster.machine_of(await cluster.stage(2)))
            await asked


def costly(dashes: int, number: int) -> dict[str, dict]:
    """Each `number` gives other grammars, so that no stage has seen them before."""
    ways, chain = 640 + number, 1500 + number
    ambiguous = f"start: /[QZ]/ /[QZ]/ /[QZ]/ w*\nw: {' | '.join(['c'] * ways)}\nc: " + " | ".join(['"-"'] * ways)
    deep = "start: t0\n" + "".join(f"t{at}: t{at + 1}\n" for at in range(chain)) + f't{chain}: "b"'
    return {
        "ambiguous": {"grammar": ambiguous, "logit_bias": {dashes: 100}},
        "deep": {"grammar": deep},
        "cubic": {"grammar": f'start: s\ns: s s | s s s | /[a-z ]/ | "{number}"', "min_tokens": 299},
        "huge": {"guided_json": {"type": "string", "pattern": "^(a|b)*a(a|b){900}$", "minLength": 5000 + number}},
    }


def costly_schemas(bracket: int, number: int) -> dict[str, dict]:
    """A stage follows these in its own process, so no helper's limit guards it."""
    nested = [{"type": "array", "items": {"$ref": "#"}, "maxItems": most + number} for most in range(1, 500)]
    patterns = [{"type": "string", "pattern": f"a.{{{count + number}}}z"} for count in range(700, 1200)]
    return {
        "nested": {"guided_json": {"anyOf": nested}, "logit_bias": {bracket: 100}},
        "patterned": {"guided_json": {"anyOf": patterns}},
    }


@contextlib.contextmanager
def unlimited_stack():
    """Threads then get only 2 MB, so a stage's stack overflows before its gateway's does."""
    soft, hard = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (hard, hard))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, (soft, hard))


async def grammars(run: Run) -> None:
    """One tenant sends costly grammars, and then schemas. Others' requests, with one or without, must not notice."""
    with unlimited_stack():
        async with run.cluster(Up) as up:
            for what, make, lure in ("grammars", costly, "-" * 32), ("schemas", costly_schemas, "["):
                (token,) = (await up.call("/tokenize", {"prompt": lure}))[1]["tokens"]
                await attacked(run, up, what, functools.partial(make, token))
            # Beside its tenant's other grammars, this one seldom ends within the attack.
            alone = {await ending_of(up, costly(token, number)["huge"]) for number in range(3)}
            print(f"  huge schemas alone ended so: {alone}", flush=True)
            run.saw("P97", "other ends of huge schemas alone", sorted(alone - ALLOWED_ENDS), [])


async def ending_of(up: Up, fields: dict) -> str:
    body = {"prompt": "#", "max_tokens": 300, "user": "attacker", **fields}
    status, answer, _ = await up.call(COMPLETIONS, body, limit_s=2 * ATTACK_S)
    code = answer.get("error", {}).get("code")
    if code == "invalid_output" and await is_closed_too_soon(up, body, answer["error"]):
        return CLOSED_TOO_SOON
    return str(status) if status in (200, 400, 429) else code or str(status)


async def is_closed_too_soon(up: Up, body: dict, error: dict) -> bool:
    """Whether the model, asked with no schema, closes its string just there, short of `minLength`."""
    tokens, text = error["committed"]["token_ids"], error["committed"]["text"]
    free = {name: value for name, value in body.items() if name != "guided_json"}
    free |= {"seed": error["seed"], "max_tokens": len(tokens) + 1}
    free["resume"] = {"token_ids": tokens, "system_fingerprint": error["system_fingerprint"]}
    status, answer, _ = await up.call(COMPLETIONS, free, limit_s=2 * ATTACK_S)
    closed = status == 200 and WHOLE_STRING.match(text + answer["choices"][0]["text"])
    return bool(closed) and len(closed[1]) < body.get("guided_json", {}).get("minLength", 0)


async def attacked(run: Run, up: Up, what: str, make) -> None:
    endings = collections.defaultdict(set)

    def ordinary(rng) -> dict:
        return plain(rng, prompt=excerpt(rng, 400), max_tokens=rng.randrange(40, 120))

    def with_schema(rng) -> dict:
        request = plain(
            rng,
            prompt=excerpt(rng, 400),
            max_tokens=80,
            ignore_eos=False,
            structured_outputs={"json": SCHEMA},
            steer=True,
        )
        return request | {"is_plain": False, "schema": SCHEMA}

    async def attack(kind: str) -> None:
        for number in itertools.count():
            ending = await ending_of(up, make(number)[kind])
            endings[kind].add(ending)
            await asyncio.sleep(0.5)

    async with (
        run.load(up, 4, with_schema),
        waits_of(run, up, 8, ordinary) as waits_s,
        run.fault(up, "attack", f"costly {what}", []),
    ):
        attacks = [asyncio.create_task(attack(kind)) for kind in make(0)]
        await asyncio.sleep(ATTACK_S)
        for each in attacks:
            each.cancel()
    run.saw("P96", f"costly {what}: another's longest first token, s", max(waits_s), at_most=ATTACKED_FIRST_TOKEN_S)
    print(f"  they ended so: {dict(endings)}", flush=True)
    run.saw("", f"{what} that were found too costly", any(each - NOT_TOO_COSTLY for each in endings.values()))
    for kind, found in endings.items():
        run.saw("P97", f"other ends of {kind} {what}", sorted(found - ALLOWED_ENDS), [])
