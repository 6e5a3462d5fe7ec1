"""The recognizer's version is in the fingerprint, so it must change whenever its tokens do."""

import hashlib
from contextlib import suppress

import numpy as np

from relay.grammar.calls.formats import CallFormat
from relay.grammar.calls.heads import Tool
from relay.grammar.calls.parameters import parameter_types
from relay.grammar.engines import engines_of
from relay.grammar.forms import Calls, Form, encode, json_form, schema_text
from relay.grammar.interface import TrialDropped
from relay.grammar.spec import Grammar
from relay.grammar.states import RECOGNIZER_VERSION, DeadEnd
from relay.testbed.traffic.schemas import draw_schema
from tests.support.toy import TOY

# If this test fails, raise the version, and add its digest.
DIGESTS = {1: "50851e7bc23d42ec", 2: "890b32ccac0e43c1", 3: "6bdfb312ed16a31f", 4: "6bdfb312ed16a31f"}


def tokens_under(form: bytes, seed: int) -> list[int]:
    """Of a model whose scores are noise, up to any dropped trial or dead end."""
    state, tokens = engines_of(TOY).start(Grammar(form)), []
    with suppress(TrialDropped, DeadEnd):
        for position in range(60):
            noise = hashlib.shake_128(f"{seed} {position}".encode()).digest(2 * TOY.config.vocabulary)
            scores = np.frombuffer(noise, "<u2").astype(np.float32)
            tokens.append(state.review(int(scores.argmax()), scores.copy))
            state = state.after(tokens[-1:])
    return tokens


def test_the_recognizer_chooses_the_tokens_that_it_did_when_this_version_was_named():
    schemas = {"open": draw_schema(0), "close": draw_schema(1)}
    tools = tuple(Tool(name, schema_text(s), parameters=parameter_types(s)) for name, s in schemas.items())
    forms = []
    for steer in (False, True):
        forms += [json_form(draw_schema(seed), strict=seed % 2 == 1, steer=steer) for seed in range(40)]
        forms += [
            encode(Form(None, Calls("forced", tools), format=each, steers=steer)) for each in CallFormat
        ]

    outputs = [tokens_under(form, seed) for seed, form in enumerate(forms)]

    assert hashlib.sha256(str(outputs).encode()).hexdigest()[:16] == DIGESTS[RECOGNIZER_VERSION]
