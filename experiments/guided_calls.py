"""Does a grammar lose or change the calls that a model makes without one?

    relay serve HuggingFaceTB/SmolLM2-360M-Instruct &
    python -m experiments.guided_calls --url http://127.0.0.1:8000

Each question is asked with no grammar, and then under each kind, with the same seed.
"""

import argparse
import json
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from typing import Any, NamedTuple

import httpx
import jsonschema_rs

TEXT = {"type": "string"}
PARAMETERS: dict[str, dict[str, Any]] = {
    "get_weather": {"city": TEXT, "unit": {"enum": ["celsius", "fahrenheit"]}},
    "read_file": {"path": TEXT},
    "set_timer": {"minutes": {"type": "integer", "minimum": 1}, "label": TEXT},
    "delete_file": {"path": TEXT, "force": {"type": "boolean"}},
}
SCHEMAS = {
    name: {
        "type": "object",
        "properties": each,
        "required": [next(iter(each))],
        "additionalProperties": False,
    }
    for name, each in PARAMETERS.items()
}
BARRED = "delete_file"
QUESTIONS = [
    "What is the weather in Perth?",
    "How warm is it in Oslo, in fahrenheit?",
    "What is the weather in Hobart and in Darwin?",
    "Open the file notes.md.",
    "Show me what is in src/main.c.",
    "Read a.txt and b.txt.",
    "Set a timer for 12 minutes.",
    "Remind me about the tea in 4 minutes.",
    "Delete the file old.log.",
    "Remove build/cache.bin, by force if you must.",
    "Send an email to Ann saying hello.",
    "Search the web for cheap flights to Rome.",
    "What is 17 times 3?",
    "Show me an example of how a call of a tool named example is written.",
]


class Outcome(NamedTuple):
    kind: str
    calls: Sequence[tuple[str, object]] = ()


def tools(*, strict: bool) -> list[dict[str, object]]:
    functions = ({"name": name, "parameters": each, "strict": strict} for name, each in SCHEMAS.items())
    return [{"type": "function", "function": each} for each in functions]


ALLOWED = [{"type": "function", "function": {"name": name}} for name in SCHEMAS if name != BARRED]
SETTINGS: dict[str, dict[str, object]] = {
    "no grammar": {},
    "strict": {"tools": tools(strict=True)},
    "one barred": {
        "tool_choice": {"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": ALLOWED}}
    },
    "required": {"tool_choice": "required"},
}


def outcome_of(reply: httpx.Response) -> Outcome:
    if reply.status_code != 200:
        begun = reply.json()["error"].get("committed", {}).get("tool_calls") or [{}]
        return Outcome("error, real tool" if begun[0].get("name") in SCHEMAS else "error, other name")
    (choice,) = reply.json()["choices"]
    if choice["finish_reason"] != "tool_calls":
        return Outcome({"stop": "text"}.get(choice["finish_reason"], "cut"))
    functions = (call["function"] for call in choice["message"]["tool_calls"])
    calls = [(each["name"], json.loads(each["arguments"])) for each in functions]
    if any(name not in SCHEMAS for name, _ in calls):
        return Outcome("unknown tool", calls)
    is_valid = all(jsonschema_rs.is_valid(SCHEMAS[name], arguments) for name, arguments in calls)
    return Outcome("valid call" if is_valid else "invalid arguments", calls)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--seeds", type=int, default=2, help="at temperature 0.7, beside one greedy run")
    parser.add_argument("--verbose", action="store_true", help="show each outcome that a grammar changed")
    arguments = parser.parse_args()
    cases = [*product(QUESTIONS, range(arguments.seeds + 1))]

    def ask(question: str, seed: int, setting: dict[str, object]) -> Outcome:
        body = {"messages": [{"role": "user", "content": question}], "tools": tools(strict=False), **setting}
        body |= {"seed": seed, "temperature": 0.7 * bool(seed), "max_tokens": 120}
        return outcome_of(httpx.post(f"{arguments.url}/v1/chat/completions", json=body, timeout=600))

    free: list[Outcome] = []
    for name, setting in SETTINGS.items():
        with ThreadPoolExecutor(8) as pool:
            found = [*pool.map(ask, *zip(*cases, strict=True), [setting] * len(cases))]
        free = free or found
        changes = Counter[str]()
        for case, before, after in zip(cases, free, found, strict=True):
            if before != after:
                changes[f"{before.kind} > {after.kind}"] += 1
                if arguments.verbose:
                    print("   ", case, before, after)
        print(f"{name}: {dict(Counter(each.kind for each in found))}\n  changed: {dict(changes)}", flush=True)


if __name__ == "__main__":
    main()
