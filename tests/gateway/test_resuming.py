"""An error's `committed` is what a stream would have had, and joins with the resumed reply."""

import asyncio
import json

import pytest

from relay.front.prompt.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT, HELLO
from tests.gateway.scripted import ScriptedGateway
from tests.gateway.templates import QWEN

CALL = '<tool_call>\n{"name": "f", "arguments": {"a": "é"}}\n</tool_call>'
SCRIPT = f"<think>\nOne.\n\nTwo.\n</think>\n\nA <tool is\n\n  near.\n\n{CALL}\n{CALL}"
TOOL = {"name": "f", "parameters": {"required": ["a"]}}
CHAT = {"messages": HELLO, "tools": [{"function": TOOL}], "seed": 1}


@pytest.fixture
def gateway(tmp_path):
    (tmp_path / "template").write_text(QWEN)
    return ScriptedGateway(ServedModel(CHECKPOINT, template=tmp_path / "template"))


def broken_and_resumed(gateway: ScriptedGateway, path: str, body: dict, cut: int) -> tuple[dict, dict]:
    tokens, gateway.tokens = gateway.tokens, gateway.tokens[:cut]
    error = gateway.http.post(path, json=body).json()["error"]
    gateway.tokens = tokens
    return error, gateway.http.post(path, json=body | {"resume": error["committed"]}).json()["choices"][0]


def read_slowly_as_it_drains(gateway: ScriptedGateway, path: str, body: dict) -> bytes:
    received: list[bytes] = []

    async def read_slowly(message: dict) -> None:
        received.append(message.get("body", b""))
        gateway.out_of_time.set()
        await gateway.has_closed_a_stream.wait()
        for _ in range(100):
            await asyncio.sleep(0)

    asyncio.run(gateway.serve(path, json.dumps(body).encode(), read_slowly))
    return b"".join(received)


def test_a_whole_reply_joins_with_its_prefix_wherever_it_breaks(gateway):
    gateway.says(SCRIPT)
    whole = gateway.http.post("/v1/chat/completions", json=CHAT).json()["choices"][0]["message"]

    for cut in range(len(gateway.tokens)):
        error, choice = broken_and_resumed(gateway, "/v1/chat/completions", CHAT, cut)

        committed, rest = error["committed"], choice["message"]
        assert committed["text"] + (rest["content"] or "") == whole["content"]
        assert committed.get("reasoning", "") + (rest["reasoning"] or "") == whole["reasoning"]
        calls = [
            (each["id"], each["arguments"]) for each in committed.get("tool_calls", ()) if each["finished"]
        ]
        calls += [(each["id"], each["function"]["arguments"]) for each in rest.get("tool_calls", ())]
        assert calls == [(each["id"], each["function"]["arguments"]) for each in whole["tool_calls"]]


def test_committed_is_exactly_what_was_streamed_wherever_a_stream_breaks(gateway):
    tokens = gateway.model.encode(SCRIPT)

    for cut in range(len(tokens)):
        gateway.tokens = tokens[:cut]
        events = gateway.http.post("/v1/chat/completions", json=CHAT | {"stream": True}).text.split("\n\n")

        *chunks, last = (json.loads(each.removeprefix("data: ")) for each in events if each)
        deltas, committed = [each["choices"][0]["delta"] for each in chunks], last["error"]["committed"]
        calls = [call["function"] for delta in deltas for call in delta.get("tool_calls", ())]
        assert committed["text"] == "".join(delta.get("content", "") for delta in deltas)
        assert committed.get("reasoning", "") == "".join(delta.get("reasoning", "") for delta in deltas)
        assert "".join(each["arguments"] for each in committed.get("tool_calls", ())) == "".join(
            each["arguments"] for each in calls
        )


