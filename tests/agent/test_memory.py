"""A worker offers no more memory than its container allows."""

import os
from pathlib import Path

import psutil
import pytest

from relay.backend.cores import cores
from relay.backend.footprint import slot_bytes
from relay.backend.memory import has_memory_to_spare
from relay.options import MEMORY_SHARE, ServingOptions
from relay.store.files import ENTRY_BYTES, FileIndex, Listed
from relay.testbed.cluster.shares import shared_among
from relay.worker.memory import INDEX_IN_PROCESS_BYTES, Budget, usable_bytes
from tests.support.toy import TOY

LIMIT = 10**8
LAYOUTS = {
    "its own group": ("0::/", {"memory.max": LIMIT}),
    "a group above it": ("0::/pod/relay", {"pod/memory.max": LIMIT, "pod/relay/memory.max": "max"}),
    "the first version": ("5:cpu:/other\n4:memory:/docker/1", {"memory/memory.limit_in_bytes": LIMIT}),
}


def contain(layout: str, tmp_path: Path) -> Path:
    """Returns the folder of the group that has the limit."""
    groups, limits = LAYOUTS[layout]
    files = {"proc/self/cgroup": groups} | {f"sys/fs/cgroup/{name}": each for name, each in limits.items()}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    return (tmp_path / "sys/fs/cgroup" / next(iter(limits))).parent


@pytest.mark.parametrize("layout", LAYOUTS)
def test_idle_pages_stop_growing_in_a_container_that_is_nearly_full(layout, tmp_path):
    stat = contain(layout, tmp_path) / "memory.stat"
    used, cached = ("total_rss", "total_cache") if layout == "the first version" else ("anon", "file")

    stat.write_text(f"{used} {LIMIT // 2}\n{cached} {LIMIT // 2}\n")
    assert has_memory_to_spare(tmp_path) == has_memory_to_spare(tmp_path / "no container")

    stat.write_text(f"{used} {LIMIT * 9 // 10}\n{cached} 0\n")
    assert not has_memory_to_spare(tmp_path)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_containers_limit_bounds_the_default_and_what_is_asked_for(layout, tmp_path):
    contain(layout, tmp_path)
    assert [usable_bytes(gb, tmp_path) for gb in (None, 0.05, 8)] == [MEMORY_SHARE * LIMIT, LIMIT / 2, LIMIT]


def test_with_no_control_groups_the_machines_memory_counts(tmp_path):
    assert usable_bytes(None, tmp_path) == int(MEMORY_SHARE * psutil.virtual_memory().total)


@pytest.mark.parametrize("disk_gb", [0, 20, 4000])
def test_the_index_of_stored_pages_is_within_a_workers_memory(disk_gb):
    budget = Budget.of(8 * 10**9, disk_gb * 10**9, TOY.config)
    assert 7.7e9 < budget.planned_bytes <= 8e9 + INDEX_IN_PROCESS_BYTES - budget.stored_files * ENTRY_BYTES


def test_an_index_that_has_no_memory_for_more_files_deletes_the_oldest():
    index = FileIndex(2**40)
    index.most_files = 3
    index.on_answer(Listed.of([(str(age_s), 1, age_s) for age_s in range(5)], 2**40), 0)
    assert [update.deleted for update in index.update([], 0)] == [["4", "3"]]


def test_a_local_clusters_caches_grow_with_the_machine_and_together_take_a_quarter_of_it():
    def tokens(memory_gb: int, **asked) -> int:
        return shared_among(8, 4, ServingOptions(**asked), TOY.config, memory_gb * 10**9).kv_cache_tokens

    assert 8 * tokens(400) * slot_bytes(TOY.config, range(2)) == pytest.approx(100e9)
    assert (tokens(8), tokens(8, kv_cache_tokens=9000)) == (1_200_000, 9000)


@pytest.mark.parametrize(
    ("groups", "files", "expected"),
    [
        ("0::/pod/own", {"pod/cpu.max": "150000 100000", "pod/own/cpu.max": "max 100000"}, 1),
        ("0::/", {"cpu.max": "20000 100000"}, 1),
        ("3:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": "100000", "cpu/cpu.cfs_period_us": "100000"}, 1),
        ("3:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, None),
    ],
)
def test_a_containers_quota_bounds_the_cores(tmp_path, groups, files, expected):
    named = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (named | {"proc/self/cgroup": groups}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")

    assert cores(tmp_path) == (expected or len(os.sched_getaffinity(0)))
