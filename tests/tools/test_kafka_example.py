"""Runs examples/kafka_feed.py against librdkafka's mock cluster, a Kafka broker on loopback."""

import contextlib
import itertools
import json
import logging
import os
import random
import re
import runpy
import socket
import sqlite3
import struct
import subprocess
import sys
import time
import types

import confluent_kafka
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.tcp_proxy import start_tcp_proxy
from tests.tools.expire_names import CAPTIONS, EXPIRE_TIME_NAMES, ORDINARY_NAMES

PARTITION_COUNT = 4  # The mock cluster creates a topic with this many.
HAS_TOPIC_IDS = confluent_kafka.libversion()[1] >= 0x02040000
LARGE_MESSAGE = ("item:999", {"type": "takedown", "id": 999, "padding": "x" * 900_000})
COMMAND = [sys.executable, REPOSITORY_DIRECTORY / "examples/kafka_feed.py"]
ENVIRONMENT = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "clients/python/src")}


class Topic:
    """The topic `events` on a broker of its own. A second instance stands for the recreated topic."""

    def __init__(self):
        self.producer = confluent_kafka.Producer({"test.mock.num.brokers": 1})
        (broker,) = self.producer.list_topics("events", timeout=60).brokers.values()
        self.address = f"{broker.host}:{broker.port}"

    def produce_messages(self, messages, partition=0, **options):
        for key, value in messages:
            encoded_value = json.dumps(value) if isinstance(value, dict) else value
            self.producer.produce("events", encoded_value, key, partition=partition, **options)
        assert self.producer.flush(60) == 0

    def produce_items(self, item_ids, **options):
        self.produce_messages([create_upsert("item", item_id) for item_id in item_ids], **options)

    def exceed_retention(self):
        """Appends 8 takedowns of 900 KB each. The mock broker retains only the last 5 MiB."""
        for _ in range(8):
            self.produce_messages([LARGE_MESSAGE])


class Feed:
    """Runs consumers for one cluster, in `directory`."""

    def __init__(self, endpoint, directory):
        self.endpoint = endpoint
        self.directory = directory
        self.client = snapknn.Client(endpoint)

    def build_arguments(self, topic, *flags):
        return [self.endpoint, "consume", topic.address, "events", *flags]

    @contextlib.contextmanager
    def run_consumer(self, topic, *flags):
        command = [*COMMAND, *self.build_arguments(topic, *flags)]
        with subprocess.Popen(command, env=ENVIRONMENT, cwd=self.directory) as consumer:
            try:
                yield
                assert consumer.poll() is None
            finally:
                consumer.kill()

    def consume_until(self, topic, offset, *flags, source_name="events/0"):
        with self.run_consumer(topic, *flags):
            wait_until(lambda: self.client.get_offset(source_name) == offset, f"the offset is {offset}")

    def wait_for_checkpoint(self, topic):
        """A consumer stores the last message's hash after its offset, and before the next batch."""
        with self.run_consumer(topic):
            for _ in range(2):
                offset = self.client.get_offset("events/0") + 1
                topic.produce_messages([("item:999", None)], timestamp=1000)
                wait_until(
                    lambda offset=offset: self.client.get_offset("events/0") == offset, "it is applied"
                )

    def consume_until_error(self, topic, *flags):
        command = [*COMMAND, *self.build_arguments(topic, *flags)]
        result = subprocess.run(
            command, env=ENVIRONMENT, cwd=self.directory, capture_output=True, text=True, timeout=120
        )
        assert result.returncode == 1
        return result.stderr

    def consume_in_process(self, topic, consumer_class, monkeypatch):
        """Runs the example with `consumer_class` until it exits, and returns its exit status."""
        monkeypatch.setattr(confluent_kafka, "Consumer", consumer_class)
        monkeypatch.setattr(sys, "argv", ["", *self.build_arguments(topic)])
        with pytest.raises(SystemExit) as exit_info:
            runpy.run_path(str(COMMAND[1]), run_name="__main__")
        return exit_info.value.code

    def list_items(self):
        self.client.take_snapshot()
        return [item_id for item_id in range(100) if self.client.get_item(item_id)]

    def read_invalid_messages(self):
        with contextlib.closing(sqlite3.connect(self.directory / "invalid-messages.sqlite")) as database:
            return database.execute("SELECT offset, key, value FROM invalid_messages ORDER BY 1").fetchall()


@pytest.fixture
def feed(start_cluster, tmp_path):
    (endpoint,) = start_cluster(node_count=1, dimension=1, k=1, metric="cosine").endpoints
    return Feed(endpoint, tmp_path)


def create_upsert(entity_type, entity_id):
    return f"{entity_type}:{entity_id}", {"type": entity_type, "id": entity_id, "vector": [1]}


