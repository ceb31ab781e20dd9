"""Each peer may have one batch of lookups in progress on a node, so batches shrink with the node count."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

from tests.support.client import call_with_retries

LIMIT_MB, NODE_COUNT, USER_COUNT, DIMENSION = 100, 32, 130_000, 8


def connect_to_node(endpoint):
    return redis.Redis.from_url(f"redis://{endpoint}", socket_timeout=60)


@pytest.mark.slow
def test_lookups_of_one_shard_through_all_nodes_stay_within_the_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(
        LIMIT_MB, ["--shard-count", 128], node_count=NODE_COUNT, dimension=DIMENSION, k=256
    )
    generator = np.random.default_rng(0)
    client.upsert_items(np.arange(1000), generator.random((1000, DIMENSION)))
    client.upsert_users(np.arange(USER_COUNT), generator.random((USER_COUNT, DIMENSION)))
    snapshot = client.take_snapshot().snapshot
    with connect_to_node(cluster.endpoints[0]) as connection:
        changes = call_with_retries(
            lambda: connection.execute_command("KNN.CHANGES", "SNAPSHOT", snapshot, "SHARD", 0)
        )
    user_ids = np.frombuffer(changes[1], "<u8")[:1000].tolist()
    assert len(user_ids) > 900
    command = ("KNN.GET", "WITHSCORES", "FORMAT", "PACKED", "USERS", *user_ids)

    def send_lookups(endpoint):
        with connect_to_node(endpoint) as reader:
            for _ in range(20):
                call_with_retries(lambda: reader.execute_command(*command))

    with ThreadPoolExecutor(NODE_COUNT) as pool:
        list(pool.map(send_lookups, cluster.endpoints))
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= LIMIT_MB * 10**6
