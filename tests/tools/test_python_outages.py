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


@pytest.mark.parametrize("use_routing", [True, False])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_nodes_answer_only_while_they_are_half_of_the_members(loaded_cluster, signal_number, use_routing):
    """Paused nodes, and those that refuse connections, may be serving other clients beyond a partition."""
    endpoints, nodes = loaded_cluster.endpoints, loaded_cluster.list_processes("node")
    client = connect_reader(endpoints[0], use_routing=use_routing)
    short_timeout_client = connect_reader(endpoints[0], use_routing=use_routing, retry_timeout=3)
    reply = loaded_cluster.connect().execute("KNN.NODES", "WITHHASH")
    user_id = snapknn.routing.parse_routing_table(reply, endpoints).find_owned_user_ids()[endpoints[0]]
    for node in nodes[2:]:
        node.send_signal(signal_number)
    wait_for_refusal(loaded_cluster, 0)
    assert client.get_neighbors(user_id).item_ids.tolist() == [1]
    nodes[1].send_signal(signal_number)
    with pytest.raises(snapknn.UnavailableError):
        short_timeout_client.get_neighbors(user_id)
    assert client.get_neighbors(user_id, snapshot=client.min_snapshot).item_ids.tolist() == [1]


def test_survey_counts_the_members_that_are_down(loaded_cluster):
    loaded_cluster.list_processes("node")[3].send_signal(signal.SIGKILL)
    connection = loaded_cluster.connect()
    wait_until(lambda: len(connection.execute("KNN.NODES")[1]) == 3, "the node is down")
    member_count, reports = connection.execute("KNN.NODES", "SURVEY")
    assert member_count == 4
    assert loaded_cluster.endpoints[0].encode() in [report[0] for report in reports]
