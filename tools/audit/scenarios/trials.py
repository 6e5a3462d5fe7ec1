"""Answers under a schema, from a model that is lured to spell them in unusual ways (P109).

The toy writes no JSON by itself. So each answer is opened for it, with `resume`, and `logit_bias` leaves it only a
few characters. It answers freely first. Where that is a document, the tightest schema that allows it is made for it.
"""

import asyncio
import json
import math
import random
import re
from decimal import Decimal

from tokenizers import Tokenizer

from clusters import Up
from replies import CHAT, COMPLETIONS, readings
from run import TOY, Run
from scenarios.faults import CLIENTS, aimed, drill, overlapping
from workload import ONE_CALL, SCHEMA, TENANTS, TOOLS, plain

END = "<|endoftext|>"
NUMBERS = [*"01235ee.-, ]"]
OPENINGS = {  # Each has the tokens that may follow it. One that is listed twice is the likelier.
    "": [*"1235ee.", END, END],
    "[": NUMBERS,
    '{"b": null, "a": [': [*NUMBERS, "}", "}"],
    '{"': [*"ae/\\12}},", '":', '":', ' "'],
    '"': [*'\\\\//un3"', "00", "00"],
}
FREE_ANSWERS, FREE_TOKENS, ENOUGH = 1500, 32, 30
STOPS = "e1", "e2", "e3", ".5", "e-"  # They come in trials that pass, and in trials that are dropped.
# Under 10, the first number that the model ends too soon ends its answer with an error. Under 0, answers run on.
MINIMUMS = 0, 10


def integers(minimum: int) -> dict:
    return {"type": "array", "items": {"type": "integer", "minimum": minimum, "maximum": 10**6}, "minItems": 12}


def records(minimum: int) -> dict:
    members = {
        "a": {"type": "null"},
        "e": integers(minimum) | {"minItems": 0, "maxItems": 4},
        "ee": {"type": "string", "maxLength": 3},
    }
    record = {"type": "object", "properties": members, "required": ["a", "e"], "additionalProperties": False}
    return {"type": "array", "items": record, "minItems": 3}


def tightest(value: object) -> dict:
    """It lists keys in the other order. It raises ValueError for a number that a double may not hold."""
    if isinstance(value, dict):
        properties = {key: tightest(value[key]) for key in reversed(value)}
        return {"type": "object", "properties": properties, "required": [*properties], "additionalProperties": False}
    if isinstance(value, list) and value:
        return {"type": "array", "prefixItems": [*map(tightest, value)], "minItems": len(value), "items": False}
    if not isinstance(value, Decimal):
        return {"const": value}
    if len(value.as_tuple().digits) > 14 or abs(value.adjusted()) > 14:
        raise ValueError(value)
    return {"type": "number" if value % 1 else "integer", "minimum": math.floor(value), "maximum": math.ceil(value)}


def each_once(members: list[tuple[str, object]]) -> dict:
    if len(found := dict(members)) < len(members):
        raise ValueError("A key twice is one of the documented exceptions.")
    return found


def document_in(text: str, has_ended: bool) -> tuple[str, dict] | None:
    """The document that a free answer begins with, and its schema. Only the answer's end ends a bare number."""
    try:
        decoder = json.JSONDecoder(parse_float=Decimal, parse_int=Decimal, object_pairs_hook=each_once)
        value, length = decoder.raw_decode(text)
        is_open = isinstance(value, Decimal) and not (has_ended and length == len(text))
        return None if is_open else (text[:length], tightest(value))
    except (ValueError, ArithmeticError):
        return None


