"""How the tests are spread over the cores. See journal/quick-ci.md.

Real clusters get cores of their own: `make test-long` runs the untimed tests only after them. In any other
run, those come last in each process, at the lowest priority.
"""

import os
from collections import defaultdict
from enum import StrEnum

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadGroupScheduling
from xdist.workermanage import WorkerController

from relay.backend.cores import cores
from tests.support.durations import expected_s

CORES_PER_CLUSTER = 2.5  # A dozen processes, which all compute as they start and then mostly wait.
BATCH_S = 10  # A file's tests stay together for this long, so that few processes make its fixtures.
LOWEST_PRIORITY = 19


class Lane(StrEnum):
    """In the order that a process takes them."""

    CLUSTER = "cluster"  # Only one process in `CORES_PER_CLUSTER` takes these.
    QUICK = "quick"
    UNTIMED = "untimed"  # No real time limit can fail them.


LANE = pytest.StashKey[Lane]()


def lane_of(item: pytest.Function) -> Lane:
    if item.get_closest_marker("xdist_group"):  # They share a cluster.
        return Lane.CLUSTER
    if item.get_closest_marker("untimed"):
        return Lane.UNTIMED
    return Lane.CLUSTER if item.get_closest_marker("long") else Lane.QUICK


def batches_of(items: list[pytest.Function]) -> list[list[pytest.Function]]:
    """The tests that one process runs in a row, the slowest batch first."""
    full, filling = [], defaultdict(list)
    for item in items:
        group = item.get_closest_marker("xdist_group")
        filling[key := group.args[0] if group else (item.path, lane_of(item))].append(item)
        if not group and sum(map(expected_s, filling[key])) >= BATCH_S:
            full.append(filling.pop(key))
    return sorted([*full, *filling.values()], key=lambda batch: -sum(map(expected_s, batch)))


def lane_of_batch(name: str) -> Lane:
    """xdist tells its scheduler only the names of the groups, so each says its lane."""
    return next((lane for lane in Lane if name.startswith(f"{lane}-batch-")), Lane.CLUSTER)


class LaneScheduling(LoadGroupScheduling):
    def __init__(self, config: pytest.Config, log: Producer) -> None:
        super().__init__(config, log)
        config.option.loadscopereorder = False  # Or batches would go by their number of tests.
        self._for_clusters: set[WorkerController] = set()

    def add_node(self, node: WorkerController) -> None:
        super().add_node(node)
        self._for_clusters &= set(self.nodes)  # One that has crashed leaves its place to the next.
        if len(self._for_clusters) < max(1, cores() // CORES_PER_CLUSTER):
            self._for_clusters.add(node)

    def _assign_work_unit(self, node: WorkerController) -> None:
        lanes = [lane for lane in Lane if lane is not Lane.CLUSTER or node in self._for_clusters]
        batch = next((name for lane in lanes for name in self.workqueue if lane_of_batch(name) is lane), None)
        if batch is None:
            return node.shutdown()
        self.workqueue.move_to_end(batch, last=False)
        super()._assign_work_unit(node)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int:
    """One more than the cores, since a process with a cluster mostly waits."""
    return cores() + 1


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LaneScheduling | None:
    return LaneScheduling(config, log) if config.getoption("dist") == "loadgroup" else None


def pytest_itemcollected(item: pytest.Item) -> None:
    if item.path.parent.name == "simulator":
        item.add_marker(pytest.mark.untimed)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if not config.getoption("loadgroup", False):
        return
    for item in items:
        if "cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group("cluster"))
        item.stash[LANE] = lane_of(item)
    batches = batches_of(items)
    items[:] = [item for batch in batches for item in batch]
    for number, batch in enumerate(batches):
        for item in batch:
            if not item.get_closest_marker("xdist_group"):
                item.add_marker(pytest.mark.xdist_group(f"{item.stash[LANE]}-batch-{number}"))


def pytest_runtest_setup(item: pytest.Function) -> None:
    if item.stash.get(LANE, None) is Lane.UNTIMED:
        os.setpriority(os.PRIO_PROCESS, 0, LOWEST_PRIORITY)
