"""How much of a ring the store may use, and what it does to a real folder."""

import math
import os
import stat
from collections.abc import Iterator

import numpy as np
import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.backend.layers import LayerRange
from relay.store.copies import KeyChain
from relay.store.files import Address, FileIndex, Found, Listed, Read, Stored, Update, Updated
from relay.store.loads import PATIENCE_S, Loading, Loads
from relay.store.outlets import LINK_BYTES_PER_S, PARCEL_BYTES, Prices
from relay.store.page_store import PageStore
from relay.worker.loading import time_one_layer
from relay.worker.page_files import Folder, answer
from tests.support.profiling import calls_made_by
from tools.simulator.models import toy_checkpoint

PAGES, TEXT_PAGES, SPAN = 3000, 100, range(2, 4)
KEYS = [b"%d" % number for number in range(PAGES)]
CHEAP_ROW_S, DEAR_ROW_S = 40e-6, 2e-3


class Text:
    cached_keys, cached_slots = KEYS[:TEXT_PAGES], TEXT_PAGES * PAGE_SLOTS


def stage(row_s: float | None, *, is_twin: bool = True, pages: int = PAGES) -> tuple[PageStore, LayerRange]:
    layers = LayerRange(toy_checkpoint(), SPAN, PAGES * PAGE_SLOTS)
    layers.import_pages(KEYS[:pages], bytes(pages * layers.page_bytes))
    store = PageStore(layers, SPAN, FileIndex(0), "")
    if row_s:
        store.price(Prices(row_s, row_s))
        store.serve({0: Text()})
        store.supply(1, 0, is_twin=is_twin)
        store.on_cached(KEYS[:pages], pages)
    return store, layers


def sent_bytes(store: PageStore, partner: PageStore, from_s: float, until_s: float) -> int:
    total = 0
    for now_s in np.arange(from_s, until_s, 0.02):
        for pages in store.outgoing(None, now_s):
            total += len(pages.contents)
            for reply in partner.receive(pages, now_s):
                store.receive(reply, now_s)
    return total


@pytest.mark.parametrize("row_s", [CHEAP_ROW_S, DEAR_ROW_S])
def test_a_full_ring_copies_every_page_within_the_reserved_share(row_s):
    (store, layers), (spare, _) = stage(row_s, is_twin=False), stage(None, pages=0)
    store.spare = 0
    first_bytes = sent_bytes(store, spare, 0, 0.21)
    assert first_bytes == pytest.approx(0.2 * LINK_BYTES_PER_S, abs=PARCEL_BYTES)
    assert first_bytes + sent_bytes(store, spare, 0.22, 5) == PAGES * layers.page_bytes
    assert store.backup.is_synced and store.backup.copied == TEXT_PAGES


def test_a_stage_takes_no_page_from_its_spare():
    store, layers = stage(DEAR_ROW_S, is_twin=False, pages=0)
    store.receive(
        replace(
            store.blank, keys=(b"0",), contents=bytes(layers.page_bytes), in_use=(KeyChain((b"0",), True),)
        ),
        0,
    )
    assert layers.refresh([b"0"]) == [b"0"]


def test_a_spare_of_another_version_takes_no_page():
    (store, _), (same, same_layers) = stage(DEAR_ROW_S, is_twin=False), stage(None, pages=0)
    layers = LayerRange(toy_checkpoint(), SPAN, PAGES * PAGE_SLOTS)
    other = PageStore(layers, SPAN, FileIndex(0), "another layout")

    sent_bytes(store, other, 0, 3)
    assert store.backup.is_synced and not store.backup.copied  # Waiting for it would gain nothing.
    sent_bytes(stage(DEAR_ROW_S, is_twin=False)[0], same, 0, 1)

    assert same_layers.refresh(KEYS[:1]) == [] and layers.refresh(KEYS[:1]) == KEYS[:1]


