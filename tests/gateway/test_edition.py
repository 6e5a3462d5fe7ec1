"""Under one `system_fingerprint`, a request is one job. So another job needs a new `EDITION`."""

import hashlib

import msgspec
from tokenizers import Tokenizer

from relay.cluster.protocols import EDITION
from relay.control.fingerprint import worker_fingerprint
from relay.front.prompt.served_model import ServedModel
from relay.model.checkpoint import TOY, open_checkpoint
from tests.gateway.conversations import EVERYWHERE, HELLO, ORDINARY, called, parse
from tests.gateway.families import FOLDER, FORMATS
from tools.random_model import write_random_checkpoint

# Add a line for each version. Never change one that has been released.
DIGESTS = {
    2: "9dcec219df8f14a8",
    3: "3aa56529d6ca46af",
    4: "3aa56529d6ca46af",
    5: "3aa56529d6ca46af",
    6: "3aa56529d6ca46af",
}

NUMBER = {"type": "number", "exclusiveMinimum": 0, "maximum": 0.5}
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}, "rate": NUMBER}, "required": ["path"]}
TOOL = {"name": "read", "parameters": SCHEMA}
ADDED = [*sorted(EVERYWHERE), *ORDINARY, "<think>"]
CALLING = {"role": "assistant", "reasoning": "Hm.", "tool_calls": [called("a", "{}")]}
NOTE = {"role": "system", "content": "The date has changed."}
REQUESTS = [
    {"messages": [{"role": "user", "content": " ".join(ADDED)}]},
    {"messages": [*HELLO, CALLING, {"role": "tool", "tool_call_id": "a", "content": "A"}, NOTE]},
    {"messages": [{"role": "user", "content": [{"type": "image_url"}]}], "tools": [{"function": TOOL}]},
    {"guided_json": SCHEMA, "min_tokens": 2},
    {"tools": [{"type": "function", "function": TOOL}], "tool_choice": "required"},
    {"tools": [{"type": "function", "function": TOOL | {"strict": True}}]},
]


def test_requests_become_the_jobs_that_they_did_when_this_version_was_named(tmp_path):
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tokenizer.add_tokens(ADDED)
    folder = write_random_checkpoint(tmp_path, vocabulary=tokenizer.get_vocab_size())
    tokenizer.save(str(folder / "tokenizer.json"))
    digest = hashlib.sha256()
    for template in (FOLDER / f"{name}.jinja" for name in sorted(FORMATS)):
        model = ServedModel(open_checkpoint(folder), template=template)
        is_dated = "strftime" in template.read_text()
        for fields in REQUESTS:
            job = parse(model, seed=1, max_tokens=8, **fields).prompts[0].job
            digest.update(msgspec.json.encode([() if is_dated else job.prompt, job.sampling.grammar]))

    assert digest.hexdigest()[:16] == DIGESTS[EDITION]


def test_other_arithmetic_or_grammars_need_a_new_edition_too():
    assert worker_fingerprint(open_checkpoint()).endswith(
        {
            3: "recognizer=1 llguidance=1.9.1 arithmetic=495847611aae15af",
            4: "recognizer=2 llguidance=1.9.1 arithmetic=495847611aae15af",
            5: "recognizer=3 llguidance=1.9.1 arithmetic=495847611aae15af",
            6: "recognizer=4 llguidance=1.9.1 arithmetic=495847611aae15af",
        }[EDITION]
    )
