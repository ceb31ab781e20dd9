"""Which snapshot and which cluster a read uses through partitions, outages and switches."""

import concurrent.futures
import contextlib
import json
import pickle
import threading
import time

import pytest
from test_retries import DISCONNECT, ScriptedNodes

import snapknn
from snapknn.routing import get_shard_index

USER_IDS = range(20)


class ModelCluster(ScriptedNodes):
    """Answers reads as the nodes of a cluster do. Only `connected_nodes` learn of snapshots and fences."""

    def __init__(self, node_count, cluster_id, snapshot, dimension):
        super().__init__(node_count)
        self.cluster_ids = [cluster_id] * node_count
        self.dimension = dimension
        self.snapshots = [snapshot] * node_count
        self.fences = [None] * node_count
        self.destinations = []
        self.connected_nodes = set(range(node_count))
        self.silent_nodes = set()  # The client does not reach these.
        self.down_nodes = set()  # The placement that the client reads has these members as down.
        self.near_nodes = None  # These reach each other without a coordinator. By default, each is alone.
        self.has_survey_command = True
        self.has_metadata = True
        self.refusal_event = threading.Event()  # While it is clear, nodes hold the lookups that they refuse.
        self.refusal_event.set()

    def publish_snapshot(self, snapshot):
        for index in self.connected_nodes:
            self.snapshots[index] = snapshot

    def set_fence(self, fence):
        for index in self.connected_nodes:
            self.fences[index] = fence

    def move_reads(self, target):
        self.destinations = target.endpoints
        self.set_fence(f"MOVED 0 {target.endpoints[0]}")
        target.set_fence(None)

    def _answer_command(self, node_index, command):
        snapshot = self.snapshots[node_index]
        if node_index in self.silent_nodes:
            return DISCONNECT
        if command == [b"KNN.NODES", b"SURVEY"] and self.has_survey_command:
            return self._survey_members(node_index)
        if command[0] == b"KNN.NODES" and self.down_nodes:
            endpoints = [value for index, value in enumerate(self.endpoints) if index not in self.down_nodes]
            return [1, endpoints, [[index % len(endpoints)] for index in range(len(self.endpoints))]]
        if command[0] == b"KNN.STATUS":
            nodes = [{"endpoint": endpoint} for endpoint in self.endpoints]
            status = {"dimension": self.dimension, "metric": "l2", "shard_count": 1, "nodes": nodes}
            return json.dumps(status | {"read_destinations": self.destinations})
        if command[0] == b"KNN.INFO":
            return [word for name in snapknn.SnapshotRecord.__annotations__ for word in (name, snapshot)]
        if command[0] == b"KNN.CHANGES":
            return [int(command[2]), ""]
        if command[0] not in (b"KNN.GET", b"KNN.SEARCH"):
            return super()._answer_command(node_index, command)
        self.requests.append((node_index, command))
        return self._answer_read(node_index, command)

    def _list_reached_nodes(self, node_index):
        return self.connected_nodes if node_index in self.connected_nodes else self.near_nodes or {node_index}

    def _survey_members(self, node_index):
        reports = [
            [
                self.endpoints[index],
                int(self.has_metadata and index in self.connected_nodes),
                int(self.fences[index] is not None),
                self.snapshots[index],
            ]
            for index in self._list_reached_nodes(node_index)
        ]
        return [len(self.endpoints), reports]

    def _answer_read(self, node_index, command):
        snapshot, is_connected = self.snapshots[node_index], node_index in self.connected_nodes
        if b"VECTOR" in command and len(command[-1]) != 4 * self.dimension:
            return Exception("INVALID VECTOR has another dimension")
        if not command[1].endswith(b"SNAPSHOT") and not (is_connected and self.has_metadata):
            self.refusal_event.wait(60)
            return Exception("TRYAGAIN the newest snapshot is unknown: etcd did not answer")
        if self.fences[node_index] and command[1] != b"SNAPSHOT":
            return Exception(self.fences[node_index])
        if command[1] == b"MINSNAPSHOT" and int(command[2]) > snapshot:
            return Exception(f"TRYAGAIN snapshot {int(command[2])} is not known to be published")
        if command[0] == b"KNN.SEARCH":
            return [snapshot, ["", ""], 0]
        user_ids = command[command.index(b"USERS") + 1 :]
        owners = {get_shard_index(int(user_id), len(self.endpoints)) for user_id in user_ids}
        if not is_connected and not self.near_nodes and owners != {node_index}:
            return Exception("TRYAGAIN no copy of the shard is reachable")
        return [snapshot, ["\1", ""], 0]