def test_killed_consumers_apply_each_message_once(start_cluster, tmp_path):
    """Items are removed as soon as their messages are applied, so a second application would restore them."""
    (endpoint,) = start_cluster(node_count=1, dimension=1, k=1).endpoints
    feed = Feed(endpoint, tmp_path)
    client, generator = feed.client, random.Random(0)
    topic = Topic()
    producer = topic.producer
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

    for first_id in range(0, 800, 100):
        produce_items(range(first_id, first_id + 100))
        old_offsets = get_offsets()
        with feed.run_consumer(topic), feed.run_consumer(topic):
            deadline = time.monotonic() + 120
            while get_offsets() == old_offsets:
                assert time.monotonic() < deadline
            time.sleep(generator.uniform(0, 0.02))
        remove_applied_items()
    with feed.run_consumer(topic):
        wait_until(lambda: get_offsets() == list(map(len, logs)), "every message is applied")
    remove_applied_items()
    record = client.take_snapshot()
    assert (record.item_count, record.user_count) == (0, len(removed_ids))


def test_position_before_a_seek_skips_no_message(feed, monkeypatch):
    """The verification reads all 50 messages, and the polls after its seek return them one at a time."""
    topic = Topic()
    topic.produce_items(range(50))
    results = itertools.cycle([True, False])

    class SlowConsumer(confluent_kafka.Consumer):
        has_sought = False

        def seek(self, partition):
            self.has_sought = True
            super().seek(partition)

        def poll(self, timeout):
            if self.has_sought and feed.client.get_offset("events/0") == 50:
                raise SystemExit
            return None if self.has_sought and next(results) else super().poll(timeout)

    monkeypatch.setattr(confluent_kafka, "Consumer", SlowConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic)])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert feed.list_items() == list(range(50))


@pytest.mark.parametrize("slow_step", ["assign", "seek", "poll"])
def test_replies_that_take_longer_than_the_refresh_interval_are_applied(feed, monkeypatch, slow_step):
    """The first message after a seek is the last applied one, so its arrival is no progress."""
    topic = Topic()
    topic.produce_items([1])
    feed.consume_until(topic, 1)
    feed.wait_for_checkpoint(topic)
    topic.produce_items([2])
    assignment_counter = itertools.count()

    class SlowConsumer(confluent_kafka.Consumer):
        reply_time = 0

        def delay_reply(self, step):
            self.reply_time = time.monotonic() + (1.5 if step == slow_step else 0)

        def assign(self, partitions):
            assert next(assignment_counter) < 4
            super().assign(partitions)
            self.delay_reply("assign")

        def seek(self, partition):
            super().seek(partition)
            self.delay_reply("seek")

        def poll(self, timeout):
            if feed.client.get_offset("events/0") == 4:
                raise SystemExit
            if time.monotonic() < self.reply_time:
                return time.sleep(timeout)
            if (message := super().poll(timeout)) is not None and not message.error():
                self.delay_reply("poll")
            return message

    monkeypatch.setattr(confluent_kafka, "Consumer", SlowConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic, "--refresh-interval", "1")])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert feed.list_items() == [1, 2]


def test_unreadable_partition_stops_no_refresh(feed, monkeypatch):
    """The consumer gets no reply for partition 3, and sees partition 1 only after its first write."""
    topic = Topic()
    topic.produce_items([1])
    topic.produce_items([2], partition=1)
    deadline = time.monotonic() + 120

    class PartialConsumer(confluent_kafka.Consumer):
        def assign(self, partitions):
            super().assign([entry for entry in partitions if entry.partition != 3])

        def list_topics(self, topic, timeout):
            metadata = super().list_topics(topic, timeout=timeout)
            if feed.client.get_offset("events/0") == 0:
                del metadata.topics[topic].partitions[1]
            return metadata

        def poll(self, timeout):
            assert time.monotonic() < deadline
            if feed.client.get_offset("events/1") == 1:
                raise SystemExit
            return super().poll(timeout)

    monkeypatch.setattr(confluent_kafka, "Consumer", PartialConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic, "--refresh-interval", "1")])
    main = runpy.run_path(str(COMMAND[1]))["main"]
    main.__globals__["FIRST_PROGRESS_TIMEOUT"] = 3600
    with pytest.raises(SystemExit):
        main()
    assert feed.list_items() == [1, 2]


def test_invalid_messages_are_stored_and_skipped(feed):
    invalid_messages = [
        (b"5", None),
        (None, None),
        (b"item:x", None),
        (b"\xff", None),
        (b"item:1", b""),
        (b"item:1", b"\xff{"),
        (b"item:1", b"[]"),
        (b"item:1", b"[" * 100_000),
        (b"item:1", b'{"type": ["item"], "id": 1}'),
        (b"item:1", b'{"type": "takedown"}'),
        *[
            (b"item:1", b'{"type": "takedown", "id": %s}' % item_id)
            for item_id in (b"-1", b"1.0", b"true", b"[1]", b'"\\ud800"', b"18446744073709551616")
        ],
        *[
            (b"item:1", b'{"type": "item", "id": 1, "vector": %s}' % vector)
            for vector in (b"null", b"[]", b"[1, 2]", b'["1"]', b"[[1], 2]", b"[NaN]", b"[1e39]", b"[1e-60]")
        ],
    ]
    topic = Topic()
    topic.produce_items([1, 3, 5])
    topic.produce_messages([*invalid_messages, ("3", {"type": "takedown", "id": "3"})])
    end_offset = 4 + len(invalid_messages)
    feed.consume_until(topic, end_offset)
    assert feed.list_items() == [1, 5]
    expected_rows = [(3 + index, *message) for index, message in enumerate(invalid_messages)]
    assert feed.read_invalid_messages() == expected_rows

    topic.produce_messages([(b"5", None)])  # This batch has no valid message.
    feed.consume_until(topic, end_offset + 1)
    assert feed.read_invalid_messages() == [*expected_rows, (end_offset, b"5", None)]


