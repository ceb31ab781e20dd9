"""The Python client's reads on real nodes that have no coordinator."""

import signal

import pytest

import snapknn
from tests.support.client import wait_until

USER_IDS = range(40)


@pytest.fixture
def loaded_cluster(start_cluster):
    cluster = start_cluster(node_count=4, dimension=1, k=1)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items([1], [[1]])
        client.wait_until_visible(client.upsert_users(USER_IDS, [[0]] * len(USER_IDS)))
    cluster.wait_until_healthy()
    return cluster


def connect_reader(endpoints, **options):
    client = snapknn.Client(endpoints, **options)
    client.get_neighbors(0)
    return client


def wait_for_refusal(cluster, node_index):
    def is_refused():
        (reply,) = cluster.connect(node_index).execute_pipeline([["KNN.GET", "USERS", 0]])
        return "the newest snapshot is unknown" in str(reply)

    wait_until(is_refused, "the node refuses default lookups")


def test_reads_continue_without_metadata(loaded_cluster):
    endpoint = loaded_cluster.endpoints[0]
    clients = [connect_reader(endpoint, use_routing=use_routing) for use_routing in (True, False)]
    loaded_cluster.kill(loaded_cluster.list_processes("metadata"))
    for node_index in range(4):
        wait_for_refusal(loaded_cluster, node_index)
    for client in clients:
        assert client.get_neighbor_batch(USER_IDS).item_ids.tolist() == [[1]] * len(USER_IDS)
        assert client.search_items(user_id=0).item_ids.tolist() == [1]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_last_node_answers_only_if_the_others_are_known_to_be_stopped(loaded_cluster, signal_number):
    """A client cannot tell paused nodes from ones that serve other clients beyond a partition."""
    endpoints, nodes = loaded_cluster.endpoints, loaded_cluster.list_processes("node")
    client = connect_reader(endpoints, retry_timeout=120 if signal_number == signal.SIGKILL else 3)
    reply = loaded_cluster.connect().execute("KNN.NODES", "WITHHASH")
    user_id = snapknn.routing.parse_routing_table(reply, endpoints).find_owned_user_ids()[endpoints[0]]
    for node in nodes[1:]:
        node.send_signal(signal_number)
    wait_for_refusal(loaded_cluster, 0)
    if signal_number == signal.SIGKILL:
        assert client.get_neighbors(user_id).item_ids.tolist() == [1]
    else:
        with pytest.raises(snapknn.UnavailableError):
            client.get_neighbors(user_id)
