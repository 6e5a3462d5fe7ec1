"""Fixtures that any test may use, and how the tests are spread over the cores."""

import os
from collections.abc import Iterator

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

from relay.backend.cores import cores
from relay.processes import NODE_ENVIRONMENT
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.transport.tls import Credentials
from tools.certificates import issue

CORES_PER_TEST_PROCESS = 4  # Many tests start a dozen processes of their own.

# Before NumPy loads, or each test process starts a thread for every core.
os.environ.update(NODE_ENVIRONMENT)

# By default Hypothesis fails a test that is slow, as its first one on a busy machine can be.
untimed = settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("fresh", untimed, derandomize=False, print_blob=True)  # For `make test-fresh`.
settings.register_profile("fixed", untimed, derandomize=True, database=None)
settings.load_profile("fixed")


@pytest.fixture(scope="session", autouse=True)
def fixed_examples() -> Iterator[None]:
    """Hypothesis also draws constants from our imported modules, which depend on the tests that came before.

    It has no setting for that.
    """
    with pytest.MonkeyPatch.context() as patch:
        if settings().derandomize:
            patch.setattr(providers, "_get_local_constants", providers.Constants)
        yield


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int:
    """On a small machine none, which runs the tests in this process."""
    processes = cores() // CORES_PER_TEST_PROCESS
    return processes if processes > 1 else 0


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Send every user of the shared cluster to one process, so that it starts once."""
    for item in items:
        if "cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group("cluster"))


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    """The toy on four stages and short links. It is shared, so a test of faults starts its own."""
    with local_cluster(Options(profile="lan", spares=0, suspect_after_s=30)) as running:
        yield running


@pytest.fixture(scope="session")
def credentials(tmp_path_factory: pytest.TempPathFactory) -> Credentials:
    return issue(tmp_path_factory.mktemp("tls"), "node")
