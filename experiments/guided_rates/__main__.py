"""How often does a small model succeed under a schema that it has not seen, and in a forced call?

    relay serve HuggingFaceTB/SmolLM2-360M-Instruct &
    python -m experiments.guided_rates development    # or spent, held-out or calls

A request succeeds if the SDK's `parse` returns an object. That says nothing of whether its values are right.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

import openai
import pydantic

from experiments.guided_rates import held_out, tasks

MAX_TOKENS = 400
Request = dict[str, Any]


def answers(chosen: list[tasks.Task]) -> Iterator[Request]:
    for task in chosen:
        for text in task.texts:
            messages = [{"role": "system", "content": task.instruction}, {"role": "user", "content": text}]
            yield {"messages": messages, "response_format": task.shape}


def requests_of(name: str) -> list[Request]:
    """The default temperature, 0 and 0.3 take turns. A development text is asked with all three."""
    temperatures = [{}, {"temperature": 0}, {"temperature": 0.3}]
    if name == "development":
        return [each | temperature for each in answers(tasks.DEVELOPMENT) for temperature in temperatures]
    chosen = {"spent": answers(tasks.SPENT), "held-out": answers(held_out.TASKS), "calls": forced_calls()}
    return [each | temperatures[index % 3] for index, each in enumerate(chosen[name])]


def forced_calls() -> Iterator[Request]:
    """Half name their tool, and half only require one of three."""
    tools = [openai.pydantic_function_tool(each.shape, description=each.instruction) for each in tasks.TOOLS]
    for index, task in enumerate(tasks.TOOLS):
        offered = [tools[(index + shift) % len(tools)] for shift in (-1, 0, 1)]
        named = {"type": "function", "function": {"name": task.shape.__name__}}
        for number, text in enumerate(task.texts):
            choice = named if number % 2 else "required"
            yield {"messages": [{"role": "user", "content": text}], "tools": offered, "tool_choice": choice}


def ask(client: openai.OpenAI, settings: Request, request: Request, seed: int) -> dict[str, Any]:
    try:
        reply = client.chat.completions.with_raw_response.parse(seed=seed, **settings, **request)
    except openai.APIStatusError as error:
        reply, outcome = error.response, str(error.code)
        return {"outcome": outcome, "sent": json.loads(reply.request.content), "got": reply.json()}
    try:
        message = reply.parse().choices[0].message
        outcome = "parsed" if message.parsed or message.tool_calls else "empty"
    except openai.LengthFinishReasonError:
        outcome = "length"
    except pydantic.ValidationError:
        outcome = "refused by pydantic"
    return {"outcome": outcome, "sent": json.loads(reply.http_request.content), "got": json.loads(reply.text)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("requests", choices=["development", "spent", "held-out", "calls"])
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--steer", action="store_true")
    parser.add_argument("--record", type=Path, help="write each request and its reply here, as JSON lines")
    arguments = parser.parse_args()
    client = openai.OpenAI(base_url=f"{arguments.url}/v1", api_key="none", max_retries=0, timeout=1800)
    extra = {"return_token_ids": True} | ({"steer": True} if arguments.steer else {})
    settings = {"model": client.models.list().data[0].id, "max_tokens": MAX_TOKENS, "extra_body": extra}
    requests = requests_of(arguments.requests)
    with ThreadPoolExecutor(48) as pool:
        results = [*pool.map(partial(ask, client, settings), requests, count(arguments.first_seed))]
    if arguments.record:
        arguments.record.write_text("".join(json.dumps(each) + "\n" for each in results))
    print(f"{len(results)} requests: {dict(Counter(each['outcome'] for each in results))}")


if __name__ == "__main__":
    main()
