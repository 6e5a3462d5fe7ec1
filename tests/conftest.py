"""Fixtures that any test may use."""

import os
from collections.abc import Iterator

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

from relay.system.processes import NODE_ENVIRONMENT
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.transport.tls import Credentials
from tools.certificates import issue

pytest_plugins = ["tests.support.lanes", "tests.support.failures"]

# Before NumPy loads, or each test process starts a thread for every core.
os.environ.update(NODE_ENVIRONMENT)
# `make` fixes it for the tests' own processes. The programs that they start must agree without that.
if "PYTEST_XDIST_WORKER" in os.environ:
    os.environ.pop("PYTHONHASHSEED", None)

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


@pytest.fixture(scope="session", autouse=True)
def own_cache(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Workers pack weights into it and delete them, so tests that run side by side must not share one."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    """The toy on four stages and short links. It is shared, so a test of faults starts its own."""
    with local_cluster(Options(profile="lan", spares=0, suspect_after_s=30)) as running:
        yield running


@pytest.fixture(scope="session")
def credentials(tmp_path_factory: pytest.TempPathFactory) -> Credentials:
    return issue(tmp_path_factory.mktemp("tls"), "node")
