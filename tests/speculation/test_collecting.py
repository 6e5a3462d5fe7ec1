"""Samples keep within their share of the disk."""

import shutil
from types import SimpleNamespace

import numpy as np

from relay.speculation.drafters.distilled.training.collecting import DISK_SHARE, Collection
from relay.speculation.drafters.distilled.training.samples import ROWS, Kind, Sample, States

FREE_BYTES = 2**20


def test_a_batch_that_passes_the_share_is_kept_only_in_part(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=FREE_BYTES))
    states = States.of(np.ones((ROWS, 64), np.float32))
    batch = [Sample(np.zeros(ROWS, np.int32), states, states, 1.0, np.ones(ROWS, np.uint8), Kind.CHATS)] * 100
    teacher = SimpleNamespace(
        capacity_slots=2**20, most_samples=100, first_samples=100, write=lambda *_: batch, close=lambda: None
    )
    collection = Collection(lambda _: SimpleNamespace(length=ROWS), tmp_path, wanted=1000, seconds=600)

    collection.run([teacher], lambda: None)

    sizes = [path.stat().st_size for path in tmp_path.iterdir()]
    assert len(sizes) == collection.samples > 1 and sum(sizes) <= DISK_SHARE * FREE_BYTES
