"""Packed weights are mapped from disk at the next start, and nothing on that disk can change an answer."""

import asyncio
import gc
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pytest

import relay
from relay.backend import weight_cache
from relay.backend.footprint import layer_bytes, slot_bytes
from relay.backend.layers import LayerRange
from relay.backend.matrix import is_packed
from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint
from relay.worker.process import _keep_weights
from tests.model.steps import alone, feed, same_bits
from tools.random_model import write_random_checkpoint

WIDTH = 1024  # Its matrices are large enough to be kept, and its tensors' digests too.
MATRICES = 7


@pytest.fixture
def kept(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache/relay/weights"


@pytest.fixture
def folder(tmp_path):
    return write_random_checkpoint(tmp_path / "model", layers=1, width=WIDTH, context=200_000)


def answer(folder):
    return alone(whole_model(open_checkpoint(folder)), [1, 2, 3])


def test_a_second_start_reads_no_matrix_of_the_checkpoint(kept, folder):
    first, checkpoint = answer(folder), open_checkpoint(folder)
    checkpoint.digests()
    for tensor in checkpoint.tensors.values():
        if tensor.size_bytes >= weight_cache.KEPT_FROM_BYTES:
            with tensor.extents[0].file.open("r+b") as stream:
                stream.seek(tensor.extents[0].start)
                stream.write(bytes(100))

    assert same_bits(alone(whole_model(checkpoint), [1, 2, 3]), first)
    assert sum(file.stat().st_size for file in kept.iterdir()) == pytest.approx(
        layer_bytes(checkpoint, 0), 0.01
    )


def test_files_that_are_cut_short_damaged_or_gone_are_made_again(kept, folder):
    expected = answer(folder)
    files = sorted(kept.iterdir())
    contents = [file.read_bytes() for file in files]

    os.truncate(files[0], 0)
    os.truncate(files[1], len(contents[1]) - 1)
    files[2].write_bytes(contents[2][:5000] + bytes(4096) + contents[2][9096:])
    files[3].unlink()

    assert same_bits(answer(folder), expected)
    assert [file.read_bytes() for file in files] == contents


def test_a_checkpoint_that_is_overwritten_is_not_served_from_the_old_files(kept, folder, tmp_path):
    weights, old = folder / "model.safetensors", answer(folder)
    other = write_random_checkpoint(tmp_path / "other", seed=1, layers=1, width=WIDTH, context=200_000)
    before = weights.stat()

    weights.write_bytes((other / "model.safetensors").read_bytes())
    os.utime(weights, ns=(before.st_atime_ns, before.st_mtime_ns))

    assert same_bits(answer(folder), answer(other)) and not same_bits(answer(folder), old)


def mapped_weights(folder):
    [(file, start, stop)] = open_checkpoint(folder).tensors["blk.0.ffn_down.weight"].extents
    return np.memmap(file, np.float32, "r+", start, (stop - start) // 4)


@pytest.mark.skipif(not Path("/dev/shm").is_dir(), reason="There is no tmpfs.")
def test_an_edit_through_a_mapping_of_a_file_in_memory_is_seen(kept):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root:
        folder = write_random_checkpoint(Path(root), layers=1, width=WIDTH)
        before, weights = open_checkpoint(folder).digests(), mapped_weights(folder)

        weights[:] = -weights

        assert open_checkpoint(folder).digests() != before


def test_a_second_edit_through_the_same_mapping_is_seen(kept, folder):
    weights = mapped_weights(folder)
    weights[0] = 1
    before = open_checkpoint(folder).digests()

    weights[0] = 2

    assert open_checkpoint(folder).digests() != before


def test_the_same_bytes_of_another_type_are_packed_anew(kept, folder):
    checkpoint, name = open_checkpoint(folder), "blk.0.ffn_down.weight"
    checkpoint.tensors[name] = checkpoint.tensors[name]._replace(kind="Q8_0", widened_from="F32")
    whole_model(checkpoint)
    assert is_packed(checkpoint, name)

    checkpoint.tensors[name] = checkpoint.tensors[name]._replace(widened_from="BF16")

    assert not is_packed(checkpoint, name)


@pytest.mark.long
@pytest.mark.parametrize("changed", [None, "tensors.py", "formats.py"])
def test_a_version_that_restores_weights_with_other_code_packs_them_anew(kept, folder, tmp_path, changed):
    answer(folder)
    copy = shutil.copytree(Path(relay.__file__).parent, tmp_path / "relay", ignore=lambda *_: ["__pycache__"])
    if changed:
        with (copy / "backend" / changed).open("a") as source:
            source.write("CHANGED = True\n")
    script = (
        "import sys, pathlib, relay.backend.matrix as m, relay.model.checkpoint as c;"
        "print(m.is_packed(c.open_checkpoint(pathlib.Path(sys.argv[1])), 'blk.0.ffn_down.weight'))"
    )

    said = subprocess.check_output([sys.executable, "-c", script, folder], cwd=tmp_path, text=True)

    assert said.strip() == str(changed is None)


def test_damaged_digests_are_computed_again(kept, folder):
    expected = open_checkpoint(folder).digests()
    (file,) = (kept.parent / "digests").iterdir()
    one = next(iter(expected.values())).encode()

    file.write_bytes(file.read_bytes().replace(one, one[::-1]))

    assert open_checkpoint(folder).digests() == expected


def test_several_may_pack_the_same_model_at_once(kept, folder):
    with ThreadPoolExecutor(4) as pool:
        answers = list(pool.map(answer, [folder] * 4))

    assert all(same_bits(each, answer(folder)) for each in answers)
    assert len(list(kept.iterdir())) == MATRICES


def test_without_a_writable_disk_the_weights_stay_in_memory(kept, folder, monkeypatch):
    expected = answer(folder)
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder / "config.json"))

    assert same_bits(answer(folder), expected)


