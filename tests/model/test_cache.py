"""Pages are shared, evicted, copied and freed without changing a bit."""

import numpy as np
import pytest

from relay.backend.cache.pages import PagePool
from relay.backend.drafter_slots import slot_words
from relay.backend.interface import PAGE_SLOTS
from relay.backend.layers import LayerRange, kernel_rows
from tests.model.steps import alone, feed, rows_of, same_bits, some_tokens

TOKENS = some_tokens(60)
KEYS = [b"a", b"b", b"c"]


def with_pages(checkpoint, pages, **options):
    return LayerRange(checkpoint, range(2), pages * PAGE_SLOTS, poison=True, **options)


def leave_in_cache(model, keys, tokens=TOKENS):
    sequence, _ = model.open(len(tokens), [])
    feed(model, sequence, 0, tokens[: len(keys) * PAGE_SLOTS])
    model.cache_pages(sequence, 0, keys)
    model.close(sequence)


def cached(model, keys):
    return model.export_pages(keys)[0]


def test_a_sequence_continues_exactly_from_a_cached_prefix(tiny):
    model = with_pages(tiny, 16)
    leave_in_cache(model, KEYS)

    sequence, held = model.open(60, [b"a", b"b", b"other", b"c"])
    feed(model, sequence, held, TOKENS[held:])

    assert held == 2 * PAGE_SLOTS
    assert same_bits(model.recall(sequence, 0, 60), alone(model, TOKENS))


def test_shared_pages_count_once_and_outlive_the_first_holder(tiny):
    model = with_pages(tiny, 8)
    leave_in_cache(model, KEYS)
    assert model.used_pages == 0

    first, second = model.open(60, KEYS)[0], model.open(60, KEYS)[0]
    assert model.used_pages == 3
    model.close(first)
    expected = alone(model, TOKENS)

    assert same_bits(feed(model, second, 48, TOKENS[48:]), expected[48:])
    model.close(second)
    assert model.used_pages == 0


def test_eviction_takes_the_deepest_pages_of_the_stalest_chain(tiny):
    model = with_pages(tiny, 6)
    leave_in_cache(model, KEYS)
    leave_in_cache(model, [b"x", b"y", b"z"])
    model.close(model.open(60, KEYS)[0])

    alone(model, TOKENS[: 2 * PAGE_SLOTS])

    assert cached(model, [*KEYS, b"x", b"y", b"z"]) == [*KEYS, b"x"]


def test_idle_pages_are_evicted_before_more_memory_is_touched():
    pool = PagePool(capacity=100, soft_limit=4)
    for key in range(50):
        page = pool.take()
        pool.name(page, bytes([key]))
        pool.release([page])

    assert sorted(pool.take() for _ in range(6)) == [0, 1, 2, 3, 4, 5]


def test_idle_pages_fill_the_capacity_but_only_while_the_machine_has_memory_to_spare():
    pool, resident = PagePool(capacity=1000, soft_limit=4, may_grow=lambda: has_spare), []
    for has_spare, pages in ((True, 300), (False, 2000), (True, 2000)):
        for number in range(pages):
            pool.name(page := pool.take(), f"{has_spare} {pages} {number}".encode())
            pool.release([page])
        resident.append(pool.resident)

    assert resident[0] == 300 and resident[1] < 320 and resident[2] == 1000


def test_caching_a_cached_key_keeps_the_first_page(tiny):
    model = with_pages(tiny, 8)
    leave_in_cache(model, KEYS)
    before = model.export_pages(KEYS)

    leave_in_cache(model, KEYS, some_tokens(60, seed=1))

    assert model.export_pages(KEYS) == before
    assert model.used_pages == 0


def test_a_standby_continues_exactly_from_imported_pages(tiny):
    primary, standby = with_pages(tiny, 8), with_pages(tiny, 4)
    leave_in_cache(primary, KEYS)
    branched, _ = standby.open(64, [])
    rows = rows_of(*((branched, slot, max(slot, 1)) for slot in range(64)))
    standby.run(rows, standby.embed(np.zeros(64, np.int32)))
    standby.close(branched)

    standby.import_pages(*primary.export_pages([b"missing", *KEYS]))
    assert standby.used_pages == 0
    sequence, held = standby.open(60, KEYS)
    feed(standby, sequence, held, TOKENS[held:])

    assert held == 48
    assert same_bits(standby.recall(sequence, 0, 60), alone(primary, TOKENS))


def test_an_import_keeps_what_fits_and_refuses_a_wrong_size(tiny):
    primary, standby = with_pages(tiny, 8), with_pages(tiny, 2)
    leave_in_cache(primary, KEYS)
    keys, contents = primary.export_pages(KEYS)

    with pytest.raises(ValueError, match="not 3 pages"):
        standby.import_pages(keys, contents[:-4])
    standby.import_pages(keys, contents)

    assert cached(standby, KEYS) == KEYS[:2]


def test_a_drafters_memory_moves_and_travels_with_its_slots(tiny):
    primary, standby = with_pages(tiny, 4, for_drafter=True), with_pages(tiny, 4, for_drafter=True)
    sequence, _ = primary.open(32, [])
    rows = kernel_rows(rows_of(*((sequence, slot, 1) for slot in range(15)), (sequence, 20, 6)))
    primary.run(rows, primary.embed(np.zeros(16, np.int32)))
    slots, rng = primary.cache.slots, np.random.default_rng(0)
    keys, values = (rng.random((16, words), np.float32) for words in slot_words(tiny.config))
    places = slots.tables[sequence, rows.slots // PAGE_SLOTS], rows.slots % PAGE_SLOTS
    slots.drafter_keys[places[0], :, places[1]], slots.drafter_values[places] = keys, values

    primary.rewind(sequence, 16, [20])
    primary.cache_pages(sequence, 0, [b"a"])
    standby.import_pages(*primary.export_pages([b"a"]))

    sequence, _ = standby.open(32, [b"a"])
    slots = standby.cache.slots
    assert same_bits(slots.drafter_keys[slots.tables[sequence, 0]].T.copy(), keys)
    assert same_bits(slots.drafter_values[slots.tables[sequence, 0]], values)


def test_poison_shows_a_read_of_a_dropped_slot(tiny):
    model = with_pages(tiny, 4)
    sequence, _ = model.open(60, [])
    feed(model, sequence, 0, TOKENS[:20])

    model.rewind(sequence, 19, [])

    assert np.isnan(feed(model, sequence, 20, [1])).all()


def test_thousands_of_sequences_can_be_open(tiny):
    model = with_pages(tiny, 5000)
    sequences = [model.open(1 + index % 100, [])[0] for index in range(5000)]

    states = model.run(rows_of(*((sequence, 0, 1) for sequence in sequences)), model.embed(np.full(5000, 7)))

    assert model.used_pages == 5000
    for sequence in sequences:
        model.close(sequence)
    assert same_bits(states, alone(model, [7]).repeat(5000, axis=0))
