"""No request made from the API's own description, valid or not, crashes a node or is a server's error."""

from functools import reduce

import pytest
import schemathesis
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from relay.front.routes import ROUTES
from tests.gateway.readings import TIMEOUT_S, Reading, connect, reference, request

pytestmark = pytest.mark.long

fuzz = settings(max_examples=60, deadline=None, suppress_health_check=list(HealthCheck))

GENERATING = [path for path in ROUTES if not path.endswith(("tokens", "tokenize"))]
DRAWN_AFRESH = (
    None,
    -1,
    2**32 - 1,
)  # The seeds for which the server draws one. The last two are llama.cpp's.


def is_held_to_a_schema(body: dict) -> bool:
    """Whether it asks for JSON or forces a call. The toy may then leave the schema, which is an error."""

    def at(*keys: str) -> object:
        return reduce(lambda part, key: part.get(key) if isinstance(part, dict) else None, keys, body)

    schemas = [at("json_schema"), at("guided_json"), at("structured_outputs", "json"), at("output_format")]
    formats = [
        at("response_format", "type"),
        *(at(each, "format", "type") for each in ("text", "output_config")),
    ]
    choices = [at("tool_choice", "type") or at("tool_choice"), at("function_call")]
    return (
        any(each is not None for each in schemas)
        or at("structured_outputs", "json_object") is True
        or any(each in ("json_object", "json_schema") for each in formats)
        or any(each not in (None, "auto", "none") for each in choices)
    )


@pytest.fixture(autouse=True)
def nothing_crashes(cluster):
    nodes = cluster.nodes()
    yield
    with connect(cluster.url) as http:
        assert Reading(http, max_tokens=4).until().tokens == reference(4)
    assert cluster.nodes() == nodes
    assert not any(
        "Traceback" in cluster.log(each).read_text() for each in (cluster.front(), cluster.gateway())
    )


@pytest.mark.parametrize("path", ROUTES)
def test_schemathesis_finds_no_server_error(cluster, path):
    operation = schemathesis.openapi.from_url(f"{cluster.url}/openapi.json")[path]["POST"]

    @fuzz
    @given(st.one_of(operation.as_strategy(generation_mode=mode) for mode in schemathesis.GenerationMode))
    def send(case):
        if isinstance(case.body, dict) and "completions" in path:
            # Nearly every body would be refused for its model's name, or else write thousands of tokens.
            case.body |= {"model": None, "max_tokens": 2, "max_completion_tokens": None}
        elif isinstance(case.body, dict) and path in ("/v1/responses", "/v1/messages"):
            case.body |= {"model": None, "max_output_tokens" if "responses" in path else "max_tokens": 2}
        elif isinstance(case.body, dict) and path in ("/completion", "/infill"):
            case.body |= {"n_predict": 2}  # By default it writes until the context is full.
        if isinstance(case.body, dict) and path in GENERATING and case.body.get("seed") in DRAWN_AFRESH:
            case.body |= {"seed": 7}
        reply = case.call(timeout=TIMEOUT_S)
        may_fail = isinstance(case.body, dict) and is_held_to_a_schema(case.body)
        assert reply.status_code < 500 or (may_fail and '"invalid_output"' in reply.text), reply.text

    send()


def test_a_completion_with_no_limit_fills_the_context_and_a_bad_limit_is_refused(cluster):
    body = {
        "prompt": [5] * (8192 - 8),
        "ignore_eos": True,
        "repeat_penalty": 0.01,
        "seed": 7,
        "return_tokens": True,
    }

    with connect(cluster.url) as http:
        for limit in {}, {"n_predict": -1}, {"n_predict": -2}, {"n_predict": 10**30}:
            assert len(http.post("/completion", json=body | limit).json()["tokens"]) == 8
        for odd in -3, 1.5, "many", []:
            refusal = http.post("/completion", json=body | {"n_predict": odd})
            assert refusal.status_code == 400 and "n_predict" in refusal.text


def test_sampling_settings_at_their_extremes_are_exact(cluster):
    ranges = {
        "temperature": st.floats(0, 100),
        "top_p": st.floats(0, 1, exclude_min=True),
        "top_k": st.integers(1, 2**31 - 1),
        "min_p": st.floats(0, 1),
        "presence_penalty": st.floats(-2, 2),
        "repetition_penalty": st.floats(0.01, 100),
        "logit_bias": st.dictionaries(st.integers(0, 4095), st.floats(-100, 100)),
    }

    @settings(fuzz, max_examples=30)
    @given(st.fixed_dictionaries({"seed": st.integers(0, 2**64 - 1)}, optional=ranges))
    def send(options):
        response = http.post("/v1/completions", json=request(max_tokens=3, logprobs=20, **options))
        assert response.json()["choices"][0]["token_ids"] == reference(3, **options)

    with connect(cluster.url) as http:
        send()