def pieces_of_calls(event: dict) -> list[str]:
    """The ids, names and arguments in an event of a chat or a Response."""
    if "choices" in event:
        calls = event["choices"][0]["delta"].get("tool_calls", ())
        return [piece for call in calls for piece in (call.get("id", ""), *call["function"].values())]
    if event.get("type") == "response.output_item.added":
        return [event["item"].get(name, "") for name in ("call_id", "name", "arguments")]
    return [event["delta"]] if event.get("type") == "response.function_call_arguments.delta" else []


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/chat/completions", CHAT),
        ("/v1/chat/completions", CHAT | {"tools": [{"function": {"name": "f"}}]}),
        ("/v1/responses", {"input": "hi", "tools": [{"type": "function", **TOOL}], "seed": 1}),
    ],
    ids=["named early", "sent whole", "response"],
)
def test_a_resumed_stream_repeats_no_part_of_a_call_and_loses_none(gateway, path, body):
    def streamed(**fields) -> tuple[str, dict | None]:
        lines = gateway.http.post(path, json=body | {"stream": True} | fields).text.splitlines()
        events = [json.loads(line.removeprefix("data: ")) for line in lines if line.startswith("data: {")]
        errors = (each["error"]["committed"] for each in events if "error" in each)
        return "".join(piece for each in events for piece in pieces_of_calls(each)), next(errors, None)

    gateway.says(SCRIPT)
    tokens, (unbroken, _) = gateway.tokens, streamed()

    assert unbroken.count('f{"a": "é"}') == 2
    for cut in range(len(tokens)):
        gateway.tokens = tokens[:cut]
        first, committed = streamed()
        gateway.tokens = tokens
        assert first + streamed(resume=committed)[0] == unbroken, cut


@pytest.mark.parametrize("cut", [0, 2])
def test_no_score_is_lost_or_comes_twice(gateway, cut):
    gateway.says("x, y): return")
    body = {"prompt": "def parse(", "echo": True, "logprobs": 0, "prompt_logprobs": 0, "seed": 1}
    whole = gateway.http.post("/v1/completions", json=body).json()["choices"][0]

    error, rest = broken_and_resumed(gateway, "/v1/completions", body, cut)

    before = error.get("logprobs", {})
    assert {name: before.get(name, []) + column for name, column in rest["logprobs"].items()} == whole[
        "logprobs"
    ]
    assert error.get("prompt_logprobs", []) + (rest["prompt_logprobs"] or []) == whole["prompt_logprobs"]


def test_a_stream_that_ends_among_its_prompts_scores_resumes_with_the_rest_of_them(gateway):
    def events(stream: str) -> list[dict]:
        return [json.loads(each.removeprefix("data: ")) for each in stream.split("\n\n") if "{" in each]

    def scores(chunks: list[dict]) -> list[float]:
        return [score for each in chunks for score in each["choices"][0]["logprobs"]["token_logprobs"]]

    gateway.says("x")
    body = {"prompt": [*range(1, 4000)], "echo": True, "logprobs": 0, "seed": 1, "stream": True}
    whole = events(gateway.http.post("/v1/completions", json=body).text)

    *before, last = events(read_slowly_as_it_drains(gateway, "/v1/completions", body).decode())
    rest = events(
        gateway.http.post("/v1/completions", json=body | {"resume": last["error"]["committed"]}).text
    )

    assert 0 < len(scores(before)) < len(body["prompt"])
    assert scores(before) + scores(rest) == scores(whole)


def test_a_drain_takes_what_a_slow_reader_was_not_sent_out_of_a_failed_response_too(gateway):
    gateway.tokens = [max(range(4000), key=lambda t: len(gateway.model.token_bytes[t]))] * 3000

    received = read_slowly_as_it_drains(gateway, "/v1/responses", {"input": "x", "stream": True})
    *_, error, failed = (json.loads(line[6:]) for line in received.split(b"\n") if line[6:7] == b"{")

    assert len(error["error"]["committed"]["token_ids"]) < 3000
    assert failed["response"]["output"][0]["content"][0]["text"] == error["error"]["committed"]["text"]


def test_an_echoed_prompts_offsets_count_characters_that_tokens_split(gateway):
    gateway.says("x")
    body = {"prompt": "a = '☃é☃' + b", "echo": True, "logprobs": 0, "max_tokens": 1}

    choice = gateway.http.post("/v1/completions", json=body).json()["choices"][0]

    placed = zip(choice["logprobs"]["tokens"], choice["logprobs"]["text_offset"], strict=True)
    assert all(choice["text"].startswith(token, at) for token, at in placed if "\\" not in token)