@pytest.fixture
def start_cluster():
    with contextlib.ExitStack() as stack:

        def start_model_cluster(node_count=4, cluster_id="aaaa", snapshot=5, dimension=1):
            cluster = ModelCluster(node_count, cluster_id, snapshot, dimension)
            stack.callback(cluster.stop_servers)
            return cluster

        yield start_model_cluster


def connect_reader(endpoints, **options):
    """Returns a client after its first lookup."""
    client = snapknn.Client(endpoints, **{"lookup_timeout": 30, "retry_timeout": 30} | options)
    client.get_neighbors(0)
    return client


def read_snapshots(client):
    return {client.get_neighbors(user_id).snapshot for user_id in USER_IDS}


def assert_no_answer(client):
    for user_id in USER_IDS:
        with pytest.raises(snapknn.UnavailableError):
            client.get_neighbors(user_id)


def test_lookup_leaves_a_node_that_is_cut_off(start_cluster):
    cluster = start_cluster()
    clients = [connect_reader(cluster.endpoints) for _ in USER_IDS]
    cluster.connected_nodes -= {0}
    cluster.publish_snapshot(6)
    assert {clients[user_id].get_neighbors(user_id).snapshot for user_id in USER_IDS} == {6}


def test_node_that_is_cut_off_costs_one_attempt_and_one_probe(start_cluster):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints)
    cluster.connected_nodes -= {0}
    cluster.requests.clear()
    assert read_snapshots(client) == {5}
    assert len(cluster.requests) == len(USER_IDS) + 3


@pytest.mark.parametrize("use_routing", [True, False])
def test_client_that_reaches_only_a_node_that_is_cut_off_gets_no_answer(start_cluster, use_routing):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints[0], use_routing=use_routing, retry_timeout=0)
    cluster.connected_nodes = cluster.silent_nodes = {1, 2, 3}
    cluster.publish_snapshot(6)
    assert_no_answer(client)


@pytest.mark.parametrize("has_survey_command", [True, False])
@pytest.mark.parametrize("case", ["returned_member", "refused_connections", "no_routing"])
def test_minority_with_a_copy_of_every_shard_gives_no_answer(start_cluster, case, has_survey_command):
    cluster = start_cluster(5)
    cluster.has_survey_command = has_survey_command
    cluster.down_nodes = {4} if case == "returned_member" else set()
    client = connect_reader(cluster.endpoints[:2], use_routing=case != "no_routing", retry_timeout=0)
    cluster.near_nodes = {0, 1}
    cluster.connected_nodes = cluster.silent_nodes = {2, 3, 4}
    cluster.publish_snapshot(6)
    if case == "refused_connections":
        for server in cluster.servers[2:]:
            server.shutdown()
            server.server_close()
    assert_no_answer(client)


def test_member_with_a_coordinator_disproves_an_outage(start_cluster):
    """The client's only node reaches every member except the coordinator."""
    cluster = start_cluster(5)
    client = connect_reader(cluster.endpoints[0], use_routing=False, retry_timeout=0)
    cluster.near_nodes, cluster.connected_nodes = {0, 1, 2, 3}, {1, 2, 3, 4}
    cluster.publish_snapshot(6)
    assert_no_answer(client)


