"""Streams that share cached pages read them together, and each still gets the bits that it would alone."""

import numpy as np
import pytest

from relay.backend.interface import PAGE_SLOTS, SEGMENT_POSITIONS
from relay.backend.kernels.attention_plan import plan_reads
from relay.backend.layers import LayerRange, kernel_rows, set_threads
from relay.backend.tiles.compiler import NATIVE
from tests.model.shapes import EVERY_CONFIG, PLAIN, mixed
from tests.model.steps import feed, rows_of, same_bits, some_tokens

SYSTEM = some_tokens(1100, seed=1)
# Their prefixes end at a segment's edge, within one, and before the first page does.
PROMPTS = [
    SYSTEM[:shared] + some_tokens(own, seed=shared + own)
    for shared, own in [(1100, 3), (1024, 1), (0, 530), (1100, 50), (600, 9), (5, 20), (1100, 51), (512, 60)]
]
DRAFTS, PARENT_OFFSETS, BRANCH = [7, 8, 9, 10, 11], [1, 1, 2, 2, 2], [0, 2, 4]


def keys_of(tokens):
    return [bytes(tokens[:stop]) for stop in range(PAGE_SLOTS, len(tokens), PAGE_SLOTS)]


def prefill(model, prompt):
    sequence, held = model.open(len(prompt) + 16, keys := keys_of(prompt))
    feed(model, sequence, held, prompt[held:])
    model.cache_pages(sequence, held // PAGE_SLOTS, keys[held // PAGE_SLOTS :])
    return sequence


def tree_rows(sequences):
    return rows_of(
        *(
            (sequence, len(prompt) + index, back)
            for sequence, prompt in zip(sequences, PROMPTS, strict=True)
            for index, back in enumerate(PARENT_OFFSETS)
        )
    )


def last_states(model, tokens, count):
    sequence, _ = model.open(len(tokens), [])
    states = feed(model, sequence, 0, tokens)[-count:]
    model.close(sequence)
    return states


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", ["biased", "sinks", "sinks-int8", "hybrid-int8", "plain-int8"])
def test_trees_on_restored_shared_pages_and_their_rollbacks_have_the_bits_of_lone_chains(name, processor):
    checkpoint = mixed(EVERY_CONFIG[name]) if name in EVERY_CONFIG else mixed(PLAIN).with_cache("int8")
    lost, model = (
        LayerRange(checkpoint, range(2), 2**14, poison=True, processor=each) for each in (NATIVE, processor)
    )
    set_threads(3)
    prefill(lost, SYSTEM)
    earlier, last = lost.attached(keys_of(SYSTEM))
    model.import_pages(*lost.export_pages(keys_of(SYSTEM) + earlier + last))
    sequences = [prefill(model, prompt) for prompt in PROMPTS]

    trees = model.run(tree_rows(sequences), model.embed(np.array(DRAFTS * len(PROMPTS), np.int32)))
    for sequence, prompt in zip(sequences, PROMPTS, strict=True):
        model.rewind(sequence, len(prompt) + 3, [len(prompt) + index for index in BRANCH[1:]])
    rows = rows_of(*((each, len(prompt) + 3, 1) for each, prompt in zip(sequences, PROMPTS, strict=True)))
    after = model.run(rows, model.embed(np.full(len(PROMPTS), 12, np.int32)))

    for prompt, tree, last in zip(PROMPTS, np.split(trees, len(PROMPTS)), after, strict=True):
        expected = last_states(lost, [*prompt, *(DRAFTS[index] for index in BRANCH), 12], 4)
        assert same_bits(np.vstack([tree[BRANCH], last]), expected)


def test_rows_with_the_same_pages_of_a_segment_form_one_run():
    model = LayerRange(mixed(PLAIN), range(1), 2**14)
    sequences = [prefill(model, prompt) for prompt in PROMPTS]
    rows, slots = kernel_rows(tree_rows(sequences)), model.cache.slots
    model.run(rows, model.embed(np.array(DRAFTS * len(PROMPTS), np.int32)))

    plan = plan_reads(slots, slots.tables, rows, SEGMENT_POSITIONS, model.context, 64)

    shared = [
        (segment, streams)
        for bundle, segment in enumerate(plan.segments)
        for run in range(*plan.bundles[bundle : bundle + 2])
        if len(streams := set(plan.rows[slice(*plan.runs[run : run + 2])] // len(DRAFTS))) > 1
    ]
    assert shared == [(0, {0, 1, 3, 4, 6, 7}), (1, {0, 1, 3, 6})]
