"""A request's settings come first, then the operator's, then the model's."""

import json
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from relay.cli import build_app
from relay.errors import UserError
from relay.front.prompt.served_model import ServedModel
from relay.front.routes import ROUTES
from relay.gateway.sampling_defaults import generation_defaults
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.workload import read_workload
from tests.gateway.readings import PROMPT, connect, reference
from tests.model.gguf_writer import copy_gguf

OWN = {"temperature": 0.6, "top_k": 2, "repetition_penalty": 1.3}
HELLO = [{"role": "user", "content": "hi"}]
BODIES = {
    "/v1/completions": {"prompt": "a"},
    "/v1/chat/completions": {"messages": HELLO},
    "/v1/responses": {"input": "hi"},
    "/v1/messages": {"messages": HELLO, "max_tokens": 5},
    "/completion": {"prompt": "a"},
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = shutil.copytree(TOY, tmp_path_factory.mktemp("defaults") / "model")
    useless = {"top_p": 2, "min_p": "high", "do_sample": True, "seed": 3, "num_beams": 1, "pad_token_id": 1}
    (folder / "generation_config.json").write_text(json.dumps(OWN | useless))
    return folder


@pytest.fixture(scope="module")
def overridden(folder):
    return ServedModel(open_checkpoint(folder), sampling_override='{"top_k": 9, "temperature": 0.3}')


@pytest.mark.parametrize("path", BODIES)
def test_every_dialect_takes_each_setting_from_the_first_who_gives_it(overridden, path):
    parsed = ROUTES[path].prepare(json.dumps(BODIES[path] | {"temperature": 1}).encode(), overridden, None)
    sampling = parsed.prompts[0].job.sampling

    assert (sampling.temperature, sampling.top_k, sampling.repetition_penalty) == (1, 9, 1.3)


def test_the_toy_has_none_and_what_is_passed_over_is_named(folder):
    ignored = ["the value 2 for top_p", "the value 'high' for min_p", "seed"]

    assert generation_defaults(open_checkpoint()) == ({}, None, [])
    assert generation_defaults(open_checkpoint(folder)) == (OWN, None, ignored)


def model_with(tmp_path, generation, override=None, in_config=()):
    folder = shutil.copytree(TOY, tmp_path / "model", dirs_exist_ok=True)
    if generation is not None:
        (folder / "generation_config.json").write_text(json.dumps(generation))
    config = json.loads((TOY / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | dict(in_config)))
    return ServedModel(open_checkpoint(folder), sampling_override=override)


def job_for(model, path, **fields):
    return ROUTES[path].prepare(json.dumps(BODIES[path] | fields).encode(), model, None).prompts[0].job


@pytest.mark.parametrize(
    ("generation", "override", "asked", "temperature"),
    [
        ({"do_sample": False, "temperature": 0.6}, None, None, 0),
        ({"do_sample": "false"}, None, None, 0),
        ({"do_sample": False}, None, 0.8, 0.8),
        ({"do_sample": False}, '{"temperature": 0.3}', None, 0.3),
        ({"do_sample": False, "temperature": 0.6}, '{"do_sample": true}', None, 0.6),
        ({"do_sample": True, "temperature": "0.6"}, None, None, 0.6),
        ({"temperature": 0.6}, '{"do_sample": false}', None, 0),
    ],
)
def test_a_model_that_does_not_sample_is_greedy_unless_someone_gives_a_temperature(
    tmp_path, generation, override, asked, temperature
):
    model = model_with(tmp_path, generation, override)

    assert {job_for(model, path, temperature=asked).sampling.temperature for path in BODIES} == {temperature}


@pytest.mark.parametrize("path", ["/v1/completions", "/v1/chat/completions", "/v1/responses", "/completion"])
def test_max_new_tokens_is_the_limit_of_a_request_that_gives_none(tmp_path, path):
    limit = "max_output_tokens" if path == "/v1/responses" else "max_tokens"
    model = model_with(tmp_path, {"max_new_tokens": 20})
    beyond = model_with(tmp_path, {"max_new_tokens": 10**6})

    assert job_for(model, path).max_tokens == 20
    assert job_for(model, path, **{limit: 30}).max_tokens == 30
    assert job_for(model, path, min_tokens=25).max_tokens == 25
    assert job_for(beyond, path).max_tokens == beyond.context - len(job_for(beyond, path).prompt)
    assert model.system_fingerprint != beyond.system_fingerprint


def test_the_operator_can_change_or_lift_that_limit(tmp_path):
    overrides = '{"max_new_tokens": 7}', '{"max_new_tokens": null}'

    limits = [model_with(tmp_path, {"max_new_tokens": 20}, each).default_max_tokens for each in overrides]

    assert limits == [7, None]


def test_without_that_file_config_json_counts_where_it_differs_from_the_librarys_defaults(tmp_path):
    in_config = {"temperature": 0.6, "top_k": 50, "top_p": 1.0, "do_sample": False}

    assert model_with(tmp_path, None, in_config=in_config).sampling_defaults == {"temperature": 0.6}


def test_config_json_may_have_any_setting_of_that_file(tmp_path):
    settings = {"do_sample": False, "presence_penalty": 1.5, "min_p": 0.1, "max_new_tokens": 5}
    models = model_with(tmp_path / "a", settings), model_with(tmp_path / "b", None, in_config=settings)

    in_its_file, in_config = (job_for(model, "/v1/chat/completions", seed=1) for model in models)

    assert in_config == in_its_file and (in_config.max_tokens, in_config.sampling.temperature) == (5, 0)


def test_they_are_part_of_the_fingerprint(folder, overridden):
    models = [ServedModel(open_checkpoint()), ServedModel(open_checkpoint(folder)), overridden]

    assert len({model.system_fingerprint for model in models}) == 3


@pytest.mark.parametrize("override", ["hot", '{"top_p": 2}', '{"seed": 1}', '{"heat": 1}'])
def test_a_bad_override_gets_one_line_of_advice(override):
    with pytest.raises(UserError, match="--override-generation-config"):
        generation_defaults(open_checkpoint(), override)


def test_a_gguf_file_has_them_too_and_is_found_in_its_folder(tmp_path):
    own = {"temp": 0.6, "top_k": 2, "penalty_repeat": 1.3}
    converted = min((Path(__file__).parents[1] / "model/converted").rglob("*.gguf"))
    copy_gguf(converted, tmp_path / "a.gguf", {f"general.sampling.{name}": own[name] for name in own})

    assert generation_defaults(open_checkpoint(tmp_path)).sampling == OWN
    shutil.copy(tmp_path / "a.gguf", tmp_path / "b.gguf")
    with pytest.raises(CheckpointError, match=r"several models \(a, b\)"):
        open_checkpoint(tmp_path)


@pytest.mark.long
def test_the_reference_the_benchmarks_oracle_and_a_cluster_agree_under_them(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    ask = {"prompt": PROMPT, "max_tokens": 30, "temperature": 1.0, "top_p": 1.0, "seed": 5}
    workload, out = tmp_path / "workload.jsonl", tmp_path / "out.jsonl"
    workload.write_text(json.dumps(ask | {"id": "a", "tenant": "t", "at": 0}))
    [request] = read_workload(workload)

    CliRunner().invoke(build_app(), ["reference", str(workload), f"--out={out}", f"--model={folder}"])
    plain, own = (prepared_oracle(model, [request]).expected(request).token_ids for model in (None, folder))
    with local_cluster(Options(profile="lan", stages=2, spares=0, model=folder)) as cluster:
        ask |= {"ignore_eos": True, "return_token_ids": True}
        with connect(cluster.url) as http:
            served = http.post("/v1/completions", json=ask).json()["choices"][0]["token_ids"]

    assert served == own == json.loads(out.read_text())["token_ids"] != plain


def test_the_reference_takes_an_override_a_null_and_allowed_tokens_as_the_api_does(tmp_path):
    line = {"id": 1, "prompt": PROMPT, "max_tokens": 20, "seed": 7}
    workload, out = tmp_path / "workload.jsonl", tmp_path / "out.jsonl"
    workload.write_text(
        "\n".join(json.dumps(line | more) for more in ({"top_k": None}, {"allowed_token_ids": [60]}))
    )
    flags = [f"--out={out}", "--processes=1", '--override-generation-config={"top_k": 2}']

    CliRunner().invoke(build_app(), ["reference", str(workload), *flags])

    outputs = [json.loads(each)["token_ids"] for each in out.read_text().splitlines()]
    assert outputs == [reference(20, top_k=2), [60] * 20]
