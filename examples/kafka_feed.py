"""Ingests a Kafka topic exactly once, and serves a feed without repeats. Needs confluent-kafka.

Each message has one of these forms. The key keeps the events of one user or item in order.

    Key      Value
    user:7   {"type": "user", "id": 7, "vector": [0.5, 1]}
    user:7   null (a tombstone), which deletes the user
    item:42  {"type": "item", "id": 42, "vector": [1, 0.25]}
    item:42  {"type": "takedown", "id": 42}, or a tombstone

Any other message is committed to --invalid-message-database, and then skipped. The cluster stores each
partition's offset together with the rows, so a consumer may be killed at any time, and two may run at once.
If the topic has been recreated, the consumer exits with an error.
"""

import argparse
import contextlib
import hashlib
import itertools
import json
import logging
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Message, TopicPartition
from numpy.typing import NDArray

import snapknn

BATCH_SIZE = 1000
BATCH_TIMEOUT = 0.1
PAGE_SIZE = 10
MAX_SOURCE_OFFSET = 2**53 - 1
ENTITY_TYPES = {"user": "user", "item": "item", "takedown": "item"}

Vector = NDArray[np.float32]


class ConsumerError(Exception):
    """The consumer cannot continue without losing messages."""


class Event(NamedTuple):
    entity_type: str
    entity_id: int
    vector: Vector | None  # None removes the user or the item.
    offset: int


def parse_id(value: object) -> int:
    text = str(value)
    if not (text.isascii() and text.isdigit() and int(text) < 2**64):
        raise ValueError(f"the ID is {value!r:.40}; expected an integer from 0 to 2**64 - 1")
    return int(text)


def parse_vector(values: Any, dimension: int, metric: str) -> Vector:
    array = np.asarray(values)
    if array.shape != (dimension,) or array.dtype.kind not in "fiu":
        raise ValueError(f"vector is {values!r:.40}; expected a list of {dimension} numbers")
    with np.errstate(over="ignore"):
        vector = array.astype(np.float32)
    if not np.isfinite(vector).all():
        raise ValueError("vector has a component that is not finite as float32")
    if metric == "cosine" and not vector.any():
        raise ValueError("vector is zero, which cosine cannot score")
    return vector


def parse_event(message: Message, dimension: int, metric: str) -> Event:
    """Raises ValueError, or RecursionError for deeply nested JSON, if `message` is invalid."""
    if message.value() is None:
        entity_type, _, id_text = (message.key() or b"").decode().partition(":")
        if entity_type not in ENTITY_TYPES.values():
            raise ValueError(f"the tombstone's key is {message.key()!r:.40}; expected user:ID or item:ID")
        return Event(entity_type, parse_id(id_text), None, message.offset())
    fields = json.loads(message.value())
    if not isinstance(fields, dict) or str(fields.get("type")) not in ENTITY_TYPES:
        raise ValueError("the value is not a JSON object whose type is user, item or takedown")
    vector = None if fields["type"] == "takedown" else parse_vector(fields.get("vector"), dimension, metric)
    return Event(ENTITY_TYPES[fields["type"]], parse_id(fields.get("id")), vector, message.offset())


def get_timestamp(message: Message) -> int:
    """Returns the message's Unix milliseconds, limited to the largest value that a source can store."""
    return min(int(message.timestamp()[1]), MAX_SOURCE_OFFSET)


def compute_fingerprint(message: Message) -> int:
    """Returns a hash from 1 to MAX_SOURCE_OFFSET."""
    fields = (message.offset(), message.timestamp()[1], message.key(), message.value())
    return int.from_bytes(hashlib.sha256(repr(fields).encode()).digest()) % MAX_SOURCE_OFFSET + 1


def store_invalid_messages(path: Path, source_name: str, failures: list[tuple[Message, str]]) -> None:
    """Returns once the messages and their errors are synced to the SQLite database at `path`."""
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as database, database:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute(
            "CREATE TABLE IF NOT EXISTS invalid_messages (source, offset, fingerprint, timestamp, key, value,"
            " error, PRIMARY KEY (source, offset, fingerprint))"
        )
        for message, error in failures:
            identity = (source_name, message.offset(), compute_fingerprint(message))
            database.execute(
                "INSERT OR IGNORE INTO invalid_messages VALUES (?, ?, ?, ?, ?, ?, ?)",
                (*identity, message.timestamp()[1], message.key(), message.value(), error),
            )
    for message, error in failures:
        logging.warning(
            "%s: offset %d is invalid, and is in %s: %s", source_name, message.offset(), path, error
        )


def write_events(client: snapknn.Client, events: list[Event], source: snapknn.Source) -> None:
    """Sends a user's deletion even if a later event inserts that user, because it ends the exclusions."""
    request_events: list[Event] = []
    deleted_user_ids = set()
    for event in events:
        if event.entity_type == "user" and event.vector is None:
            deleted_user_ids.add(event.entity_id)
        elif event.entity_type == "user" and event.entity_id in deleted_user_ids:
            send_request(client, request_events, source._replace(next_offset=event.offset))
            source = source._replace(expected_offset=event.offset)
            request_events, deleted_user_ids = [], set()
        request_events.append(event)
    send_request(client, request_events, source)