def test_what_is_long_unused_or_half_written_is_deleted(kept, folder):
    answer(folder)
    for name in ("0" * 64, "abandoned.partial"):
        (kept / name).touch()
        os.utime(kept / name, (0, 0))

    weight_cache.sweep()

    assert len(list(kept.iterdir())) == MATRICES


def test_the_kv_cache_takes_memory_only_as_it_is_used(kept, folder):
    checkpoint = open_checkpoint(folder)
    slots = 4 * psutil.virtual_memory().total // slot_bytes(checkpoint.config, range(1))
    LayerRange(checkpoint, range(1), 16)
    before = psutil.Process().memory_info().rss

    model = LayerRange(checkpoint, range(1), slots)
    states = feed(model, model.open(200_000, [])[0], 0, [1] * 100)

    assert np.isfinite(states).all() and psutil.Process().memory_info().rss - before < 100 * 2**20


def age(kept):
    for file in kept.iterdir():
        os.utime(file, (0, 0))
    return {file: file.open("rb") for file in kept.iterdir()}


def survivors(held):
    with ExitStack() as stack:
        return sum(os.fstat(stack.enter_context(file).fileno()).st_nlink for file in held.values())


def test_a_restart_after_weeks_of_serving_finds_its_files(kept, folder):
    answer(folder)
    held = age(kept)

    answer(folder)

    assert survivors(held) == MATRICES


def test_a_worker_sweeps_now_and_then(kept, monkeypatch):
    kept.mkdir(parents=True)
    unused, waits = kept / ("a" * 64), []

    async def sleep(seconds):
        waits.append((seconds, unused.exists()))
        if len(waits) == 3:
            raise asyncio.CancelledError
        unused.touch()
        os.utime(unused, (0, 0))

    monkeypatch.setattr(asyncio, "sleep", sleep)
    unused.touch()
    os.utime(unused, (0, 0))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(_keep_weights())

    assert waits == [(3600, True), (3600, False), (3600, False)], "not at its start, and then every hour"


def test_files_that_are_in_use_do_not_age(kept, folder):
    model = whole_model(open_checkpoint(folder))
    held = age(kept)

    weight_cache.sweep()
    del model
    gc.collect()
    weight_cache.sweep()  # As another worker on this machine might, while this one restarts.
    assert survivors(held) == MATRICES

    held = age(kept)
    weight_cache.sweep()
    assert survivors(held) == 0