class Requests:
    def __init__(self, fingerprint: str) -> None:
        self._fingerprint = fingerprint
        self._tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
        self.free: list[dict] = []  # Each has the `tokens` and the `text` of its answer.
        self.valid: list[dict] = []  # Those of them whose answer is a document.

    def bias(self, strengths: dict[str, float]) -> dict[int, float]:
        return {token: each for text, each in strengths.items() for token in self._tokenizer.encode(text).ids}

    def given(self, tokens: list[int]) -> dict:
        resume = {"token_ids": tokens, "text": self._tokenizer.decode(tokens), "system_fingerprint": self._fingerprint}
        return {"given": resume if tokens else None}

    def unconstrained(self, rng: random.Random) -> dict:
        opening, path = rng.choice([*OPENINGS, "["]), rng.choice([COMPLETIONS, COMPLETIONS, CHAT])
        lures, tokens = OPENINGS[opening], self._tokenizer.encode(opening).ids
        prompt = f"x{rng.randrange(1000)} = [1e3, 25e-1, 2.0]\ny ="
        body = {"prompt": prompt} if path == COMPLETIONS else {"messages": [{"role": "user", "content": prompt}]}
        body |= {"seed": rng.getrandbits(31), "temperature": 2, "user": rng.choice(TENANTS), "stream": False}
        body |= {"max_tokens": len(tokens) + FREE_TOKENS, "return_token_ids": True}
        body["logit_bias"] = self.bias({each: 90 + 2 * lures.count(each) + rng.uniform(0, 2) for each in lures})
        return {"path": path, "body": body, "is_plain": False} | self.given(tokens)

    def note(self, request: dict) -> None:
        *_, last = readings(request)
        answer = last.choices[0]
        free = {name: request[name] for name in ("path", "body", "is_plain", "given")}
        self.free.append(free := free | {"tokens": answer.tokens, "text": answer.text})
        if found := document_in(answer.text, answer.finish == "stop"):
            self.valid.append(free | dict(zip(("free", "schema"), found)))

    def again(self, rng: random.Random) -> dict:
        """A free answer that is valid, under its schema. Some are resumed from within it, so within trials too."""
        (request,) = rng.choices(self.valid, [len(each["free"]) for each in self.valid])
        opened = len(request["given"]["token_ids"]) if request["given"] else 0
        cut = rng.randrange(opened, len(request["tokens"]))
        if rng.random() < 0.3 and len(self._tokenizer.decode(request["tokens"][:cut])) < len(request["free"]):
            return varied(rng, request | self.given(request["tokens"][:cut]), may_stop=False)
        return varied(rng, request)

    def spoiled(self, rng: random.Random) -> dict:
        """A free list under a schema that few of its numbers fit."""
        request = rng.choice([each for each in self.free if each["text"].startswith("[")])
        schema = integers(rng.choice(MINIMUMS))
        fields = {"max_tokens": 70, "steer": rng.random() < 0.7}  # Only with `steer` is a number taken back.
        return varied(rng, request | {"schema": schema, "body": request["body"] | fields})

    def lured(self, rng: random.Random) -> dict:
        """Whole answers and calls, with no opening, and with lures too weak to shut other tokens out."""
        body = {"messages": [{"role": "user", "content": str(rng.random())}], "user": rng.choice(TENANTS)}
        body |= {"seed": rng.getrandbits(31), "temperature": 1, "max_tokens": 90, "return_token_ids": True}
        body["steer"] = rng.random() < 0.7
        body["logit_bias"] = self.bias({"e": 7, ",": 5, END: 6, **dict.fromkeys("1234", 5)})
        if rng.random() < 0.3:
            body |= TOOLS[CHAT] | ONE_CALL[CHAT] | {"stream": rng.random() < 0.7}
            return {"path": CHAT, "body": body, "is_plain": False, "schema": SCHEMA}
        return varied(rng, {"path": CHAT, "body": body, "is_plain": False, "schema": records(rng.choice(MINIMUMS))})

    def any(self, rng: random.Random) -> dict:
        request = rng.choice([self.again] * 6 + [self.spoiled] * 2 + [self.lured, plain])(rng)
        return request | ({"hang_up_s": rng.choice([0.5, 2, 6])} if rng.random() < 1 / 12 else {})


def varied(rng: random.Random, request: dict, may_stop: bool = True) -> dict:
    """Under its schema, with fields that change no token."""
    body = request["body"] | {"structured_outputs": {"json": request["schema"]}, "stream": rng.random() < 0.7}
    if body["stream"]:
        body["stream_options"] = {"include_usage": True}
    if rng.random() < 0.4:
        body |= {"logprobs": 2} if request["path"] == COMPLETIONS else {"logprobs": True, "top_logprobs": 2}
    if may_stop and rng.random() < 0.25:
        body["stop"] = [rng.choice(STOPS)]
    if rng.random() < 0.15:
        body["speculation"] = "off"
    return request | {"body": body}


def has_dropped_a_trial(request: dict) -> bool:
    """Whether it parts from its free answer at an exponent's `e`, which could still have given a valid number."""
    *_, last = readings(request)
    held = last.choices[0].text
    at = next((at for at, (a, b) in enumerate(zip(held, request["text"])) if a != b), 0)
    return bool(re.search(r"[\[, ][1-9][0-9]{0,4}e$", request["text"][: at + 1]))


async def trials(run: Run) -> None:
    """A ring with spares and three gateways. Stages and gateways are lost among trials that pass or are dropped."""
    run.write("scenario", also=["P109"])
    async with run.cluster(Up, gateways=3) as up:
        _, reply, _ = await up.call(COMPLETIONS, {"prompt": "a", "max_tokens": 1}, limit_s=60)
        requests = Requests(reply["system_fingerprint"])

        async def ask_all(make, count: int) -> list[dict]:
            return await asyncio.gather(*(run.ask(up, make(run.rng)) for _ in range(count)))

        for _ in range(FREE_ANSWERS // 300):
            for each in await ask_all(requests.unconstrained, 300):
                requests.note(each)
        spoiled = [each for _ in MINIMUMS for each in await ask_all(requests.spoiled, 300)]
        counts = {
            "valid free answers with an exponent": sum(bool(re.search(r"\de[-\d]", r["free"])) for r in requests.valid),
            "valid free answers with an escape": sum("\\" in each["free"] for each in requests.valid),
            "valid free answers that are objects": sum(each["free"][0] == "{" for each in requests.valid),
            "answers that dropped a trial": sum(map(has_dropped_a_trial, spoiled)),
            "answers that became invalid": sum([*readings(each)][-1].is_invalid for each in spoiled),
        }
        print(f"  {len(requests.valid)} free answers are documents; {counts}", flush=True)
        for what, count in counts.items():
            run.saw("", f"{ENOUGH} {what}, where there were {count}", count >= ENOUGH)
        async with run.load(up, 2 * CLIENTS, requests.any):
            for how, stage in aimed(run, "kill", "kill", "pause", "cut"):
                await drill(run, up, "stage", how, stage)
            for how, node in zip(("kill", "interrupt", "kill"), await up.nodes(role="gateway")):
                async with run.fault(up, None, f"{how} {node['name']}", [node]):
                    await up.harm(how, node, 3)
            await overlapping(run, up, 8)
