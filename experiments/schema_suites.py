"""Does the recognizer agree with the validator on other people's schemas?

    python -m experiments.schema_suites JSON-Schema-Test-Suite/tests/draft2020-12/*.json
    python -m experiments.schema_suites --draft http://json-schema.org/draft-07/schema# .../draft7/*.json
    python -m experiments.schema_suites --spellings 1 jsonschemabench/maskbench/data/*.json

Each test's value is read in random spellings. Two deliberate exceptions are set aside: `format` is removed,
and the values' keys are declared. Then a model is driven through the schema as it is, with random bytes.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from random import Random

from relay.front.tools.checks import flaw_under_schema, schema_question
from relay.front.tools.schemas import flaw_in_schema
from relay.grammar.states import State, TooCostly, read
from relay.grammar.work import UNITS_PER_TOKEN, bounded
from tests.grammar.documents import declaring, driven, keys_in, spelled, start

MAX_SCHEMA_BYTES = 2**17
TOKEN_BYTES = 4
PASSED_OVER = (
    "not if oneOf uniqueItems contains dependentRequired dependentSchemas dependencies propertyNames "
)
PASSED_OVER += "unevaluatedItems unevaluatedProperties $dynamicRef $recursiveRef"


def without_formats(schema):
    if isinstance(schema, list):
        return [*map(without_formats, schema)]
    if not isinstance(schema, dict):
        return schema
    kept = {key: each for key, each in schema.items() if key != "format" or not isinstance(each, str)}
    return {key: each if key in ("enum", "const") else without_formats(each) for key, each in kept.items()}


def is_taken(state: State | None, text: bytes) -> bool:
    for at in range(0, len(text), TOKEN_BYTES):
        state = state and bounded(UNITS_PER_TOKEN, read, state, text[at : at + TOKEN_BYTES])
    return bool(state and state.may_end)


def findings(schema: dict, values: list, spellings: int, rng: Random):
    """Those in capitals should not occur."""
    written = json.dumps(schema).encode()
    has_gaps = any(f'"{each}":'.encode() in written for each in PASSED_OVER.split())
    missed = "under a keyword that is passed over" if has_gaps else "WITH NO SUCH KEYWORD"
    state = start(declaring(without_formats(schema), keys_in(values)))
    for text in (spelled(value, rng) for value in values for _ in range(spellings)):
        try:
            taken = is_taken(state, text.encode("utf-8", "surrogatepass"))
        except TooCostly:
            yield "TOO COSTLY"
            continue
        if flaw_under_schema(schema_question(text, written)):
            yield f"invalid, and taken {missed}" if taken else "invalid, and refused"
        else:
            yield "valid, and taken" if taken else "VALID, AND REFUSED"
    if state := start(schema):
        ending, walked = driven(state, rng)
        is_invalid = ending == "ended" and flaw_under_schema(schema_question(walked.decode(), written))
        yield f"driven: invalid {missed}" if is_invalid else f"driven: {ending}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--draft", help="The $schema of those that name none.")
    parser.add_argument("--spellings", type=int, default=20)
    arguments, counts, rng = parser.parse_args(), Counter(), Random(0)
    for path in arguments.files:
        groups = json.loads(path.read_bytes())
        for group in groups if isinstance(groups, list) else [groups]:
            schema = group["schema"] if isinstance(group["schema"], dict) else {"allOf": [group["schema"]]}
            schema = {"$schema": arguments.draft} | schema if arguments.draft else schema
            if len(json.dumps(schema)) > MAX_SCHEMA_BYTES or flaw_in_schema(schema):
                counts["schemas that the gateway refuses"] += 1
                continue
            values = [each["data"] for each in group.get("tests", ())]
            counts.update(found := Counter(findings(schema, values, arguments.spellings, rng)), schemas=1)
            if odd := [each for each in found if each != each.lower() or "dead end" in each]:
                print(path.stem, group.get("description", ""), odd, flush=True)
    for finding, count in sorted(counts.items()):
        print(f"{count:8} {finding}")


if __name__ == "__main__":
    main()