def test_tombstone_erases_the_earlier_invalid_messages_of_its_user(feed, tmp_path):
    topic = Topic()
    topic.produce_messages([(b"user:7", b"private 1"), (b"user:8", b"a")])
    feed.consume_until(topic, 2)
    topic.produce_messages([(b"user:7", b"private 2"), (b"user:7", None), (b"user:7", b"b")])
    feed.consume_until(topic, 5)
    assert feed.read_invalid_messages() == [(1, b"user:8", b"a"), (4, b"user:7", b"b")]
    assert b"private" not in (tmp_path / "invalid-messages.sqlite").read_bytes()


@pytest.mark.parametrize(("partition", "source_prefix"), [(1, "events"), (0, "second")])
def test_tombstone_erases_the_earlier_invalid_messages_of_other_sources(feed, partition, source_prefix):
    topic = Topic()
    topic.produce_messages([(b"user:7", b"private")], timestamp=1000)
    topic.produce_messages([(b"user:7", b"later")], timestamp=3000)
    feed.consume_until(topic, 2)
    topic = topic if source_prefix == "events" else Topic()
    topic.produce_messages([(b"user:7", None)], partition=partition, timestamp=2000)
    feed.consume_until(topic, 1, "--source-prefix", source_prefix, source_name=f"{source_prefix}/{partition}")
    assert feed.read_invalid_messages() == [(1, b"user:7", b"later")]


def test_erased_messages_leave_no_copy_in_any_page(tmp_path):
    """The rows fill enough pages for SQLite to split and merge them."""
    example, generator, path = runpy.run_path(str(COMMAND[1])), random.Random(0), tmp_path / "invalid.sqlite"
    user_ids = generator.sample(range(10**6, 10**7), 20_000)

    def create_message(offset, user_id):
        key, value = b"user:%d" % user_id, b"x" * generator.randrange(200)
        return types.SimpleNamespace(
            offset=lambda: offset, timestamp=lambda: (1, 1000), key=lambda: key, value=lambda: value
        )

    failures = [(create_message(offset, user_id), "invalid") for offset, user_id in enumerate(user_ids)]
    logging.disable()
    try:
        example["store_invalid_messages"](path, "events/0", failures)
    finally:
        logging.disable(logging.NOTSET)
    deleted_ids = generator.sample(user_ids, 18_000)
    tombstones = [
        example["Event"]("user", user_id, None, len(user_ids), tombstone_key=b"user:%d" % user_id)
        for user_id in deleted_ids
    ]
    example["erase_invalid_messages"](path, "events/0", tombstones)
    stored_ids = set(map(int, re.findall(rb"user:(\d{7})", path.read_bytes())))
    assert stored_ids == set(user_ids) - set(deleted_ids)


def test_invalid_message_is_not_skipped_until_it_is_stored(feed):
    topic = Topic()
    topic.produce_messages([(b"5", None)])
    error = feed.consume_until_error(topic, "--invalid-message-database", "missing/invalid.sqlite")
    assert "events/0: offset 0 is invalid, and cannot be stored" in error
    assert feed.client.get_offset("events/0") == 0


def test_tombstone_removes_only_the_entity_of_its_key(feed):
    topic = Topic()
    topic.produce_messages(
        [create_upsert(kind, entity_id) for kind in ("user", "item") for entity_id in (7, 8)]
    )
    feed.consume_until(topic, 4)
    topic.produce_messages([("user:7", None), ("item:8", None)])
    feed.consume_until(topic, 6)
    assert feed.list_items() == [7]
    assert [feed.client.get_user_vector(user_id) is None for user_id in (7, 8)] == [True, False]


def test_tombstone_ends_the_exclusions_of_a_user_that_the_same_batch_inserts_again(feed):
    feed.client.upsert_items([1], [[1]])
    feed.client.upsert_users([7, 8, 9], [[1]] * 3)
    feed.client.exclude_items([7, 8, 9], [1, 1, 1])
    messages = [("user:7", None), create_upsert("user", 7), (b"invalid", None), create_upsert("user", 8)]
    messages += [("user:8", None), create_upsert("user", 9), create_upsert("user", 8)]
    topic = Topic()
    topic.produce_messages(messages)
    feed.consume_until(topic, len(messages))
    feed.client.take_snapshot()
    assert [feed.client.get_neighbors(user_id).item_ids.tolist() for user_id in (7, 8, 9)] == [[1], [1], []]


