"""Does a small model finish a loop of several tool calls, through each official SDK?

relay serve HuggingFaceTB/SmolLM2-1.7B-Instruct &
python -m experiments.tool_loops --url http://127.0.0.1:8000
"""

import argparse
import json
from collections.abc import Callable
from itertools import product
from typing import Any

import anthropic
import openai

MAX_TURNS, MAX_TOKENS = 4, 600  # Enough for a thought too.
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
TOOL: dict[str, Any] = {"name": "get_weather", "description": "Get the current weather in a city."}
CONVERSATIONS = [
    ["What is the weather in Hobart and in Darwin?", "And what is the weather in Perth?"],
    ["What is the weather in Perth?", "What is the weather in Hobart?", "What is the weather in Darwin?"],
    ["Get the weather for Perth, Hobart and Darwin."],
    ["Compare the weather in Darwin and Perth.", "Now get the weather in Hobart."],
]
WEATHER = {"Hobart": "9 C, rain", "Darwin": "33 C, storms", "Perth": "24 C, sunny"}

Run = Callable[[dict[str, Any]], str]
# Adds a reply and its calls' results to the history. Returns the answer, or None if the reply had calls.
Turn = Callable[[list[Any], Run], str | None]


def chat(url: str, model: str) -> Turn:
    client = openai.OpenAI(base_url=f"{url}/v1", api_key="none", max_retries=0)
    tools: Any = [{"type": "function", "function": TOOL | {"parameters": SCHEMA}}]

    def turn(history: list[Any], run: Run) -> str | None:
        reply: Any = client.chat.completions.create(
            model=model, messages=history, tools=tools, temperature=0, max_tokens=MAX_TOKENS
        )
        history.append(said := reply.choices[0].message)
        for call in said.tool_calls or ():
            result = run(json.loads(call.function.arguments))
            history.append({"role": "tool", "tool_call_id": call.id, "content": result})
        return None if said.tool_calls else str(said.content)

    return turn


def responses(url: str, model: str) -> Turn:
    client = openai.OpenAI(base_url=f"{url}/v1", api_key="none", max_retries=0)
    tools: Any = [{"type": "function", "parameters": SCHEMA, **TOOL}]

    def turn(history: list[Any], run: Run) -> str | None:
        reply = client.responses.create(
            model=model, input=history, tools=tools, temperature=0, max_output_tokens=MAX_TOKENS
        )
        history += reply.output
        calls = [each for each in reply.output if each.type == "function_call"]
        for call in calls:
            result = run(json.loads(call.arguments))
            history.append({"type": "function_call_output", "call_id": call.call_id, "output": result})
        return None if calls else reply.output_text

    return turn


def messages(url: str, model: str) -> Turn:
    client = anthropic.Anthropic(base_url=url, api_key="none", max_retries=0)
    fields: Any = {"tools": [TOOL | {"input_schema": SCHEMA}], "extra_body": {"temperature": 0}}

    def turn(history: list[Any], run: Run) -> str | None:
        with client.messages.stream(model=model, messages=history, max_tokens=MAX_TOKENS, **fields) as events:
            blocks: list[Any] = events.get_final_message().content
        history.append({"role": "assistant", "content": blocks})
        calls = [each for each in blocks if each.type == "tool_use"]
        results = [{"type": "tool_result", "tool_use_id": c.id, "content": run(c.input)} for c in calls]
        history += [{"role": "user", "content": results}] if results else []
        return None if calls else "".join(each.text for each in blocks)

    return turn


def run(arguments: dict[str, Any]) -> str:
    print("  call:", arguments)
    return f"{arguments['city']}: {WEATHER.get(arguments['city'], 'unknown')}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--system", help="A system message, such as SmolLM3's /think or /no_think.")
    parser.add_argument("--conversations", type=int, default=len(CONVERSATIONS), help="Only the first few.")
    url = (options := parser.parse_args()).url
    model = openai.OpenAI(base_url=f"{url}/v1", api_key="none").models.list().data[0].id
    for questions, dialect in product(CONVERSATIONS[: options.conversations], (chat, responses, messages)):
        print(dialect.__name__, questions)
        turn, history = dialect(url, model), list[Any]()
        history += [{"role": "system", "content": options.system}] if options.system else []
        for question in questions:
            history.append({"role": "user", "content": question})
            answers = (turn(history, run) for _ in range(MAX_TURNS))
            print("  answer:", next((repr(each) for each in answers if each is not None), "none came"))


if __name__ == "__main__":
    main()
