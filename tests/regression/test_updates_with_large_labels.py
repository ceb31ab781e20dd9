"""UPDATEITEMS stores an item's labels again, so it is admitted by the size of the largest label set."""

import numpy as np

from tests.support.write import Write

DIMENSION, BATCH_SIZE, PLAIN_COUNT = 8, 200, 100_000


def test_admitted_updates_stay_within_the_disk_capacity(start_limited_cluster):
    cluster, client = start_limited_cluster(
        300, ["--disk-limit", "100MB"], node_count=4, dimension=DIMENSION, k=10
    )
    generator = np.random.default_rng(0)
    client.upsert_items(10**6 + np.arange(PLAIN_COUNT), generator.standard_normal((PLAIN_COUNT, DIMENSION)))
    labels = [[str(index).ljust(32, ".") for index in range(128)]] * BATCH_SIZE
    item_count = 0
    while client.get_status().get("disk_capacity_used", 0) < 0.85:
        vectors = generator.standard_normal((BATCH_SIZE, DIMENSION))
        client.upsert_items(item_count + np.arange(BATCH_SIZE), vectors, labels=labels)
        client.take_snapshot()
        item_count += BATCH_SIZE

    commands = []
    for _ in range(6):
        vectors = generator.standard_normal((item_count, DIMENSION))
        update = Write(updated_item_ids=np.arange(item_count), updated_item_vectors=vectors)
        commands += [update.build_command(), ["KNN.SNAPSHOT", "TIMEOUT", 20_000]]
    for command in commands:
        cluster.connect().execute_pipeline([command])
        assert client.get_status()["disk_capacity_used"] <= 1.05
    update = Write(updated_item_ids=np.arange(BATCH_SIZE), updated_item_vectors=vectors[:BATCH_SIZE])
    cluster.connect().send_write(update)
