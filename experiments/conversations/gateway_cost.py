"""What a turn that adds 800 tokens to 100,000 costs a gateway. See journal/cost-of-a-turn.md.

    python -m experiments.conversations.gateway_cost [TEMPLATE]

It is the processor time of the gateway and of all its child processes, less what they take when idle. The
model is a tiny random one with the toy's tokenizer, on two rings. The history is of tool calls and results.
"""

import shutil
import sys
import time
from pathlib import Path

import httpx
import psutil

from experiments.conversations.real import NEW_TOKENS, Code
from relay.model.checkpoint import TOY
from relay.system.processes import temporary_folder
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tools.random_model import write_random_checkpoint

SYSTEM_TOKENS, EARLIER_CALLS, TURNS, IDLE_S = 15_000, 92, 20, 5
TOOL = {"name": "read", "description": "Reads a file."}
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}}


def as_chat(system: str, results: list[str]) -> dict:
    messages = [{"role": "system", "content": system}, {"role": "user", "content": "Fix the tests."}]
    for number, result in enumerate(results):
        call = {
            "id": f"c{number}",
            "type": "function",
            "function": {"name": "read", "arguments": '{"path": "a"}'},
        }
        messages += [{"role": "assistant", "content": "Reading.", "tool_calls": [call]}]
        messages += [{"role": "tool", "tool_call_id": call["id"], "content": result}]
    return {"messages": messages, "tools": [{"type": "function", "function": TOOL | {"parameters": SCHEMA}}]}


def as_messages(system: str, results: list[str]) -> dict:
    messages = [{"role": "user", "content": "Fix the tests."}]
    for number, result in enumerate(results):
        call = {"type": "tool_use", "id": f"c{number}", "name": "read", "input": {"path": "a"}}
        messages += [{"role": "assistant", "content": [{"type": "text", "text": "Reading."}, call]}]
        messages += [
            {
                "role": "user",
                "content": [{"type": "tool_result", "tool_use_id": call["id"], "content": result}],
            }
        ]
    return {"system": system, "messages": messages, "tools": [TOOL | {"input_schema": SCHEMA}]}


def clocks(gateway: list[psutil.Process]) -> tuple[float, float]:
    """The time, and the processor time that its front, its coordinator and their living children have had."""
    family = {each for process in gateway for each in (process, *process.children(recursive=True))}
    return time.monotonic(), sum(sum(each.cpu_times()[:2]) for each in family)


def main(template: str | None = None) -> None:
    code = Code()
    system, results = code.take(SYSTEM_TOKENS), [code.take(NEW_TOKENS) for _ in range(EARLIER_CALLS + TURNS)]
    with temporary_folder("-long-model") as folder:
        model = write_random_checkpoint(folder / "model", layers=1, vocabulary=4096, context=2**18)
        for name in ("tokenizer.json", "tokenizer_config.json"):
            shutil.copy(TOY / name, model)
        layout = {"profile": "lan", "rings": 2, "stages": 1, "spares": 0, "speculation": "off"}
        with (
            local_cluster(
                Options(model=model, chat_template=template and Path(template), **layout)
            ) as cluster,
            httpx.Client(base_url=cluster.url, timeout=900) as http,
        ):
            gateway = [
                psutil.Process(node["pid"])
                for node in cluster.status()
                if node["role"] in ("gateway", "front")
            ]
            for path, body_of in (("/v1/chat/completions", as_chat), ("/v1/messages", as_messages)):
                marks, tokens = [], []
                for calls in range(EARLIER_CALLS, EARLIER_CALLS + TURNS + 1):
                    reply = http.post(path, json=body_of(system, results[:calls]) | {"max_tokens": 1})
                    usage = reply.raise_for_status().json()["usage"]
                    tokens.append(
                        usage.get("prompt_tokens") or usage["input_tokens"] + usage["cache_read_input_tokens"]
                    )
                    marks.append(clocks(gateway))
                time.sleep(IDLE_S)
                (began_s, before_s), (ended_s, after_s), (_, idle_s) = marks[0], marks[-1], clocks(gateway)
                busy_s = after_s - before_s - (ended_s - began_s) * (idle_s - after_s) / IDLE_S
                print(
                    f"{path}, {tokens[1]} to {tokens[-1]} tokens: {1000 * busy_s / TURNS:.0f} ms a turn"
                    f" of the gateway's, and {1000 * (ended_s - began_s) / TURNS:.0f} at the client"
                )


if __name__ == "__main__":
    main(*sys.argv[1:])
