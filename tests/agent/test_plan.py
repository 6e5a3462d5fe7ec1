"""`relay plan` answers from a model's config alone, with the planner's own arithmetic."""

import json
import shutil
import subprocess
from functools import partial
from pathlib import Path

import pytest

from relay.coordinator.pool_facts import planning_of
from relay.forecast.fit import fewest_stages, fit, least_bytes
from relay.forecast.speed import Ring
from relay.forecast.timing import BATCHES, Timings, stand_in
from relay.model.checkpoint import TOY, open_checkpoint
from relay.model.outline import open_outline
from relay.options import ServingOptions
from relay.system.processes import RELAY
from tools.random_model import FIELDS, write_random_checkpoint

GB = 10**9
PUBLISHED = json.loads((Path(__file__).parents[1] / "model/published_configs.json").read_text())
LLAMA_70B = {
    **json.loads((TOY / "config.json").read_text()),
    **{"hidden_size": 8192, "intermediate_size": 28672, "num_hidden_layers": 80, "vocab_size": 128256},
    **{"num_attention_heads": 64, "num_key_value_heads": 8, "head_dim": 128, "tie_word_embeddings": False},
}


def plan(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*RELAY, "plan", *map(str, arguments)], capture_output=True, text=True, check=False)


def config_file(folder: Path, fields: dict) -> Path:
    (file := folder / "config.json").write_text(json.dumps(fields))
    return file


def test_a_config_alone_gives_the_ring_that_the_weights_do(tmp_path):
    outline, whole = open_outline(Path(shutil.copy(TOY / "config.json", tmp_path))), open_checkpoint()
    plain = ServingOptions(speculation="off")

    assert fit(planning_of(outline, plain, None, 3), GB) == fit(planning_of(whole, plain, None, 3), GB)


@pytest.mark.parametrize(("quantize", "stages"), [(None, 5), ("int8", 3)])
def test_a_70b_needs_the_fewest_machines_that_hold_its_weights(tmp_path, quantize, stages):
    model = open_outline(config_file(tmp_path, LLAMA_70B)).quantized(quantize)
    settings_for = partial(planning_of, model, ServingOptions(), None)

    assert fewest_stages(settings_for, 32 * GB, 8192) == stages
    assert fit(settings_for(stages - 1), 32 * GB) is None
    assert fewest_stages(settings_for, GB, 8192) is None


def test_layers_that_share_an_indexer_set_the_least_memory(tmp_path):
    model = open_outline(config_file(tmp_path, PUBLISHED["like GLM-5.2"]))
    settings = planning_of(model, ServingOptions(), None, len(model.config.stage_starts))

    least = least_bytes(settings, 8192)

    assert fit(settings, least - GB) is None and fit(settings, least + GB).kv_cache_tokens >= 8192


def test_a_small_machine_times_fewer_experts_or_nothing(tmp_path):
    model = open_outline(config_file(tmp_path, PUBLISHED["like gemma-4-26B-A4B"]))

    roomy, small, tiny = (stand_in(model, memory_gb * GB) for memory_gb in (16, 4, 1))

    assert roomy.config == model.config and tiny is None
    assert small.config.experts.used <= small.config.experts.count < model.config.experts.count / 4


def test_a_mixture_is_timed_with_no_biases_that_would_steer_its_router():
    timed = stand_in(open_checkpoint(Path(__file__).parents[1] / "model/converted/gpt_oss.gguf"), GB)

    zeros = {name for name in timed.tensors if not any(bytes(timed.read(name)))}

    assert zeros == {name for name in timed.tensors if name.endswith(".bias")} != set()


def test_one_stream_waits_for_the_wire_and_many_for_the_slowest_stage():
    row_s, config = 0.001, open_checkpoint().config
    timings = Timings([row_s * rows for rows in BATCHES], [0] * len(BATCHES), 0, 0)
    ring = Ring(config, timings, [range(2), range(2, 8)], wire_s=1)

    assert ring.tokens_per_s(1, 100) == pytest.approx(1 / (1 + 8 * row_s), rel=0.01)
    assert 5000 * ring.tokens_per_s(5000, 100) == pytest.approx(1 / (6 * row_s), rel=0.05)
    most = ring.most_streams(0.5, 100, limit=5000)
    assert ring.tokens_per_s(most + 1, 100) < 0.5 <= ring.tokens_per_s(most, 100)


def test_streams_share_steps_as_the_scheduler_has_them_and_not_as_would_be_best():
    timings = Timings([0.001 * rows for rows in BATCHES], [0] * len(BATCHES), 0, 0)
    ring = Ring(open_checkpoint().config, timings, [range(4), range(4, 8)], wire_s=0.2)

    # Twenty could each have steps of their own, and then would be as quick as one.
    assert ring.tokens_per_s(20, 100) < 0.98 * ring.tokens_per_s(1, 100)


@pytest.mark.long
@pytest.mark.parametrize("kinds", FIELDS)
def test_each_kind_of_layer_is_planned_and_timed(tmp_path, kinds):
    model = write_random_checkpoint(tmp_path / "model", kinds=kinds)
    (model / "model.safetensors").unlink()

    done = plan(model, "--memory-gb=1", "--hops-ms=20,30", "--streams=20", "--context=64", "--json")

    assert done.returncode == 0, done.stderr
    answer = json.loads(done.stdout)
    assert (answer["fits"], answer["stages"]) == (True, 2)
    assert sum(answer["layers"]) == open_outline(model).config.layers
    assert 0 < answer["one_stream_tokens_per_s"] < 1 / 0.05
    assert answer["total_tokens_per_s"] == pytest.approx(20 * answer["stream_tokens_per_s"], rel=0.02)


@pytest.mark.long
def test_streams_that_outgrow_a_rings_cache_need_more_rings():
    done = plan("toy", "--memory-gb=1", "--hops-ms=9000", "--kv-cache-tokens=8192", "--streams=40")

    assert "takes 3 rings, or 3 machines" in done.stdout


@pytest.mark.long
@pytest.mark.parametrize(
    ("option", "cause"), [("--hops-ms=near", "takes milliseconds"), ("--context=9000", "context is 8,192")]
)
def test_a_mistake_costs_one_line(option, cause):
    done = plan("toy", "--memory-gb=1", option)

    assert (done.returncode, len(done.stderr.splitlines())) == (1, 1)
    assert cause in done.stderr


@pytest.mark.long
def test_a_cache_that_is_capped_below_one_stream_is_not_blamed_on_the_machines(tmp_path):
    model = config_file(tmp_path, PUBLISHED["like Llama-3.1-8B"])

    done = plan(model, "--memory-gb=64", "--kv-cache-tokens=8192", "--context=9000")

    assert done.returncode == 1 and "--kv-cache-tokens cannot hold one stream" in done.stderr