def test_seek_loses_no_message_of_another_partition(feed, monkeypatch):
    """As in librdkafka 1.x, the proxy's consume() discards another partition's message after a seek."""
    topic = Topic()
    topic.produce_items([0])
    feed.consume_until(topic, 1)
    create_consumer = confluent_kafka.Consumer
    deadline = time.monotonic() + 120

    class ConsumerProxy:
        def __init__(self, settings):
            self.consumer = create_consumer(settings)

        def __getattr__(self, name):
            assert time.monotonic() < deadline
            if feed.client.get_offset("events/1") >= 2:
                raise SystemExit
            return {"seek": self.seek_and_produce, "consume": self.consume_with_loss}.get(
                name, getattr(self.consumer, name)
            )

        def seek_and_produce(self, partition):
            self.consumer.seek(partition)
            topic.produce_items([1, 2], partition=1)

        def consume_with_loss(self, *arguments, **options):
            messages = self.consumer.consume(*arguments, **options)
            return [message for message in messages if message.key() != b"item:1"]

    monkeypatch.setattr(confluent_kafka, "Consumer", ConsumerProxy)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic)])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert feed.list_items() == [0, 1, 2]


@pytest.mark.parametrize("new_count", [5, 10, 15])
def test_recreated_topic_is_refused(feed, new_count):
    """Both topics have the same timestamps, as after a replay."""
    old_topic, new_topic = Topic(), Topic()
    old_topic.produce_items(range(10), timestamp=1000)
    feed.consume_until(old_topic, 10)
    new_topic.produce_items(range(10, 10 + new_count), timestamp=1000)
    assert "the topic has been recreated" in feed.consume_until_error(new_topic)
    assert feed.list_items() == list(range(10))
    feed.consume_until(new_topic, new_count, "--source-prefix", "second", source_name="second/0")
    assert feed.list_items() == list(range(10 + new_count))


def test_recreated_topic_is_refused_after_retention(feed):
    old_topic, new_topic = Topic(), Topic()
    old_topic.produce_items(range(10))
    feed.consume_until(old_topic, 10)
    new_topic.exceed_retention()
    new_topic.produce_items(range(10, 20))
    error = feed.consume_until_error(new_topic)
    assert "the topic has been recreated" in error and "message at offset 0" not in error


@pytest.mark.parametrize("has_lost_its_start", [False, True])
def test_replayed_topic_with_other_messages_is_refused(feed, has_lost_its_start):
    old_topic, new_topic = Topic(), Topic()
    old_topic.produce_items(range(20), timestamp=1000)
    feed.consume_until(old_topic, 20)
    feed.wait_for_checkpoint(old_topic)
    new_topic.produce_items([0], timestamp=1000)
    for _ in range(8 if has_lost_its_start else 0):
        new_topic.produce_messages([LARGE_MESSAGE], timestamp=1000)
    new_topic.produce_items(range(30, 60), timestamp=1000)
    assert "the topic has been recreated" in feed.consume_until_error(new_topic)
    assert feed.list_items() == list(range(20))


@pytest.mark.skipif(not HAS_TOPIC_IDS, reason="needs the mock broker of librdkafka 2.4")
def test_topic_id_reveals_a_replay_that_differs_in_one_message(feed):
    old_topic, new_topic = Topic(), Topic()
    old_topic.produce_items([1, 2, 3], timestamp=1000)
    feed.consume_until(old_topic, 3)
    new_topic.produce_items([1, 9, 3], timestamp=1000)
    assert "another topic ID" in feed.consume_until_error(new_topic)


@pytest.mark.parametrize("has_topic_ids", [False, True])
def test_topic_that_was_recreated_before_its_first_applied_message_is_refused(
    feed, monkeypatch, has_topic_ids
):
    """The mock broker always retains a message, so the consumer exits after the start offsets."""
    old_topic, new_topic = Topic(), Topic()
    old_topic.exceed_retention()
    if has_topic_ids:
        if not HAS_TOPIC_IDS:
            pytest.skip("needs the mock broker of librdkafka 2.4")
        new_topic.exceed_retention()  # Both logs start at the same offset.
    else:
        monkeypatch.setattr(socket, "create_connection", refuse_connection)

    class ExitingConsumer(confluent_kafka.Consumer):
        def assign(self, _partitions):
            raise SystemExit(0)

    assert feed.consume_in_process(old_topic, ExitingConsumer, monkeypatch) == 0
    assert feed.client.get_offset("events/0") > 0
    new_topic.produce_items(range(10))
    error = feed.consume_until_error(new_topic)
    assert ("another topic ID" if has_topic_ids else "the partition starts at offset 0") in error
    assert feed.list_items() == []


def refuse_connection(*_):
    raise ConnectionRefusedError


def test_retention_before_a_partitions_first_applied_message_is_reported(feed):
    topic = Topic()
    topic.produce_items([1], partition=1)
    feed.consume_until(topic, 1, source_name="events/1")
    topic.produce_items([2])
    topic.exceed_retention()
    assert "cannot read partition 0 of events" in feed.consume_until_error(topic)
    feed.consume_until(topic, 9, "--source-prefix", "second", source_name="second/0")


