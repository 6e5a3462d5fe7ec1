"""Everything that decides a token is in the fingerprint, and a refusal names it."""

import shutil

import pytest

from relay.backend import probe, sampler
from relay.control.fingerprint import (
    differences,
    front_fingerprint,
    system_fingerprint,
    with_arithmetic,
    worker_fingerprint,
)
from relay.front.prompt.served_model import ServedModel
from relay.model.checkpoint import TOY, open_checkpoint


def fingerprint(folder):
    checkpoint = open_checkpoint(folder)
    return with_arithmetic(
        front_fingerprint(checkpoint, checkpoint.chat_templates.get("default")), checkpoint
    )


@pytest.mark.parametrize(
    ("part", "file", "before", "after"),
    [
        ("template", "tokenizer_config.json", "# assistant:", "## assistant:"),
        ("tokenizer", "tokenizer.json", '"add_prefix_space": false', '"add_prefix_space": true'),
        ("weights", "config.json", '"max_position_embeddings": 8192', '"max_position_embeddings": 4096'),
    ],
)
def test_a_node_that_differs_is_told_in_what(part, file, before, after, tmp_path):
    path = shutil.copytree(TOY, tmp_path / "toy") / file
    assert before in path.read_text()
    path.write_text(path.read_text().replace(before, after))
    ours, theirs = fingerprint(path.parent), fingerprint(TOY)

    (found,) = differences(ours, [theirs, worker_fingerprint(open_checkpoint())])

    assert found.startswith(part)
    assert system_fingerprint(ours) != system_fingerprint(theirs)


def test_gateways_and_workers_of_one_model_agree():
    gateway, worker = fingerprint(TOY), worker_fingerprint(open_checkpoint())
    assert differences(gateway, [worker]) == differences(worker, [gateway]) == []


def test_the_code_for_bias_and_penalties_is_probed(monkeypatch):
    right = probe.probe_arithmetic(open_checkpoint())
    monkeypatch.setattr(sampler, "adjust", lambda *_: None)  # The planted bug.
    assert probe.probe_arithmetic(open_checkpoint()) != right


def test_a_limit_on_the_context_is_in_it_since_it_decides_where_a_prompt_is_cut():
    checkpoint = open_checkpoint()
    full, short = (ServedModel(checkpoint, context=each) for each in (checkpoint.config.context, 512))

    assert short.system_fingerprint != full.system_fingerprint == ServedModel(checkpoint).system_fingerprint
    assert differences(short.fingerprint, [worker_fingerprint(checkpoint)]) == []
