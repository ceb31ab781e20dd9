"""Fixtures that start real clusters. SNAPKNN_BINARY names the binary (default: build/release/snapknn)."""

import contextlib
import shutil
from collections.abc import Callable, Iterator
from typing import Any

import pytest

import snapknn

pytest.register_assert_rewrite("tests.support")

from tests.support.cluster import Cluster  # noqa: E402
from tests.support.crashes import check_child_processes  # noqa: E402
from tests.support.processes import LONG_FAILURE_TIMEOUT  # noqa: E402

ClusterFactory = Callable[..., Cluster]


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("dist", None) == "load" and config.pluginmanager.has_plugin("cacheprovider"):
        from tests.support.scheduling import SchedulingPlugin  # A serial run needs no pytest-xdist.

        config.pluginmanager.register(SchedulingPlugin())


def _create_clusters(
    request: pytest.FixtureRequest, factory: pytest.TempPathFactory
) -> Iterator[ClusterFactory]:
    failure_count = request.session.testsfailed

    def close_cluster(cluster: Cluster) -> None:
        cluster.close()
        if request.session.testsfailed == failure_count:  # After a failure, the logs and the data are kept.
            shutil.rmtree(cluster.directory)

    with contextlib.ExitStack() as stack:

        def start(**options: Any) -> Cluster:
            cluster = Cluster(factory.mktemp("cluster"), **options)
            print(f"cluster directory: {cluster.directory}")
            stack.callback(close_cluster, cluster)
            cluster.start()
            return cluster

        yield start


@pytest.fixture(autouse=True)
def fail_on_crashed_child() -> Iterator[None]:
    with check_child_processes():
        yield


@pytest.fixture
def start_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[ClusterFactory]:
    """Returns a function that takes the options of Cluster and starts one. It is killed after the test."""
    yield from _create_clusters(request, tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[ClusterFactory]:
    """Like start_cluster, for a cluster that the tests of one module share."""
    yield from _create_clusters(request, tmp_path_factory)


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    """An empty cluster: 3 nodes, dimension 8, k 5, metric l2, snapshots only on request."""
    return start_cluster()


@pytest.fixture
def start_limited_cluster(start_cluster):
    """Returns a function that starts nodes of one thread and `limit_mb`, and returns them with a client."""
    with contextlib.ExitStack() as stack:

        def start(limit_mb, flags=(), **options):
            flags = ["--memory-limit", f"{limit_mb}MB", *LONG_FAILURE_TIMEOUT, *flags]
            cluster = start_cluster(thread_count=1, flags=flags, **options)
            return cluster, stack.enter_context(snapknn.Client(cluster.endpoints, lookup_timeout=30))

        yield start