@pytest.mark.parametrize("is_takedown_applied", [False, True])
def test_retention_that_empties_a_partition_is_checked(feed, monkeypatch, capsys, is_takedown_applied):
    """The mock broker always retains a message, so the consumer's partition 0 only appears to start at 2."""
    topic = Topic()
    topic.produce_items([1])
    feed.consume_until(topic, 1)
    topic.produce_messages([("item:1", None)])
    if is_takedown_applied:
        feed.consume_until(topic, 2)

    class EmptiedConsumer(confluent_kafka.Consumer):
        has_reached_end = False

        def assign(self, _partitions):
            super().assign([confluent_kafka.TopicPartition("events", 0, 2)])

        def get_watermark_offsets(self, _partition, **_):
            return 2, 2

        def position(self, partitions):
            if self.has_reached_end:
                raise SystemExit(0)
            return super().position(partitions)

        def poll(self, timeout):
            message = super().poll(timeout)
            self.has_reached_end |= message is not None
            return message

    assert feed.consume_in_process(topic, EmptiedConsumer, monkeypatch) == (0 if is_takedown_applied else 1)
    assert ("Kafka lacks the stored offset 1" in capsys.readouterr().err) != is_takedown_applied


def append_commit_marker(topic):
    """The mock broker writes no transaction markers, so this sends a control batch in a Produce request."""
    record = b"\0\0\0\x08" + struct.pack(">hh", 0, 1) + b"\x0c" + struct.pack(">hi", 0, 0) + b"\0"
    body = struct.pack(">hiqqqhii", 0x30, 0, 1, 1, -1, -1, -1, 1) + bytes([2 * len(record)]) + record
    batch = struct.pack(">qiibI", 0, len(body) + 9, 0, 2, 0) + body  # By default, no client checks the CRC.
    request = (
        struct.pack(">hhihhhiih6siii", 0, 3, 1, -1, -1, 1, 5000, 1, 6, b"events", 1, 0, len(batch)) + batch
    )
    with socket.create_connection(topic.address.split(":")) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        assert struct.unpack_from(">h", connection.recv(1000), 28) == (0,)


def test_stored_offset_passes_a_transaction_marker(feed):
    """Otherwise, retention of the marker would look like the loss of an unapplied message."""
    topic = Topic()
    topic.produce_items([1])
    feed.consume_until(topic, 1)
    append_commit_marker(topic)
    feed.consume_until(topic, 2)


def test_stored_offset_passes_a_transaction_marker_without_a_checkpoint(feed):
    """A consumer that is killed between its first write and its first checkpoint leaves this state."""
    topic = Topic()
    topic.produce_items([1])
    feed.client.write_atomically(source=("events/0", 0, 1))
    append_commit_marker(topic)
    feed.consume_until(topic, 2)


def test_stored_offset_passes_the_transaction_marker_of_a_partition_without_messages(feed):
    topic = Topic()
    append_commit_marker(topic)
    feed.consume_until(topic, 1)
    topic.produce_items([1])
    feed.consume_until(topic, 2)
    assert feed.list_items() == [1]


def test_retention_of_applied_messages_during_a_refresh_is_no_error(feed, monkeypatch):
    """The proxy lets the first read start at an offset that retention has deleted, as in that race."""
    topic = Topic()
    topic.exceed_retention()
    feed.consume_until(topic, 8)
    topic.produce_items([1])
    deleted_offsets = [0]

    class RacingConsumer(confluent_kafka.Consumer):
        def assign(self, partitions):
            if deleted_offsets:
                partitions = [confluent_kafka.TopicPartition("events", 0, deleted_offsets.pop())]
            super().assign(partitions)

        def poll(self, timeout):
            if feed.client.get_offset("events/0") == 9:
                raise SystemExit
            return super().poll(timeout)

    monkeypatch.setattr(confluent_kafka, "Consumer", RacingConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic)])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert feed.list_items() == [1]


