"""Runs examples/kafka_feed.py against librdkafka's mock cluster, a Kafka broker on loopback."""

import contextlib
import json
import os
import random
import subprocess
import sys
import time

import confluent_kafka

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY

PARTITION_COUNT = 4  # The mock cluster creates a topic with this many.
COMMAND = [sys.executable, REPOSITORY_DIRECTORY / "examples/kafka_feed.py"]
ENVIRONMENT = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "clients/python/src")}


def test_killed_consumers_apply_each_message_once(start_cluster):
    """Items are removed as soon as their messages are applied, so a second application would restore them."""
    (endpoint,) = start_cluster(node_count=1, dimension=1, k=1).endpoints
    client, generator = snapknn.Client(endpoint), random.Random(0)
    producer = confluent_kafka.Producer({"test.mock.num.brokers": 1})
    (broker,) = producer.list_topics("events", timeout=60).brokers.values()
    logs = [[] for _ in range(PARTITION_COUNT)]  # By offset: the ID of an item that stays live, or None.
    removed_ids = set()

    def produce_items(item_ids):
        for item_id in item_ids:
            partition, is_taken_down = item_id % PARTITION_COUNT, item_id % 7 == 0
            for kind in ["item", "takedown"] if is_taken_down else ["item", "user"]:
                event = {"type": kind, "id": item_id, "vector": [item_id]}
                producer.produce("events", json.dumps(event), partition=partition)
                logs[partition].append(None if is_taken_down else item_id)
        producer.flush()

    def get_offsets():
        return [client.get_offset(f"events/{partition}") for partition in range(PARTITION_COUNT)]

    def remove_applied_items():
        applied_ids = {
            item_id for log, offset in zip(logs, get_offsets(), strict=True) for item_id in log[:offset]
        }
        new_ids = applied_ids - removed_ids - {None}
        client.take_snapshot()
        assert all(client.get_item(item_id) for item_id in new_ids)
        client.expire_items(new_ids)
        removed_ids.update(new_ids)

    @contextlib.contextmanager
    def run_consumer():
        command = [*COMMAND, endpoint, "consume", f"{broker.host}:{broker.port}", "events"]
        with subprocess.Popen(command, env=ENVIRONMENT) as consumer:
            try:
                yield
                assert consumer.poll() is None
            finally:
                consumer.kill()

    for first_id in range(0, 800, 100):
        produce_items(range(first_id, first_id + 100))
        old_offsets = get_offsets()
        with run_consumer(), run_consumer():
            deadline = time.monotonic() + 120
            while get_offsets() == old_offsets:
                assert time.monotonic() < deadline
            time.sleep(generator.uniform(0, 0.02))
        remove_applied_items()
    with run_consumer():
        wait_until(lambda: get_offsets() == list(map(len, logs)), "every message is applied")
    remove_applied_items()
    record = client.take_snapshot()
    assert (record.item_count, record.user_count) == (0, len(removed_ids))


def test_feed_has_no_repeats(start_cluster):
    (endpoint,) = start_cluster(node_count=1, dimension=1, k=15).endpoints
    shown_ids = []
    with snapknn.Client(endpoint) as client:
        client.upsert_users([7], [[0]])
        client.upsert_items(range(55), [[item_id] for item_id in range(55)])
        for _ in range(2):
            client.take_snapshot()
            shown_ids += subprocess.check_output(
                [*COMMAND, endpoint, "feed", "7", "3"], env=ENVIRONMENT
            ).split()
    assert list(map(int, shown_ids)) == list(range(55))