def send_request(client: snapknn.Client, events: list[Event], source: snapknn.Source) -> None:
    # A request names an ID only once, so the ID's last event counts.
    users = {event.entity_id: event.vector for event in events if event.entity_type == "user"}
    items = {event.entity_id: event.vector for event in events if event.entity_type == "item"}
    live_users = {user_id: vector for user_id, vector in users.items() if vector is not None}
    live_items = {item_id: vector for item_id, vector in items.items() if vector is not None}
    client.write_atomically(
        user_ids=live_users.keys(),
        user_vectors=live_users.values(),
        deleted_user_ids=users.keys() - live_users.keys(),
        item_ids=live_items.keys(),
        item_vectors=live_items.values(),
        expired_item_ids=items.keys() - live_items.keys(),
        source=source,
    )


class PartitionWriter:
    """Applies the messages of one partition.

    Two more sources identify the log to which the stored offset belongs. One holds the fingerprint of the
    log's first message. The other holds an upper bound of the applied messages' timestamps, which remains
    usable after retention or compaction has deleted that message.
    """

    def __init__(self, client: snapknn.Client, source_name: str, database_path: Path, status: Any) -> None:
        self.client = client
        self.source_name = source_name
        self.database_path = database_path
        self.dimension, self.metric = status["dimension"], status["metric"]
        name_hash = hashlib.sha256(source_name.encode()).hexdigest()  # A name has at most 128 bytes.
        self.fingerprint_source_name = f"kafka-fingerprint/{name_hash}"
        self.timestamp_source_name = f"kafka-timestamp/{name_hash}"

    def verify_log(self, consumer: Consumer, first_message: Message) -> int:
        """Returns the stored offset, if it belongs to the log that now starts with `first_message`."""
        offset = self.client.get_offset(self.source_name)
        fingerprint = compute_fingerprint(first_message)
        if self.client.get_offset(self.fingerprint_source_name) == 0:
            if offset > 0:  # A consumer that recorded no timestamps has stored the offset.
                partition = TopicPartition(first_message.topic(), first_message.partition())
                _, end_offset = consumer.get_watermark_offsets(partition)
                if end_offset < offset:
                    raise self.create_log_error(offset, f"the partition ends at offset {end_offset}")
                self.advance_timestamp(max(time.time_ns() // 10**6, get_timestamp(first_message)))
            with contextlib.suppress(snapknn.ConflictError):
                self.client.write_atomically(source=(self.fingerprint_source_name, 0, fingerprint))
        stored_fingerprint = self.client.get_offset(self.fingerprint_source_name)
        max_timestamp = self.client.get_offset(self.timestamp_source_name)
        is_replaced = first_message.offset() == 0 and fingerprint != stored_fingerprint
        is_too_new = first_message.offset() < offset and get_timestamp(first_message) > max_timestamp
        if is_replaced or is_too_new:
            evidence = f"it has not applied the message at offset {first_message.offset()}"
            raise self.create_log_error(offset, evidence)
        return offset

    def create_log_error(self, offset: int, evidence: str) -> ConsumerError:
        return ConsumerError(
            f"source {self.source_name} has offset {offset}, but {evidence}, so the topic has been "
            "recreated. Pass a new --source-prefix to consume the topic from its start"
        )

    def advance_timestamp(self, timestamp: int) -> None:
        name = self.timestamp_source_name
        while (stored_timestamp := self.client.get_offset(name)) < timestamp:
            with contextlib.suppress(snapknn.ConflictError):
                self.client.write_atomically(source=(name, stored_timestamp, timestamp))
                return

    def ingest_messages(self, messages: list[Message]) -> None:
        """Applies those of the consecutive `messages` that the cluster has not applied yet."""
        self.advance_timestamp(max(map(get_timestamp, messages)))
        offset = self.client.get_offset(self.source_name)
        while messages := [message for message in messages if message.offset() >= offset]:
            source = snapknn.Source(self.source_name, offset, messages[-1].offset() + 1)
            try:
                write_events(self.client, self.extract_events(messages), source)
                return
            except snapknn.ConflictError as conflict:  # Another consumer has applied some of the messages.
                offset = conflict.stored_offset

    def extract_events(self, messages: list[Message]) -> list[Event]:
        """Returns the events of the valid messages, once the invalid ones are stored durably."""
        events, failures = [], []
        for message in messages:
            try:
                events.append(parse_event(message, self.dimension, self.metric))
            except (ValueError, RecursionError) as error:
                failures.append((message, str(error)))
        try:
            if failures:
                store_invalid_messages(self.database_path, self.source_name, failures)
        except sqlite3.Error as error:
            raise ConsumerError(
                f"{self.source_name}: offset {failures[0][0].offset()} is invalid, and cannot be stored in "
                f"--invalid-message-database {self.database_path}: {error}"
            ) from error
        return events


def list_partitions(consumer: Consumer, topic: str) -> list[int]:
    metadata = consumer.list_topics(topic, timeout=60).topics[topic]
    if metadata.error:
        raise KafkaException(metadata.error)
    return list(metadata.partitions)


def poll_batches(consumer: Consumer) -> dict[int, list[Message]]:
    """Returns the next messages by partition."""
    batches: dict[int, list[Message]] = {}
    deadline = time.monotonic() + BATCH_TIMEOUT
    for _ in range(BATCH_SIZE):
        # After a seek, consume() of librdkafka 1.x would discard messages of the other partitions.
        if (message := consumer.poll(max(deadline - time.monotonic(), 0))) is None:
            break
        if message.error():
            raise ConsumerError(
                f"cannot read partition {message.partition()} of {message.topic()}: {message.error().str()}. "
                "If Kafka no longer has the stored offset, pass a new --source-prefix to consume the topic "
                "from its start"
            )
        batches.setdefault(message.partition(), []).append(message)
    return batches


def consume_topic(client: snapknn.Client, arguments: argparse.Namespace) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": arguments.brokers,
            "group.id": "snapknn",
            "enable.auto.commit": False,
            "auto.offset.reset": "error",  # Messages that Kafka has already deleted must not be skipped.
        }
    )
    topic, status = arguments.topic, client.get_status()
    source_prefix = arguments.source_prefix or topic
    database_path = arguments.invalid_message_database.absolute()
    partitions = list_partitions(consumer, topic)
    while True:
        # Each partition is read from its start, verified, and then continued at its stored offset.
        consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in partitions])
        writers: dict[int, PartitionWriter] = {}
        refresh_time = time.monotonic() + arguments.refresh_interval
        while time.monotonic() < refresh_time:
            for partition, messages in poll_batches(consumer).items():
                if partition not in writers:
                    source_name = f"{source_prefix}/{partition}"
                    writers[partition] = PartitionWriter(client, source_name, database_path, status)
                    offset = writers[partition].verify_log(consumer, messages[0])
                    # A slow verification must not use up the time for ingestion.
                    refresh_time = time.monotonic() + arguments.refresh_interval
                    if offset > 0:
                        consumer.seek(TopicPartition(topic, partition, offset))
                        continue
                writers[partition].ingest_messages(messages)
        try:
            partitions = list_partitions(consumer, topic)
        except KafkaException as error:
            logging.warning("cannot list the partitions of %s, and will retry: %s", topic, error)


