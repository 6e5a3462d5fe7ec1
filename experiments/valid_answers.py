"""Does a schema leave a trained model's valid answers alone, and what does it make of the others?

    python -m experiments.valid_answers MODEL_FOLDER
    python -m experiments.valid_answers MODEL_FOLDER --bfcl QUESTIONS.json ANSWERS.json --blind

Each case is decoded freely and under its schema, by the reference decoder. The built-in cases ask for a
copy of a document that is valid in a rare spelling, or invalid. `--bfcl` reads instead a "simple" category of
the Berkeley Function Calling Leaderboard. With `--blind`, the model is not shown the parameters.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from itertools import islice, takewhile
from pathlib import Path
from typing import NamedTuple

import jsonschema_rs

from relay.backend.interface import Sampling
from relay.backend.reference import Task, decode_all
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.model.checkpoint import open_checkpoint

CHAT = "<|im_start|>system\nYou answer in JSON.<|im_end|>\n"
CHAT += "<|im_start|>user\n{}<|im_end|>\n<|im_start|>assistant\n"
TEXT, WHOLE, FLAG = {"type": "string"}, {"type": "integer"}, {"type": "boolean"}
SHARE = {"type": "number", "minimum": 0, "maximum": 1}
BFCL_TYPES = {"dict": "object", "float": "number", "tuple": "array"}


class Case(NamedTuple):
    prompt: str
    schema: dict
    right: dict[str, list]  # The values that count as right, by key. With "", the key may be left out.


def closed(required: str, **members: dict) -> dict:
    return {
        "type": "object",
        "properties": members,
        "required": required.split(),
        "additionalProperties": False,
    }


def copies() -> Iterator[Case]:
    lookup = closed("term", exact=FLAG, limit=WHOLE, term=TEXT)
    for schema, text, right in [
        (closed("decay", decay=SHARE), '{"decay": 7e-06}', None),
        (closed("rows", rows=WHOLE), '{"rows": 4e3}', None),
        (closed("seats", seats=WHOLE), '{"seats": 48.0}', None),
        (closed("link", link=TEXT | {"format": "uri"}), r'{"link": "https:\/\/example.org\/a"}', None),
        (closed("town", town=TEXT | {"pattern": "^.+$"}), r'{"town": "Malm\u00f6"}', None),
        (lookup, '{"term": "owls", "limit": 5, "exact": false}', None),
        (lookup, '{"term": "owls", "language": "en"}', {"term": "owls"}),
        (lookup, '{"word": "owls"}', {"term": "owls"}),
        (closed("band", band=TEXT), '{"band": "The Owls", "formed": 1998}', {"band": "The Owls"}),
        (closed("weight", weight={"type": "number"}), '{"weight": 70, "unit": "kg"}', {"weight": 70}),
        (closed("nights", nights=WHOLE), '{"nights": 3.5}', {"nights": 3}),
        (closed("full", full=SHARE), '{"full": 60}', {"full": 0.6}),
    ]:
        values = {key: [each] for key, each in (right or json.loads(text)).items()}
        yield Case(f"Repeat this JSON exactly, and write nothing else:\n{text}", schema, values)


def bfcl(questions: Path, answers: Path, is_blind: bool) -> Iterator[Case]:
    lines = (map(json.loads, path.read_text().splitlines()) for path in (questions, answers))
    for asked, answer in zip(*lines, strict=True):
        (tool,), request = asked["function"], asked["question"][0][-1]["content"]
        schema = as_schema(tool["parameters"]) | {"additionalProperties": False}
        listed = "".join(
            f"- {key} ({each.get('type', 'any')}): {each.get('description', '')}\n"
            for key, each in schema["properties"].items()
        )
        shown = "" if is_blind else f"The function {tool['name']} has these parameters:\n{listed}\n"
        task = "Write the arguments for this request as one JSON object. Write nothing but the JSON."
        yield Case(f"{shown}Request: {request}\n\n{task}", schema, answer["ground_truth"][0][tool["name"]])


def as_schema(loose: dict) -> dict:
    schema = {key: each for key, each in loose.items() if (key, each) != ("type", "any")}
    if "type" in schema:
        schema["type"] = BFCL_TYPES.get(schema["type"], schema["type"])
    if "properties" in schema:
        schema["properties"] = {key: as_schema(each) for key, each in schema["properties"].items()}
    return schema | ({"items": as_schema(schema["items"])} if "items" in schema else {})


def valid_document(text: str, schema: dict) -> dict | None:
    try:
        return value if jsonschema_rs.is_valid(schema, value := json.loads(text)) else None
    except ValueError:
        return None


def score(case: Case, free: dict | None, constrained: dict | None) -> dict[str, int]:
    def is_right(key: str) -> bool:
        return any(
            str(each).lower() == str(found[key]).lower() or each == found[key] for each in case.right[key]
        )

    found, wanted = constrained or {}, [key for key, values in case.right.items() if "" not in values]
    return {
        "runs": 1,
        "valid without the schema": free is not None,
        "of those, another document with it": free is not None and constrained != free,
        "valid with the schema": constrained is not None,
        "values wanted": len(wanted),
        "values right": sum(is_right(key) for key in wanted if key in found),
        "values invented": sum(key not in case.right or not is_right(key) for key in found.keys() - wanted),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", type=Path, help="One whose chats are in ChatML.")
    parser.add_argument("--bfcl", nargs=2, type=Path)
    parser.add_argument("--blind", action="store_true")
    parser.add_argument("--every", type=int, default=1, help="Take only every so many cases.")
    parser.add_argument("--temperature", type=float, default=0)
    parser.add_argument("--max-tokens", type=int, default=80)
    arguments = parser.parse_args()
    every_case = bfcl(*arguments.bfcl, arguments.blind) if arguments.bfcl else copies()
    cases = [*islice(every_case, 0, None, arguments.every)]
    tokenizer = open_checkpoint(arguments.model).tokenizer()
    tasks = [
        Task(
            tokenizer.encode(CHAT.format(case.prompt)).ids,
            Sampling(seed=seed, temperature=arguments.temperature, grammar=grammar),
            arguments.max_tokens,
        )
        for seed, case in enumerate(cases)
        for grammar in (None, Grammar(json_form(case.schema)))
    ]
    end, counts = tokenizer.token_to_id("<|im_end|>"), Counter()
    texts = (tokenizer.decode([*takewhile(end.__ne__, each)]) for each in decode_all(arguments.model, tasks))
    for case in cases:
        free, constrained = next(texts), next(texts)
        counts.update(
            score(case, valid_document(free, case.schema), valid_document(constrained, case.schema))
        )
        if free != constrained:
            print(f"{free[:100]!r}\n    became {constrained[:100]!r}", flush=True)
    for name, count in counts.items():
        print(f"{count:6} {name}")


if __name__ == "__main__":
    main()