def test_expire_times_of_messages_apply(start_cluster, tmp_path):
    feed = Feed(start_cluster(node_count=1, dimension=1, k=1, window_ms=10**9).endpoints[0], tmp_path)
    time_ms = 4 * 10**12
    fields = [{"expire_time_ms": time_ms}, {}, {"expire_time_ms": None}, {"expire_time_ms": str(time_ms)}]
    fields += [{"expire_time_ms": value} for value in (time_ms // 1000, time_ms * 1000, 4e12, True, [1])]
    fields += [{"expire_time_ms": value} for value in (20270109120000, "20270109120000")]
    fields += [{"expires_at": time_ms}, {"metadata": {"expire_time_ms": time_ms}}, {"ttl": 60}]
    topic = Topic()
    topic.produce_messages(
        [(None, create_upsert("item", index)[1] | extra) for index, extra in enumerate(fields)],
        timestamp=3 * 10**12,
    )
    feed.consume_until(topic, len(fields))
    window_end_ms = 3 * 10**12 + 10**9
    times = [feed.client.get_item(item_id).expire_time_ms for item_id in feed.list_items()]
    assert times == [time_ms, window_end_ms, snapknn.NEVER, time_ms]
    assert [row[0] for row in feed.read_invalid_messages()] == list(range(4, len(fields)))


def test_window_starts_at_the_timestamp_of_the_message(start_cluster, tmp_path):
    window_ms, now_ms = 10**9, time.time_ns() // 10**6
    feed = Feed(start_cluster(node_count=1, dimension=1, k=1, window_ms=window_ms).endpoints[0], tmp_path)
    timestamps = [now_ms - 2 * window_ms, now_ms - window_ms // 2, now_ms // 1000, now_ms * 1000]
    topic = Topic()
    for item_id, timestamp in enumerate(timestamps):
        topic.produce_items([item_id], timestamp=timestamp)
    for prefix in ("backlog", "replay"):
        feed.consume_until(topic, len(timestamps), "--source-prefix", prefix, source_name=f"{prefix}/0")
        assert feed.list_items() == [1]
        assert feed.client.get_item(1).expire_time_ms == timestamps[1] + window_ms
    assert {row[0] for row in feed.read_invalid_messages()} == {2, 3}


def test_only_the_name_of_an_unread_field_makes_an_item_invalid(feed):
    time_ms = 4 * 10**12
    valid = [{"caption": caption} for caption in CAPTIONS] + [dict.fromkeys(ORDINARY_NAMES, time_ms)]
    valid += [{"expires_at": None}, {"expires_at": ""}, {"tags": ["ttl", 60, ["ttl", 60]]}]
    valid += [{"expire_time_ms": time_ms, "ttl": 60}, {"dns": [{"ttl": 60}]}, {"URL": {"expires": time_ms}}]
    invalid = [{name: time_ms} for name in EXPIRE_TIME_NAMES]
    invalid += [{"expire_time_ms": None, "expires_at": time_ms}, {"licenses": [1, [{"ttl": 0}]]}]
    invalid += [{"expiry": {"$date": time_ms}}, {"url": {"ttl": 60}}]
    topic = Topic()
    topic.produce_messages(
        [(None, create_upsert("item", index)[1] | extra) for index, extra in enumerate(valid + invalid)]
    )
    feed.consume_until(topic, len(valid + invalid), "--ignore-field", "dns", "--ignore-field", "url.Expires")
    assert feed.list_items() == list(range(len(valid)))
    assert len(feed.read_invalid_messages()) == len(invalid)


def test_each_unread_field_is_reported_once(feed, capfd):
    topic = Topic()
    fields = {"delete_at": 4 * 10**12, "caption": "a", "labels": ["de"]}
    topic.produce_messages([(None, create_upsert("item", item_id)[1] | fields) for item_id in range(3)])
    feed.consume_until(topic, 3, "--ignore-field", "caption")
    warnings = [line for line in capfd.readouterr().err.splitlines() if "is not read" in line]
    assert warnings == ["WARNING:root:the field 'delete_at' of item messages is not read"]


def test_idle_consumer_reads_no_message_again(feed, monkeypatch):
    topic = Topic()
    topic.produce_items([1, 2, 3])
    feed.consume_until(topic, 3)
    feed.wait_for_checkpoint(topic)
    listing_counter, read_offsets = itertools.count(), []

    class RecordingConsumer(confluent_kafka.Consumer):
        def list_topics(self, topic, timeout):
            if read_offsets and next(listing_counter) == 3:
                raise SystemExit
            return super().list_topics(topic, timeout=timeout)

        def poll(self, timeout):
            if (message := super().poll(timeout)) is not None and not message.error():
                read_offsets.append(message.offset())
            return message

    monkeypatch.setattr(confluent_kafka, "Consumer", RecordingConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic, "--refresh-interval", "1")])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert read_offsets.count(0) == 1


def test_broker_that_gave_no_topic_id_is_asked_last(monkeypatch):
    topic, create_connection = Topic(), socket.create_connection

    def connect(address, timeout):
        if address[0] == "silent":
            raise TimeoutError
        return create_connection(address, timeout)

    monkeypatch.setattr(socket, "create_connection", connect)
    runpy.run_path(str(COMMAND[1]))["fetch_topic_id"](brokers := ["silent:9092", topic.address], "events", 10)
    assert brokers == [topic.address, "silent:9092"]


def test_consumer_starts_if_the_first_reply_takes_over_10_seconds(feed):
    """10 s is the default of librdkafka's api.version.request.timeout.ms."""
    topic = Topic()
    topic.produce_items([1])
    with start_tcp_proxy(topic.address, setup_delay_s=11) as proxy:
        topic.address = f"127.0.0.1:{proxy.server_address[1]}"
        with feed.run_consumer(topic):
            wait_until(lambda: feed.client.get_offset("events/0") == 1, "it is applied", timeout_s=120)
        proxy.shutdown()


@pytest.mark.parametrize("error_name", ["_TIMED_OUT", "_TRANSPORT"])
def test_start_waits_for_the_brokers_but_not_for_a_missing_topic(feed, monkeypatch, capsys, error_name):
    codes = confluent_kafka.KafkaError
    errors = [codes(getattr(codes, error_name))] * 2
    missing_topic = types.SimpleNamespace(error=codes(codes.UNKNOWN_TOPIC_OR_PART))

    class UnavailableConsumer(confluent_kafka.Consumer):
        def list_topics(self, topic, timeout):
            if errors:
                raise confluent_kafka.KafkaException(errors.pop())
            return types.SimpleNamespace(brokers={}, topics={topic: missing_topic})

    topic = Topic()
    monkeypatch.setattr(confluent_kafka, "Consumer", UnavailableConsumer)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(topic)])
    with pytest.raises(SystemExit, match="1"):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert "error: cannot list the partitions of events: Broker: Unknown topic" in capsys.readouterr().err