def loads_behind_a_long_one() -> tuple[Loads, Loading, list[str]]:
    """Its reads fill the disk's queue, and none has ended."""
    layers = LayerRange(toy_checkpoint(), range(8), PAGES * PAGE_SLOTS)
    stored, ended = Stored(FileIndex(2**40), b""), []
    stored.files.on_answer(Listed.of([(name, 1, 0) for name in stored.names([*KEYS, b"a", b"b"])], 0), 0)
    loads = Loads(layers, stored)
    loads.row_s = DEAR_ROW_S
    long = loads.begin(KEYS, 0, lambda: ended.append("long"))
    assert sum(len(read.addresses) for read in loads.outgoing(0)) < PAGES
    return loads, long, ended


def test_a_short_load_waits_for_a_long_one_no_longer_than_computing_it_would_take():
    loads, _, ended = loads_behind_a_long_one()
    loads.begin([b"a", b"b"], 0, lambda: ended.append("short"))
    loads.outgoing(0)
    assert loads.wake_s == 2 * PAGE_SLOTS * DEAR_ROW_S
    loads.outgoing(loads.wake_s)
    assert ended == ["short"]


def test_a_load_ends_though_a_hung_disk_is_still_busy_with_one_that_was_cancelled():
    loads, long, ended = loads_behind_a_long_one()
    loads.cancel(long)
    loads.begin(KEYS, 0, lambda: ended.append("next"))
    assert loads.wake_s < 0 and not loads.outgoing(1) and loads.wake_s == 1 + PATIENCE_S
    loads.outgoing(loads.wake_s)
    assert ended == ["next"] and not loads.begin(KEYS, 0, list)


def pages_loaded(page_s: float, arrivals_s: list[float], **prices: float) -> list[int]:
    """Of texts of 500 pages, from a disk that reads one page at a time."""
    layers = LayerRange(toy_checkpoint(), range(8), PAGES * PAGE_SLOTS)
    texts = [KEYS[500 * number : 500 * (number + 1)] for number in range(len(arrivals_s))]
    stored = Stored(FileIndex(2**40), b"")
    stored.files.on_answer(Listed.of([(name, 1, 0) for name in stored.names(KEYS)], 0), 0)
    loads, now_s, due, reads = Loads(layers, stored), 0.0, [*zip(arrivals_s, texts, strict=True)], []
    vars(loads).update(row_s=DEAR_ROW_S, **prices)
    while due or reads or loads.wake_s < math.inf:
        while due and due[0][0] <= now_s:
            loads.begin(due.pop(0)[1], 0, list)
        reads += loads.outgoing(now_s)
        addresses = reads[0].addresses if reads else []
        now_s += page_s * (len(addresses) or 1)
        if reads:
            loads.on_found(Found(reads.pop(0), [bytes(layers.page_bytes)] * len(addresses)), now_s)
    return [layers.reachable(keys, lambda _: False) for keys in texts]


COMPUTED_PAGE_S = PAGE_SLOTS * DEAR_ROW_S


def test_no_load_is_given_up_while_the_disk_beats_computing():
    assert pages_loaded(0.9 * COMPUTED_PAGE_S, [0, 0, 0, 0.1, 5]) == [500] * 5


def test_a_load_is_not_given_up_for_the_time_that_shorter_ones_took_from_it():
    loads, long, ended = loads_behind_a_long_one()
    alone_s = long.give_up_s
    loads.begin([b"a", b"b"], 0, list)
    loads.outgoing(0)
    assert long.give_up_s == alone_s + 2 * COMPUTED_PAGE_S and not ended


@pytest.mark.parametrize("dearer", [{"slot_s": DEAR_ROW_S / 2000}, {"spare": 0}], ids=["attention", "load"])
def test_a_slow_disk_is_used_if_computing_would_be_slower_still(dearer):
    assert pages_loaded(2 * COMPUTED_PAGE_S, [0]) < [500] == pages_loaded(2 * COMPUTED_PAGE_S, [0], **dearer)


def test_a_timed_layer_says_what_attention_adds_to_it():
    cost = time_one_layer(toy_checkpoint())
    assert cost.far_slot_s == pytest.approx(cost.row_s * 256 / toy_checkpoint().config.layer_weights)


