"""The texts that a drafter learns from: the model's chats with itself, worded as the front words them."""

from pathlib import Path

import numpy as np
import pytest

from relay.backend.interface import Rows, Sampling
from relay.backend.reference import decode, whole_model
from relay.cli.distill import _template
from relay.model.chat_templates import DEFAULT
from relay.model.checkpoint import TOY, open_checkpoint
from relay.speculation.drafters.distilled.training.chats import TOOLS, Chats
from relay.speculation.drafters.distilled.training.samples import ROWS, Kind, States, Use
from relay.speculation.drafters.distilled.training.scripts import Script
from relay.speculation.drafters.distilled.training.split import SplitModel
from relay.speculation.drafters.distilled.training.syllabus import Syllabus
from tests.speculation.scripts import in_two_passages
from tools.simulator.models import tiny_checkpoint

CORPUS = "the quick brown fox jumps over the lazy dog\n" * 100
REAL_TEMPLATES = Path(__file__).parents[1] / "gateway" / "real_templates"
TEMPLATE = (
    "{% for m in messages %}[{{ m.role }}]{{ m.content }}@{% endfor %}"
    "{% if add_generation_prompt %}[assistant]{% endif %}"
)


@pytest.fixture
def model():
    model = open_checkpoint()
    model.chat_templates = {DEFAULT: TEMPLATE}
    return model


def played(model, **asked) -> tuple[str, dict[Use, str]]:
    """A chat in which the model writes ` x` and ends its turn. Also the text of each use."""
    tokenizer = model.tokenizer()
    (word,), (end,) = tokenizer.encode(" x").ids, tokenizer.encode("@").ids
    passages = Chats(_template(model), tokenizer, [end]).passages(np.random.default_rng(1), 1.0, **asked)
    script = Script(Kind.CHATS, 1.0, passages, 4096)
    while not script.is_done:
        script.add(end if script.tokens[-1] == word else word)
    states = States.of(np.ones((script.length - 1, 4), np.float32))
    following, uses = np.array(script.tokens[1:]), script.sample(states, states).uses
    by_use = {use: tokenizer.decode(following[-len(uses) :][uses == use].tolist()) for use in Use}
    return tokenizer.decode(script.tokens), by_use


def test_the_model_writes_both_sides_and_only_its_first_answer_is_judged(model):
    text, by_use = played(model)

    *turns, _ = text.split("@")
    assert len(turns) > 10 and set(turns[1::2]) == {"[assistant] x"}
    assert all(turn.startswith("[user]") and turn.endswith(" x") for turn in turns[::2])
    assert by_use[Use.JUDGED] == " x@" and set(by_use[Use.STUDIED]) == set(" x@")


def test_a_request_is_the_first_question(model):
    assert played(model, request="Why?")[0].startswith("[user]Why?@[assistant] x@[user]")


def test_a_call_is_followed_by_a_result(model):
    text, _ = played(model, tool_count=2)

    assert text.count('"parameters"') == 2
    assert '[assistant]<tool_call>\n x@[user]The tool returned: {" x@[assistant] x@' in text


@pytest.mark.parametrize("file", sorted(REAL_TEMPLATES.glob("*.jinja")), ids=lambda file: file.stem)
def test_real_templates_word_a_chat_with_tools(model, file):
    model.chat_templates = {DEFAULT: file.read_text()}
    tokenizer, rng = model.tokenizer(), np.random.default_rng(1)
    passages = Chats(_template(model), tokenizer, [0]).passages(rng, 1.0, tool_count=1)

    given = [tokenizer.decode(passages.send([5] if turn else None).given) for turn in range(8)]

    assert sum(tool.partition("(")[0] in given[0] for tool in TOOLS) >= 1
    assert all(given) and "Words" not in "".join(given)


@pytest.mark.parametrize(
    "source",
    [
        "{% if messages[1:] %}{{ raise_exception('one turn only') }}{% endif %}" + TEMPLATE,
        "[user]{{ messages[-1].content }}@[assistant]",
    ],
    ids=["refuses", "leaves out"],
)
def test_a_template_for_single_turns_is_passed_over_before_the_run(model, source, capsys):
    model.chat_templates = {DEFAULT: source}

    assert _template(model) is None
    assert "no chats" in capsys.readouterr().out


def test_a_model_with_no_template_continues_the_corpus_and_one_with_a_template_mostly_chats(model):
    def openings(template) -> list[str]:
        syllabus, rng, tokenizer = (
            Syllabus(model, CORPUS, template),
            np.random.default_rng(0),
            model.tokenizer(),
        )
        return [tokenizer.decode(syllabus.draw(rng).tokens) for _ in range(50)]

    assert all("fox" in text or "table" in text for text in openings(None))
    assert (
        30 < sum(text.startswith("[user]") and "fox" not in text for text in openings(_template(model))) < 50
    )


@pytest.mark.long
def test_a_chain_of_stages_plays_scripts_as_the_whole_model_would():
    model, samplings = whole_model(open_checkpoint()), [Sampling(seed=1), Sampling(seed=2)]
    prompts, given = [[5, 6, 7], list(range(10, 200))], list(range(300, 400))
    teacher = SplitModel(TOY, [range(2), range(2, 8)], 4096, 1, 2)
    try:
        samples = teacher.write(
            [in_two_passages(*each, given) for each in zip(prompts, samplings, strict=True)]
        )
    finally:
        teacher.close()

    for sample, prompt, sampling in zip(samples, prompts, samplings, strict=True):
        text = prompt + decode(model, prompt, sampling, 20) + given
        assert sample.tokens.tolist() == text + decode(model, text, sampling, ROWS - 121)
        slots = np.arange(len(sample.tokens), dtype=np.int32)
        rows = Rows(slots * 0 + model.open(len(slots), [])[0], slots, np.ones_like(slots))
        assert np.array_equal(
            sample.final.levels, States.of(model.run(rows, model.embed(sample.tokens))).levels
        )


@pytest.mark.long
@pytest.mark.parametrize("kinds", ["hybrid", "windowed"])
def test_an_opening_that_most_scripts_share_changes_no_sample(kinds):
    prompts = [[*range(1, 50), 7], [*range(1, 49)], [*range(1, 50), 8, 9], [3, 2, 1]]
    teacher = SplitModel(tiny_checkpoint(1024, kinds).path, [range(1), range(1, 4)], 4096, 1, 2)

    def written(*chosen: list[int]) -> list[tuple]:
        samples = teacher.write([in_two_passages(each, Sampling(len(each)), [5]) for each in chosen])
        return [
            (each.tokens.tolist(), each.first.levels.tobytes(), each.final.levels.tobytes())
            for each in samples
        ]

    try:
        assert written(*prompts) == written(*prompts) == [written(each)[0] for each in prompts]
    finally:
        teacher.close()
