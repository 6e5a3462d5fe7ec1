"""Valid requests that still fail, pause or lose their scores."""

import asyncio
import json
from contextlib import closing
from itertools import pairwise
from random import Random
from string import ascii_lowercase

import pytest

from relay.backend.interface import Logprobs, Sampling
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import Piece, make_choices
from relay.front.reply.send_buffer import ALL_REPLIES_BYTES
from relay.front.request.preprocessor import Label
from relay.front.routes import ROUTES, open_preprocessor
from relay.gateway.errors import ApiError
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue
from tools.simulator import Simulation

RESPONSES = "/v1/responses"


@known_issue("T303")
def test_a_stream_is_not_silent_while_a_number_is_tentative():
    sim = Simulation()
    lure = (sim.checkpoint.tokenizer().token_to_id("1"), 100.0)
    grammar = Grammar(
        json_form({"type": "array", "items": {"type": "integer", "maximum": 9}, "minItems": 3}, steer=True)
    )
    stream = sim.submit_job(
        Job("a", (1, 2), 6, Sampling(1, grammar=grammar, logit_bias=(lure,)), speculate=False)
    )

    sim.finish()

    assert max(b - a for a, b in pairwise(stream.arrivals_s)) < 2.5


@known_issue("H530")
def test_a_response_of_10_000_tokens_may_have_20_rivals_for_each():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    request = ROUTES[RESPONSES].prepare(b'{"input": "Hi", "top_logprobs": 20}', gateway.model, None)
    reply = ROUTES[RESPONSES].reply(request, make_choices(request, gateway.model), gateway.model)
    token = Piece((7,), (), (0,), [Logprobs(0, ((7, 0),) * 20)], ())

    assert 10_000 * reply.bytes_kept_for(token) <= ALL_REPLIES_BYTES / 2


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@known_issue("H532")
def test_a_grammar_that_recurs_may_list_many_names():
    rng, served = Random(0), ServedModel(CHECKPOINT)
    names = " | ".join(
        json.dumps("".join(rng.choices(ascii_lowercase, k=rng.randint(3, 9)))) for _ in range(5000)
    )
    body = {"prompt": "a", "guided_grammar": f'root ::= name | "(" root* ")"\nname ::= {names}'}

    async def refusal() -> str | None:
        label, content = Label(served.names, served.fingerprint), bytearray(json.dumps(body).encode())
        with closing(open_preprocessor(lambda: served)) as helpers:
            try:
                await helpers.prepare("/v1/completions", None, label, content)
            except ApiError as error:
                return error.code
        return None

    assert asyncio.run(refusal()) is None