@pytest.mark.parametrize("failing_call", ["get_watermark_offsets", "poll"])
@pytest.mark.parametrize("error_name", ["NOT_LEADER_FOR_PARTITION", "_UNKNOWN_PARTITION"])
def test_change_of_a_leader_is_retried(feed, monkeypatch, failing_call, error_name):
    topic = Topic()
    topic.produce_items([1])
    errors = {failing_call: confluent_kafka.KafkaError(getattr(confluent_kafka.KafkaError, error_name))}

    class FailingConsumer(confluent_kafka.Consumer):
        def get_watermark_offsets(self, partition, **options):
            if error := errors.pop("get_watermark_offsets", None):
                raise confluent_kafka.KafkaException(error)
            return super().get_watermark_offsets(partition, **options)

        def poll(self, timeout):
            if error := errors.pop("poll", None):
                return types.SimpleNamespace(error=lambda: error, partition=lambda: 0, topic=lambda: "events")
            if feed.client.get_offset("events/0") == 1:
                raise SystemExit(0)
            return super().poll(timeout)

    assert feed.consume_in_process(topic, FailingConsumer, monkeypatch) == 0
    assert (errors, feed.list_items()) == ({}, [1])


def test_topic_id_timeout_doubles_only_after_a_timeout(monkeypatch):
    verify_topic_id = runpy.run_path(str(COMMAND[1]))["verify_topic_id"]
    errors, timeouts = [ConnectionRefusedError] + [TimeoutError] * 4, []
    connection, broker_connection = socket.socketpair()
    reply = b"\2\0\0\7events" + (42).to_bytes(16)

    def create_connection(_address, timeout):
        timeouts.append(timeout)
        if errors:
            raise errors.pop(0)
        return connection

    with connection, broker_connection, monkeypatch.context() as patch:
        broker_connection.sendall(len(reply).to_bytes(4) + reply)
        patch.setattr(socket, "create_connection", create_connection)
        patch.setattr(time, "sleep", lambda _: None)
        client = types.SimpleNamespace(get_offset=lambda _: 42)
        assert verify_topic_id(client, ["slow:9092"], "events", "events") == 42
    assert timeouts == [10, 10, 20, 40, 60, 60]


@pytest.mark.skipif(not HAS_TOPIC_IDS, reason="the mock broker has no topic IDs")
def test_consumer_continues_without_its_bootstrap_broker(feed):
    topic = Topic()
    proxy = start_tcp_proxy(topic.address)
    topic.address = f"127.0.0.1:{proxy.server_address[1]}"
    topic.produce_items([1])
    with feed.run_consumer(topic, "--refresh-interval", "1"):
        wait_until(lambda: feed.client.get_offset("events/0") == 1, "the first item is applied")
        proxy.shutdown()
        proxy.server_close()
        time.sleep(2)
        topic.produce_items([2])
        wait_until(lambda: feed.client.get_offset("events/0") == 2, "the second item is applied")


def test_retention_stops_the_consumer_only_if_it_deletes_unapplied_messages(feed):
    topic = Topic()
    topic.produce_items([1])
    feed.consume_until(topic, 1)
    with feed.run_consumer(topic):
        for offset in range(2, 10):
            topic.produce_messages([LARGE_MESSAGE])
            wait_until(lambda offset=offset: feed.client.get_offset("events/0") == offset, "it is applied")
    topic.produce_items([2])
    feed.consume_until(topic, 10)
    topic.exceed_retention()
    assert "cannot read partition 0 of events" in feed.consume_until_error(topic)
    assert feed.list_items() == [1, 2]


def test_offset_without_fingerprint_stays_valid(feed):
    """An earlier version of the example stored only the offset."""
    feed.client.write_atomically(source=("events/0", 0, 10))
    short_topic, topic = Topic(), Topic()
    short_topic.produce_items(range(5))
    assert "the partition ends at offset 5" in feed.consume_until_error(short_topic)
    topic.produce_items(range(15))
    feed.consume_until(topic, 15)
    assert feed.list_items() == list(range(10, 15))