def test_a_page_that_is_forgotten_before_the_disk_is_listed_is_deleted_after():
    index = FileIndex(2**40)
    index.delete(["spoiled"])
    assert index.may_have("sound") and not index.may_have("spoiled")

    index.on_answer(Listed.of([("spoiled", 1, 0), ("sound", 1, 0)], 2**40), 0)

    assert not index.may_have("another") and [update.deleted for update in index.update([], 0)] == [
        ["spoiled"]
    ]


ADDRESS, PAGE = Address.of(b"scope", b"key"), b"a tenant's page" * 100


def test_a_file_is_private_and_is_of_no_use_without_its_key(tmp_path):
    folder = Folder(path := tmp_path / "kv-cache")
    answer(folder, Update([], [(ADDRESS, memoryview(PAGE))], []))

    assert [stat.S_IMODE(each.stat().st_mode) for each in (path, path / ADDRESS.name)] == [0o700, 0o600]
    assert b"tenant" not in (path / ADDRESS.name).read_bytes()
    others = [Address.of(b"scope", b"another key"), Address.of(b"another scope", b"key")]
    for other in others:
        os.link(path / ADDRESS.name, path / other.name)
    assert answer(folder, Read([ADDRESS, *others], len(PAGE))).pages == [PAGE, None, None]


def test_only_what_relay_made_is_deleted_or_written_to(tmp_path):
    folder, theirs = Folder(tmp_path), tmp_path / "notes.page"
    theirs.write_bytes(b"theirs")
    (link := tmp_path / Address.of(b"scope", b"link").name).symlink_to(theirs)
    written = [(ADDRESS, memoryview(PAGE)), (Address.of(b"scope", b"link"), memoryview(PAGE))]
    assert answer(folder, Update([], written, [])).unwritten == [link.name]

    index = FileIndex(limit_bytes=0)
    index.on_answer(answer(folder, None), 0)
    answer(folder, *index.update([], 0))

    assert set(tmp_path.iterdir()) == {theirs, link} and theirs.read_bytes() == b"theirs"
    assert index.due_s == math.inf


class HugeFolder:
    """Has what listing a `Folder` needs. Its files are in no order of age."""

    COUNT = 50_000

    def __init__(self, least_age_s: float) -> None:
        self._least_age_s = least_age_s

    def list(self) -> Iterator[tuple[str, int, float]]:
        ranks = (number * 7919 % self.COUNT for number in range(self.COUNT))
        return ((str(rank), 4096, self._least_age_s + (self.COUNT - rank) / 100) for rank in ranks)

    def room_bytes(self) -> int:
        return 2**40


def test_the_computing_thread_takes_over_a_huge_listing_without_going_through_it():
    index, listed = FileIndex(2**40), answer(HugeFolder(0), None)

    assert calls_made_by(lambda: (index.on_answer(listed, 5), index.update([], 5))) < 100
    assert index.held_bytes == 4096 * HugeFolder.COUNT and "0" in index


@pytest.mark.parametrize(("limit_bytes", "age_s"), [(0, 0), (2**40, 10**6)], ids=["too large", "expired"])
def test_a_huge_store_is_cleared_a_part_at_a_time_and_the_oldest_first(limit_bytes, age_s):
    index, deleted = FileIndex(limit_bytes), []
    index.on_answer(answer(HugeFolder(age_s), None), 5)

    while updates := index.update([], 5):
        assert len(updates[0].deleted) <= HugeFolder.COUNT / 10
        deleted += updates[0].deleted
        index.on_answer(Updated([], 2**40), 5)

    assert deleted == [str(rank) for rank in range(HugeFolder.COUNT)]


def test_nothing_is_written_to_a_store_that_is_still_over_its_limit():
    index = FileIndex(2**20)
    index.on_answer(answer(HugeFolder(0), None), 5)

    [update] = index.update([(Address.of(b"", b"key"), memoryview(b"page"))], 5)

    assert index.is_clearing and not update.written
