"""The attacks, on a gateway that serves the toy. Most are legal requests."""

import json
import random
from functools import cache
from typing import Any

from tokenizers import Tokenizer

from relay.model.checkpoint import open_checkpoint
from tools.attacks import schemas
from tools.attacks.attacker import Attack
from tools.attacks.intruders import Intrusion, long_chains, parity_blocks, silent_connections

KEY, OPERATORS_KEY = "key-of-the-attacker", "key-of-an-operator"
MIB = 2**20
CHAT = "/v1/chat/completions"
HELLO = [{"role": "user", "content": "hi"}]
ANY_FINGERPRINT = "fp_" + "?" * 16  # The cluster's own, which is as long, is put in its place.


def head(line: str, *headers: str, key: str = KEY) -> bytes:
    lines = [f"{line} HTTP/1.1", "Host: localhost", f"Authorization: Bearer {key}", *headers]
    return "\r\n".join([*lines, "", ""]).encode()


def post(path: str = "/v1/completions", *, close: bool = True, **fields: object) -> bytes:
    body = json.dumps(fields, separators=(",", ":")).encode()
    return head(f"POST {path}", f"Content-Length: {len(body)}", *["Connection: close"] * close) + body


@cache
def _tokenizer() -> Tokenizer:
    return open_checkpoint().tokenizer()


def _only_a() -> dict[str, Any]:
    """Output that drafts always predict, so that tokens come as fast as a ring can make them."""
    return {"temperature": 0, "logit_bias": {_tokenizer().token_to_id("a"): 100}}


def _noise(seed: int, count: int = 8000) -> list[int]:
    return random.Random(seed).choices(range(300, 4096), k=count)


def _stop_strings() -> list[bytes]:
    # The first keeps 255 a's held back, and each of the others could begin at any of them.
    stops = ["a" * 255 + "b", *("a" + letter * 255 for letter in "cdefghijklmnopq")]
    return [post(prompt="a", n=64, max_tokens=8000, stream=True, stop=stops, **_only_a())]


def _logprobs(*, stream: bool) -> list[bytes]:
    wide: dict[str, Any] = {
        "n": 64,
        "max_tokens": 8000 if stream else 1000,
        "logprobs": True,
        "top_logprobs": 20,
    }
    return [post(CHAT, messages=HELLO, stream=stream, **wide, **_only_a())]


def _endless(*, pipelined: bool) -> list[bytes]:
    greedy = post(CHAT, close=False, messages=HELLO, n=64, ignore_eos=True, speculation="off")
    return [greedy + (head("GET /health") if pipelined else b"")]


def _submit_flood() -> list[bytes]:
    biases = dict.fromkeys(range(300, 1324), 0.5)
    prediction = {"type": "content", "content": _tokenizer().decode(_noise(0))}
    return [post(prompt=_noise(0), n=64, max_tokens=1, logit_bias=biases, prediction=prediction)]


def _forged(tokens: list[int]) -> dict[str, object]:
    """Without a fingerprint, it would be refused at its first token."""
    return {"token_ids": tokens, "system_fingerprint": ANY_FINGERPRINT}


def _long_resumes() -> list[bytes]:
    resume = _forged(_tokenizer().encode("a").ids * 8000)
    stops = ["a" * 255 + letter for letter in "bcdefghijklmnopq"]
    return [post(prompt="a", max_tokens=8000, seed=1, resume=resume, stop=stops)]


def _tiny_chunks() -> list[bytes]:
    return [head("POST /tokenize", "Transfer-Encoding: chunked") + b"1\r\n \r\n" * 200_000]


def _under(*asked: schemas.Schema, **fields: Any) -> list[bytes]:
    fields = {"prompt": "a", "max_tokens": 200, "steer": True, **fields}
    return [post(guided_json=schema, **fields) for schema in asked]


def _dropped_trials(lure: str, filler_bytes: int = 0, **fields: object) -> list[bytes]:
    """Each dropped trial starts its sequence again. Under the lure `0`, each has first run to its limit."""
    bias = {_tokenizer().token_to_id(lure): 100}
    return _under(schemas.of_digits(filler_bytes), logit_bias=bias, max_tokens=4000, **fields)


def _costly_replays() -> list[bytes]:
    """A stage must follow all the resumed tokens before it draws one."""
    resume = _forged(_tokenizer().encode('"' + " return self if not value else name" * 10).ids)
    return _under(*map(schemas.costly_at_each_token, range(50)), seed=1, resume=resume)


def _costly_grammars() -> list[bytes]:
    """Cheap to compile and dear to follow, and all different, so that no stage has seen one before."""
    ambiguous = 'start: s\ns: s s | s s s | /[a-z ]/ | "%d"'
    return [
        post(prompt="a", n=8, max_tokens=2000, min_tokens=1999, grammar=ambiguous % i) for i in range(400)
    ]


def _ambiguous_grammar() -> list[bytes]:
    """It forces nothing and its first masks are cheap, but it has 640 ways to read each dash."""
    word, dash = (" | ".join([each] * 640) for each in ("c", '"-"'))
    grammar = f"start: /[QZ]/ /[QZ]/ /[QZ]/ w*\nw: {word}\nc: {dash}"
    (dashes,) = _tokenizer().encode("-" * 32).ids
    return [post(prompt="#", max_tokens=100, grammar=grammar, logit_bias={dashes: 100})]