def generate_pages(client: snapknn.Client, user_id: int) -> Iterator[list[int]]:
    """Yields the pages of one session. An item that a page shows is excluded from the user's later lists."""
    shown_ids: set[int] = set()  # An exclusion takes effect only in the next snapshot.
    while True:
        item_ids = client.get_neighbors(user_id).item_ids.tolist()
        page = [item_id for item_id in item_ids if item_id not in shown_ids][:PAGE_SIZE]
        if len(page) < PAGE_SIZE:
            page = client.search_items(
                user_id=user_id, count=PAGE_SIZE, excluded_item_ids=shown_ids
            ).item_ids.tolist()
        if not page:
            return
        client.exclude_items(user_id, page)
        shown_ids.update(page)
        yield page


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("endpoint", metavar="HOST:PORT")
    parser.add_argument(
        "--tls-ca-file",
        help="the authority of a secured cluster (default: $SNAPKNN_TLS_CA_FILE)",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    consume_command = commands.add_parser("consume", help="ingest a topic until the process is stopped")
    consume_command.add_argument("brokers")
    consume_command.add_argument("topic")
    consume_command.add_argument(
        "--source-prefix", help="the offsets are stored as SOURCE_PREFIX/PARTITION (default: the topic)"
    )
    consume_command.add_argument(
        "--invalid-message-database",
        type=Path,
        default="invalid-messages.sqlite",
        help="an SQLite file on a persistent disk (default: %(default)s)",
    )
    consume_command.add_argument(
        "--refresh-interval",
        type=float,
        default=10,
        help="seconds between checks for new partitions and for a recreated topic (default: %(default)s)",
    )
    feed_command = commands.add_parser("feed", help="print pages of a user's feed")
    feed_command.add_argument("user_id", type=int)
    feed_command.add_argument("page_count", type=int)
    arguments = parser.parse_args()
    if arguments.command == "consume" and not arguments.refresh_interval >= 1:
        parser.error(f"--refresh-interval is {arguments.refresh_interval}; expected at least 1 second")
    with snapknn.Client(arguments.endpoint, tls_ca_file=arguments.tls_ca_file) as client:
        if arguments.command == "consume":
            try:
                consume_topic(client, arguments)
            except ConsumerError as error:
                parser.exit(1, f"error: {error}\n")
        else:
            for page in itertools.islice(generate_pages(client, arguments.user_id), arguments.page_count):
                print(*page)


if __name__ == "__main__":
    main()
