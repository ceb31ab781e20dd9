"""Default lookups continue while the coordinator is replaced."""

import signal
import time

import numpy as np
import pytest

from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries
from tests.support.processes import find_coordinator
from tests.support.write import Write


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_default_lookup_fails_when_the_coordinator_does(start_cluster, signal_number):
    cluster = start_cluster(node_count=4)
    checked = CheckedCluster(cluster)
    vectors = np.random.default_rng(0).standard_normal((50, cluster.dimension))
    checked.send_write(
        Write(item_ids=range(50), item_vectors=vectors, user_ids=range(50), user_vectors=vectors)
    )
    checked.check_snapshot()
    coordinator = find_coordinator(cluster)
    indexes = [index for index, node in enumerate(cluster.list_processes("node")) if node != coordinator]
    clients = [cluster.connect(index) for index in indexes]
    expected = call_with_retries(lambda: clients[0].get_lists(range(50)))

    coordinator.send_signal(signal_number)
    # The leases end within 2 s, and the election takes a little longer.
    end_time = time.monotonic() + 4
    while time.monotonic() < end_time:
        assert [client.get_lists(range(50)) for client in clients] == [expected] * len(clients)
    checked.select_nodes(indexes)
    checked.check_snapshot()
