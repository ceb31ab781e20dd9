import pytest

import snapknn
from tests.tools.rows import clear_cluster


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def empty_cluster(module_cluster, tmp_path_factory):
    """A cluster with the settings of the `cluster` fixture, emptied after each test instead of restarted."""
    yield module_cluster
    with snapknn.Client(module_cluster.endpoints) as client:
        clear_cluster(module_cluster, client, tmp_path_factory.mktemp("contents"))


@pytest.fixture
def client(empty_cluster):
    with snapknn.Client(empty_cluster.endpoints[0]) as client:
        yield client