def test_running_consumer_finds_new_partition_and_recreated_topic(feed, monkeypatch, capsys):
    """The mock broker cannot change a topic, so a proxy of the consumer hides and replaces partitions."""
    old_topic, new_topic = Topic(), Topic()
    old_topic.produce_items([1])
    old_topic.produce_items([2], partition=1)
    new_topic.produce_items([3, 4, 5])
    create_consumer = confluent_kafka.Consumer
    deadline = time.monotonic() + 120

    class ConsumerProxy:
        def __init__(self, settings):
            self.consumer = create_consumer(settings)
            self.new_consumer = create_consumer(settings | {"bootstrap.servers": new_topic.address})

        def __getattr__(self, name):
            assert time.monotonic() < deadline
            return getattr(self.consumer, name)

        def list_topics(self, topic, timeout):
            if feed.client.get_offset("events/1") == 1:
                self.consumer = self.new_consumer
            metadata = self.consumer.list_topics(topic, timeout=timeout)
            if feed.client.get_offset("events/0") == 0:
                del metadata.topics[topic].partitions[1]
            return metadata

    monkeypatch.setattr(confluent_kafka, "Consumer", ConsumerProxy)
    monkeypatch.setattr(sys, "argv", ["", *feed.build_arguments(old_topic, "--refresh-interval", "3")])
    with pytest.raises(SystemExit):
        runpy.run_path(str(COMMAND[1]), run_name="__main__")
    assert "the topic has been recreated" in capsys.readouterr().err
    assert feed.list_items() == [1, 2]


@pytest.mark.parametrize("has_snapshot_between_requests", [False, True])
def test_feed_has_no_repeats(start_cluster, tmp_path, has_snapshot_between_requests):
    (endpoint,) = start_cluster(node_count=1, dimension=1, k=15).endpoints
    shown_ids = []
    with snapknn.Client(endpoint) as client:
        client.upsert_users([7], [[0]])
        client.upsert_items(range(55), [[item_id] for item_id in range(55)])
        for takes_snapshot in (True, has_snapshot_between_requests):
            if takes_snapshot:
                client.take_snapshot()
            shown_ids += subprocess.check_output(
                [*COMMAND, endpoint, "feed", "7", "3"], env=ENVIRONMENT, cwd=tmp_path
            ).split()
    assert list(map(int, shown_ids)) == list(range(55))


def test_tombstone_with_a_padded_key_erases_its_invalid_messages(feed):
    topic = Topic()
    topic.produce_messages([(b"user:007", b"a"), (b"user:7", b"b"), (b"user:007", None)])
    feed.consume_until(topic, 3)
    assert feed.read_invalid_messages() == []


def test_delayed_consumer_stores_no_erased_message(feed):
    def create_message(offset, value):
        return types.SimpleNamespace(
            offset=lambda: offset, timestamp=lambda: (1, 1000), key=lambda: b"user:7", value=lambda: value
        )

    example = runpy.run_path(str(COMMAND[1]))
    create_writer = example["PartitionWriter"]
    arguments = (
        feed.client,
        "events/0",
        feed.directory / "invalid-messages.sqlite",
        example["MessageRules"](dimension=1, metric="l2", window_ms=0),
    )
    messages = [create_message(0, b"private"), create_message(1, None)]
    create_writer(*arguments).extract_events(messages)
    create_writer(*arguments).extract_events(messages[:1])
    assert feed.read_invalid_messages() == []


def test_labels_and_filters(feed):
    def create_message(entity_type, entity_id, **fields):
        key, value = create_upsert(entity_type, entity_id)
        return key, value | fields

    topic, german = Topic(), {"any_of": [["de"]]}
    large_filter = {"none_of": sorted(str(index).ljust(128, "x") for index in range(1024))}
    messages = [
        create_message("item", 1, labels=["de"]),
        create_message("item", 2, labels=["de"]),
        create_message("item", 2),
        create_message("item", 3, labels="de"),
        *(create_message("user", user_id, filter=german) for user_id in (1, 2)),
        create_message("user", 1),
        ("user:2", None),
        create_message("user", 2),
        create_message("user", 3, filter={"all_of": []}),
        *(create_message("user", user_id, filter=large_filter) for user_id in range(10, 30)),
    ]
    topic.produce_messages(messages)
    feed.consume_until(topic, len(messages))
    assert feed.list_items() == [1, 2]
    assert [feed.client.get_item(item_id).labels for item_id in (1, 2)] == [("de",), ()]
    assert [feed.client.get_user_filter(user_id) for user_id in (1, 2, 3)] == [german, {}, None]
    assert all(feed.client.get_user_filter(user_id) == large_filter for user_id in range(10, 30))
    assert [offset for offset, _, _ in feed.read_invalid_messages()] == [3, 9]

    topic.produce_messages([create_message("item", 3, labels="de")])
    feed.consume_until(topic, len(messages) + 1, "--ignore-field", "labels")
    assert feed.list_items() == [1, 2, 3]


def test_null_clears_a_filter(feed):
    topic, german = Topic(), {"any_of": [["de"]]}
    messages = [create_upsert("user", user_id) for user_id in (1, 2, 3)]
    topic.produce_messages([(key, value | {"filter": german}) for key, value in messages[:2]])
    feed.consume_until(topic, 2)
    topic.produce_messages([(None, messages[2][1] | {"filter": german}), messages[0]])
    topic.produce_messages([(key, value | {"filter": None}) for key, value in messages[1:]])
    feed.consume_until(topic, 6)
    feed.client.take_snapshot()
    assert [feed.client.get_user_filter(user_id) for user_id in (1, 2, 3)] == [german, {}, {}]