def test_client_without_routing_learns_the_snapshots_and_fences_of_other_members(start_cluster):
    cluster = start_cluster()
    clients = [connect_reader(cluster.endpoints[0], use_routing=False, retry_timeout=0) for _ in range(2)]
    cluster.has_metadata = False
    cluster.snapshots[1] = 6
    assert_no_answer(clients[0])
    cluster.snapshots[1], cluster.fences[1] = 5, "TRYAGAIN the cluster's reads are OFF"
    assert_no_answer(clients[1])


def test_reads_continue_without_metadata_on_release_0_7(start_cluster):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints, retry_timeout=0)
    cluster.has_metadata = cluster.has_survey_command = False
    assert read_snapshots(client) == {5}


@pytest.mark.parametrize("use_routing", [True, False])
def test_reads_continue_without_metadata_at_one_request_each(start_cluster, monkeypatch, use_routing):
    monkeypatch.setattr("snapknn.outages._MIN_OUTAGE_LIFETIME", 600)
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints[0], use_routing=use_routing, retry_timeout=0)
    cluster.has_metadata = False
    assert client.search_items(user_id=1).snapshot == 5
    cluster.requests.clear()
    assert read_snapshots(client) == {5}
    assert len(cluster.requests) == len(USER_IDS)
    with pytest.raises(snapknn.UnavailableError):
        client.get_neighbors(1, require_newest=True)


def test_outage_is_detected_before_the_nodes_refuse_lookups(start_cluster):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints, lookup_timeout=1)
    cluster.has_metadata = False
    cluster.refusal_event.clear()
    assert read_snapshots(client) == {5}
    cluster.refusal_event.set()


def test_threads_share_the_survey_of_an_outage(start_cluster, monkeypatch):
    monkeypatch.setattr("snapknn.outages._MIN_OUTAGE_LIFETIME", 600)
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints, retry_timeout=0)
    cluster.has_metadata = False
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert {result.snapshot for result in executor.map(client.get_neighbors, USER_IDS)} == {5}
    assert sum(command[1:3] == [b"MINSNAPSHOT", b"0"] for _, command in cluster.requests) == 4


def test_outage_uses_the_newest_snapshot_of_any_node(start_cluster):
    cluster = start_cluster()
    clients = [connect_reader(cluster.endpoints) for _ in USER_IDS]
    cluster.connected_nodes -= {0}
    cluster.publish_snapshot(6)
    cluster.has_metadata = False
    assert {clients[user_id].get_neighbors(user_id).snapshot for user_id in USER_IDS} == {6}


def test_default_lookups_resume_after_an_outage(start_cluster):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints)
    cluster.has_metadata = False
    client.get_neighbors(0)
    cluster.has_metadata = True
    cluster.connected_nodes -= {get_shard_index(0, 4)}
    cluster.publish_snapshot(6)
    time.sleep(1.1)
    assert client.get_neighbors(0).snapshot == 6


@pytest.mark.parametrize("has_seen_fence", [True, False])
def test_outage_does_not_lift_a_fence(start_cluster, has_seen_fence):
    cluster = start_cluster()
    client = connect_reader(cluster.endpoints, retry_timeout=0)
    cluster.connected_nodes -= {0}
    cluster.set_fence("TRYAGAIN the cluster's reads are OFF")
    if has_seen_fence:
        assert_no_answer(client)
        cluster.fences = [None] * 4  # Only the client remembers it.
    cluster.has_metadata = False
    assert_no_answer(client)


def test_first_lookup_ignores_old_records(start_cluster):
    cluster = start_cluster()
    client = snapknn.Client(cluster.endpoints, lookup_timeout=30, retry_timeout=0)
    client.get_snapshot_record(5)
    client.get_neighbors(1, snapshot=5)
    cluster.has_metadata = False
    for reader in (pickle.loads(pickle.dumps(client)), client):
        assert_no_answer(reader)


