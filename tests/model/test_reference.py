"""`relay reference` writes what the model samples."""

import gzip
import json

import pytest
from typer.testing import CliRunner

from relay.backend.interface import Draw, Sampling
from relay.backend.reference import decode, whole_model
from relay.cli import build_app
from relay.errors import UserError
from tests.model.steps import alone


def run_reference(tmp_path, checkpoint, requests):
    workload, out = tmp_path / "workload.jsonl.gz", tmp_path / "out.jsonl"
    workload.write_bytes(gzip.compress("".join(json.dumps(request) + "\n" for request in requests).encode()))
    arguments = ["reference", workload, "--out", out, "--model", checkpoint.path, "--processes", 2]
    CliRunner().invoke(build_app(), list(map(str, arguments)), catch_exceptions=False)
    return [json.loads(line) for line in out.read_text().splitlines()]


def test_each_token_is_drawn_at_its_own_position_from_the_row_before(tiny):
    model, prompt, how = whole_model(tiny), [4, 5, 6], Sampling(seed=9, frequency_penalty=0.5)

    output = decode(model, prompt, how, 40)

    draws = [Draw(how, len(prompt) + index, prompt, output[:index]) for index in range(40)]
    assert model.sample(alone(model, prompt + output)[2:-1], draws)[0] == output
    assert model.used_pages == 0


def test_the_command_decodes_a_workload_in_order_with_any_seed(tiny, tmp_path):
    seeds = {"small": 7, "signed": -1, "unsigned": 2**64 - 1}
    request = {"at": 0, "prompt": "a b c", "max_tokens": 30, "temperature": 0.9, "top_p": 0.8}

    lines = run_reference(
        tmp_path, tiny, [request | {"id": name, "seed": seed} for name, seed in seeds.items()]
    )

    prompt = tiny.tokenizer().encode("a b c").ids
    expected = [
        decode(whole_model(tiny), prompt, Sampling(seed, 0.9, 0.8), 30) for seed in (7, *[2**64 - 1] * 2)
    ]
    assert lines == [{"id": name, "token_ids": tokens} for name, tokens in zip(seeds, expected, strict=True)]


def test_the_command_heeds_a_logit_bias(tiny, tmp_path):
    request = {"id": "r", "prompt": "a", "max_tokens": 3, "seed": 1, "logit_bias": {"7": 100}}

    assert run_reference(tmp_path, tiny, [request]) == [{"id": "r", "token_ids": [7, 7, 7]}]


@pytest.mark.parametrize(
    "flaw", [{"prompt": ""}, {"prompt": [64]}, {"max_tokens": 9999}, {"seed": "x"}], ids=str
)
def test_a_bad_request_gets_a_message(tiny, tmp_path, flaw):
    with pytest.raises(UserError):
        run_reference(tmp_path, tiny, [{"id": "r", "prompt": "a", "max_tokens": 1, "seed": 1} | flaw])
