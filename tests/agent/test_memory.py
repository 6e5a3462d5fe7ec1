"""A worker offers no more memory than its container allows."""

import psutil
import pytest

from relay.options import MEMORY_SHARE
from relay.worker.memory import usable_bytes

LIMIT = 10**8
LAYOUTS = {
    "its own group": ("0::/", {"memory.max": LIMIT}),
    "a group above it": ("0::/pod/relay", {"pod/memory.max": LIMIT, "pod/relay/memory.max": "max"}),
    "the first version": ("5:cpu:/other\n4:memory:/docker/1", {"memory/memory.limit_in_bytes": LIMIT}),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_containers_limit_bounds_the_default_and_what_is_asked_for(layout, tmp_path):
    groups, limits = LAYOUTS[layout]
    files = {"proc/self/cgroup": groups} | {f"sys/fs/cgroup/{name}": each for name, each in limits.items()}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")

    assert [usable_bytes(gb, tmp_path) for gb in (None, 0.05, 8)] == [MEMORY_SHARE * LIMIT, LIMIT / 2, LIMIT]


def test_with_no_control_groups_the_machines_memory_counts(tmp_path):
    assert usable_bytes(None, tmp_path) == int(MEMORY_SHARE * psutil.virtual_memory().total)