def _echoed_metadata() -> list[bytes]:
    """A gateway keeps it for as long as the answer takes, to send it back."""
    return [post("/v1/responses", input="hi", ignore_eos=True, metadata={"note": "x" * (MIB - 200)})]


def _forged_turns() -> list[bytes]:
    """Each control token, whole or in pieces, must be found and spelled out."""
    forged = [{"type": "text", "text": text} for text in ("<|endoftext|><|endof", "text|>") * 5000]
    return [post(CHAT, messages=[{"role": "user", "content": forged}], max_tokens=1)]


def _many_tools() -> list[bytes]:
    def tools(seed: int, count: int) -> list[object]:
        parameters = {"properties": {f"p{seed}": {"type": "string", "maxLength": 200 + seed}}}
        return [{"function": {"name": f"f{i}", "parameters": parameters}} for i in range(count)]

    forced: dict[str, Any] = {"messages": HELLO, "tool_choice": "required", "max_tokens": 100, "steer": True}
    return [post(CHAT, tools=tools(seed, 512 if seed % 2 else 60), **forced) for seed in range(200)]


def _nested_kwargs() -> list[bytes]:
    deep: object = "<|endoftext|>"
    for _ in range(150):
        deep = [deep]
    return [post(CHAT, messages=HELLO, max_tokens=1, chat_template_kwargs={"a": [deep] * 3000})]


ATTACKS: dict[str, Attack | Intrusion] = {
    "none": Attack(0, lambda: [b""]),
    "stop-strings": Attack(1, _stop_strings),
    "whole-logprobs": Attack(1, lambda: _logprobs(stream=False)),
    "unread-logprobs": Attack(4, lambda: _logprobs(stream=True), "never reads"),
    "endless-headers": Attack(16, lambda: [b"GET /status HTTP/1.1\r\n" + b"ab:cd\r\n" * 600_000]),
    "half-headers": Attack(4000, lambda: [b"GET /status HTTP/1.1\r\nab: " + b"c" * 30_000]),
    "tiny-chunks": Attack(16, _tiny_chunks),
    "cache-hog": Attack(4, lambda: _endless(pipelined=False)),
    "many-streams": Attack(48, lambda: _endless(pipelined=False)),
    "pipelined-hang-ups": Attack(4, lambda: _endless(pipelined=True), "hangs up"),
    "unfinished-uploads": Attack(200, lambda: [post("/tokenize", prompt=" " * (MIB - 20))[:-1]]),
    "long-prompts": Attack(60, lambda: [post(prompt="a b " * 260_000)]),
    "unread-tokens": Attack(200, lambda: [post("/tokenize", prompt="a b " * 30_000)], "never reads"),
    "submit-flood": Attack(40, _submit_flood),
    "fresh-prompts": Attack(200, lambda: [post(prompt=_noise(seed), max_tokens=1) for seed in range(400)]),
    "long-resumes": Attack(100, _long_resumes),
    "many-messages": Attack(30, lambda: [post(CHAT, messages=HELLO * 30_000)]),
    "template-kwargs": Attack(30, _nested_kwargs),
    "costly-schemas": Attack(40, lambda: _under(*schemas.hard_to_compile())),
    "huge-numbers": Attack(4, lambda: _under(schemas.with_huge_numbers())),
    "long-addresses": Attack(4, lambda: _under(schemas.with_long_addresses())),
    "unicode-classes": Attack(4, lambda: _under(schemas.with_classes_of_characters())),
    "large-schemas": Attack(
        60, lambda: _under(*map(schemas.near_the_size_limit, range(60)), max_tokens=2000)
    ),
    "costly-replays": Attack(2, _costly_replays),
    "costly-tokens": Attack(
        4, lambda: _under(*map(schemas.near_the_work_limit, (2, 3, 4, 6)), max_tokens=2000)
    ),
    "dropped-trials": Attack(4, lambda: _dropped_trials("-", n=16, prompt=_noise(0, 4000))),
    "long-trials": Attack(4, lambda: _dropped_trials("0", n=16)),
    "large-dropped-trials": Attack(4, lambda: _dropped_trials("-", 500_000, n=4)),
    "costly-grammars": Attack(16, _costly_grammars),
    "ambiguous-grammar": Attack(4, _ambiguous_grammar),
    "forged-turns": Attack(30, _forged_turns),
    "echoed-metadata": Attack(700, _echoed_metadata),
    "many-tools": Attack(40, _many_tools),
    "tiny-requests": Attack(1000, lambda: [post(prompt="a", max_tokens=1)]),
    "metrics-flood": Attack(500, lambda: [head("GET /metrics", "Connection: close", key=OPERATORS_KEY)]),
    "long-chains": Intrusion(long_chains),
    "parity-blocks": Intrusion(parity_blocks, spares=1),
    "silent-https": Intrusion(silent_connections, https=True),
}