def test_pickled_client_reads_from_the_cluster_of_its_bound(start_cluster):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    home.move_reads(standby)
    client = connect_reader(home.endpoints, standby_endpoints=standby.endpoints, retry_timeout=0)
    home.set_fence(None)
    assert read_snapshots(pickle.loads(pickle.dumps(client))) == {900}
    standby.cluster_ids = ["cccc"] * 4
    with pytest.raises(snapknn.WrongClusterError):
        pickle.loads(pickle.dumps(client))


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_pickled_client_loads_without_its_standby(start_cluster, is_rolled_back):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    home.move_reads(standby)
    data = pickle.dumps(connect_reader(home.endpoints, standby_endpoints=standby.endpoints, retry_timeout=0))
    standby.silent_nodes = set(range(4))
    client = pickle.loads(data)
    if is_rolled_back:
        standby.move_reads(home)
        assert_no_answer(client)  # The snapshot of `home` is below the bound.
        home.publish_snapshot(901)
    else:
        standby.silent_nodes = set()
    assert read_snapshots(client) == {901 if is_rolled_back else 900}


def test_records_of_a_fenced_cluster_do_not_bound_a_pickled_client(start_cluster):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=6)
    client = connect_reader(home.endpoints, standby_endpoints=standby.endpoints, retry_timeout=0)
    home.move_reads(standby)
    home.publish_snapshot(7)
    client.get_snapshot_record()
    assert read_snapshots(pickle.loads(pickle.dumps(client))) == {6}


@pytest.mark.parametrize("has_standby", [True, False])
def test_follower_without_lookups_notices_a_switch(start_cluster, has_standby):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    client = snapknn.Client(home.endpoints, standby_endpoints=standby.endpoints if has_standby else None)
    changes = client.follow_changes(1)
    assert next(changes).snapshot == 2
    home.set_fence("TRYAGAIN the cluster's reads are OFF")
    assert next(changes).snapshot == 3
    home.move_reads(standby)
    with pytest.raises(snapknn.GoneError, match="after snapshot 3"):
        next(changes)


def test_follower_belongs_to_the_cluster_that_served_at_its_creation(start_cluster):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    client = connect_reader(home.endpoints, standby_endpoints=standby.endpoints)
    changes = client.follow_changes(1)
    home.move_reads(standby)
    client.get_neighbors(0)
    with pytest.raises(snapknn.GoneError):
        next(changes)


def test_changes_of_one_snapshot_follow_a_switch(start_cluster):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    client = snapknn.Client(home.endpoints, standby_endpoints=standby.endpoints)
    home.move_reads(standby)
    client.get_changes(900)
    assert client.get_neighbor_batch([]).snapshot == 900


@pytest.mark.parametrize("has_followed", [True, False])
def test_search_by_vector_follows_a_switch_to_another_dimension(start_cluster, has_followed):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900, dimension=2)
    client = snapknn.Client(home.endpoints, standby_endpoints=standby.endpoints)
    assert client.search_items(vector=[1]).snapshot == 5
    home.move_reads(standby)
    if has_followed:
        client.get_neighbors(0)
    assert client.search_items(vector=[1, 2]).snapshot == 900
    with pytest.raises(snapknn.InvalidError):
        client.search_items(vector=[1])


def test_switch_is_followed_if_the_destination_has_left_its_cluster(start_cluster):
    home, standby = start_cluster(), start_cluster(cluster_id="bbbb", snapshot=900)
    home.set_fence("MOVED 0 127.0.0.1:1")
    home.destinations = ["127.0.0.1:1"]
    with pytest.raises(snapknn.MovedError):
        connect_reader(home.endpoints, standby_endpoints=standby.endpoints)
    home.destinations.append(standby.endpoints[1])
    assert read_snapshots(connect_reader(home.endpoints, standby_endpoints=standby.endpoints[0])) == {900}


def test_first_connection_to_the_standby_is_retried(start_cluster, monkeypatch):
    home, standby = start_cluster(), start_cluster(1, "bbbb", snapshot=900)
    home.move_reads(standby)
    standby.silent_nodes = {0}
    monkeypatch.setattr(
        "snapknn.readers.wait_before_retry", lambda index: index and standby.silent_nodes.clear()
    )
    assert read_snapshots(connect_reader(home.endpoints, standby_endpoints=standby.endpoints)) == {900}
