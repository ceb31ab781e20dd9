"""Ingests a Kafka topic exactly once, and serves a feed without repeats. Needs confluent-kafka.

Each message has one of these forms. The key keeps the events of one user or item in order.

    Key      Value
    user:7   {"type": "user", "id": 7, "vector": [0.5, 1]}, optionally with "filter"
    user:7   null (a tombstone), which deletes the user
    item:42  {"type": "item", "id": 42, "vector": [1, 0.25]}, optionally with "expire_time_ms" and "labels"
    item:42  {"type": "takedown", "id": 42}, or a tombstone

With --model NAME, the vector is that of the field "vectors": {"NAME": [0.5, 1]}, and "vector" is not read.
Under a --window, an item without expire_time_ms expires one window after its message's timestamp.

Any other message is committed to --invalid-message-database, and then skipped. The cluster stores each
partition's offset together with the rows, so a consumer may be killed at any time, and two may run at once.
If the topic has been recreated, the consumer exits with an error.
"""

import argparse
import contextlib
import functools
import hashlib
import itertools
import json
import logging
import re
import socket
import sqlite3
import string
import struct
import time
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Message, TopicPartition
from numpy.typing import NDArray

import snapknn
from snapknn.labels import convert_filter, convert_item_labels
from snapknn.times import is_calendar_number

BATCH_SIZE = 1000
BATCH_TIMEOUT = 0.1
MAX_REQUEST_LABEL_BYTES = 2 << 20
FIRST_PROGRESS_TIMEOUT = 60
FIRST_TOPIC_ID_TIMEOUT = 10
BROKER_TIMEOUT = 60  # The limit for any reply, and the default of librdkafka's socket.timeout.ms.
PAGE_SIZE = 10
MAX_SOURCE_OFFSET = 2**53 - 1
CHECKPOINT_HASH_COUNT = 2**15  # A checkpoint has a message's offset in its other 38 bits.
EXPIRE_TIMES_MS = range(10**12, 253_402_300_800_000)  # From September 2001 to the year 9999.
# The expire time names of docs/internals/import-files.md, in lower case and without separators.
EXPIRE_NAME_PATTERN = re.compile(
    "exp(date|time|ts|ms){0,2}|(.*(ttl|expiry|expiration|expire[sd]?(at|on|in|after|date|time|timestamp|ts))"
    "|expires?|timetolive|deadline|notafter|valid(to|till|through)|(valid|available|visible|live)until)"
    "(at|in|date|time|timestamp|ts|utc|unix|epoch|[mun]?s|secs?|millis|micros|nanos|(milli)?seconds"
    "|minutes|hours|days){0,3}"
)
SEPARATOR_TABLE = str.maketrans("", "", string.punctuation + string.whitespace)
MAX_NAME_LENGTH = 200
OFFSET_ERRORS = (KafkaError.OFFSET_OUT_OF_RANGE, KafkaError._AUTO_OFFSET_RESET)
# A broker is unreachable, or a partition is between two leaders.
RETRIABLE_ERRORS = (
    *(KafkaError._TIMED_OUT, KafkaError._TRANSPORT, KafkaError._ALL_BROKERS_DOWN, KafkaError._RESOLVE),
    *(KafkaError.REQUEST_TIMED_OUT, KafkaError.NETWORK_EXCEPTION, KafkaError.BROKER_NOT_AVAILABLE),
    *(KafkaError.LEADER_NOT_AVAILABLE, KafkaError.NOT_LEADER_FOR_PARTITION, KafkaError.REPLICA_NOT_AVAILABLE),
    *(KafkaError.FENCED_LEADER_EPOCH, KafkaError.UNKNOWN_LEADER_EPOCH, KafkaError.OFFSET_NOT_AVAILABLE),
    *(KafkaError.KAFKA_STORAGE_ERROR, KafkaError._UNKNOWN_PARTITION),
    -137,  # A broker has left the metadata. Older releases of confluent-kafka lack the name _DESTROY_BROKER.
)
ENTITY_TYPES = {"user": "user", "item": "item", "takedown": "item"}
READ_FIELDS = {  # By type, apart from the vectors.
    "user": {"type", "id", "filter"},
    "item": {"type", "id", "labels", "expire_time_ms"},
    "takedown": {"type", "id"},
}
NEW_PREFIX_TEXT = "a new --source-prefix to consume the topic from its start"
RECREATED_TEXT = f"so the topic has been recreated. Pass {NEW_PREFIX_TEXT}"

Vector = NDArray[np.float32]
Result = TypeVar("Result")


class ConsumerError(Exception):
    """The consumer cannot continue without losing messages."""


class OffsetError(ConsumerError):
    """Kafka lacks the offset at which the consumer reads `partition`."""

    def __init__(self, message: str, partition: int) -> None:
        super().__init__(message)
        self.partition = partition


class Event(NamedTuple):
    entity_type: str
    entity_id: int
    vector: Vector | None  # None removes the user or the item.
    offset: int
    expire_time_ms: int | None = None  # It is None unless the event inserts an item.
    tombstone_key: bytes | None = None  # Its ID may have leading zeros.
    label_json: bytes | None = None  # The labels of an item, or the filter of a user.
    tombstone_timestamp: int | None = None


class MessageRules(NamedTuple):
    dimension: int
    metric: str
    window_ms: int  # It is 0 if the cluster has no window.
    ignored_fields: frozenset[str] = frozenset()  # Each is a path in lower case.
    model: str | None = None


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


@functools.lru_cache(maxsize=10_000)
def is_expire_time_name(name: str) -> bool:
    return any(
        EXPIRE_NAME_PATTERN.fullmatch(part[-MAX_NAME_LENGTH:].translate(SEPARATOR_TABLE).lower())
        for part in {name, *name.split(".")}
    )


def check_no_expire_field(container: Any, prefix: str, ignored_fields: frozenset[str]) -> None:
    """Raises ValueError if a field at any depth of `container` has an expire time name, and is not null."""
    if type(container) is list:
        if not {dict, list}.isdisjoint(map(type, container)):
            for entry in container:
                check_no_expire_field(entry, prefix, ignored_fields)
    elif type(container) is dict:
        for name, value in container.items():
            is_expire_field = is_expire_time_name(name) and value not in (None, "")
            if not (is_expire_field or type(value) in (dict, list)):
                continue
            if (path := prefix + name).lower() in ignored_fields:
                continue
            if is_expire_field:
                raise ValueError(
                    f"{path!r:.200} looks like an expire time; copy it into a top-level expire_time_ms, "
                    f"or pass --ignore-field {path!r:.200}"
                )
            check_no_expire_field(value, f"{path}.", ignored_fields)


def compute_window_end(message: Message, window_ms: int) -> int:
    """The window starts at the message's timestamp, so a replay or a backlog extends no item's lifetime."""
    timestamp = int(message.timestamp()[1])
    end_time_ms = (timestamp if timestamp > 0 else time.time_ns() // 10**6) + window_ms
    if end_time_ms not in EXPIRE_TIMES_MS or is_calendar_number(end_time_ms):
        raise ValueError(
            f"the timestamp, which starts the window, is {timestamp}; expected Unix milliseconds"
        )
    return end_time_ms


def parse_expire_time(message: Message, fields: dict[str, Any], rules: MessageRules) -> int:
    if (value := fields.get("expire_time_ms")) is None:
        check_no_expire_field(fields, "", rules.ignored_fields)
        if rules.window_ms == 0 or "expire_time_ms" in fields:
            return snapknn.NEVER
        return compute_window_end(message, rules.window_ms)
    if (text := str(value)) in ("-1", str(2**63 - 1)):
        return snapknn.NEVER
    if not (text.isascii() and text.isdigit() and int(text) in EXPIRE_TIMES_MS):
        raise ValueError(f"expire_time_ms is {value!r:.40}; expected integer Unix milliseconds, or -1")
    if is_calendar_number(int(text)):
        raise ValueError(f"expire_time_ms is {text}, probably YYYYMMDDHHMMSS; expected Unix milliseconds")
    return int(text)


def parse_label_field(fields: dict[str, Any], rules: MessageRules) -> bytes | None:
    name, convert = (
        ("filter", convert_filter) if fields["type"] == "user" else ("labels", convert_item_labels)
    )
    if fields["type"] == "takedown" or name not in fields or name in rules.ignored_fields:
        return None
    if fields[name] is None:  # An item's message replaces its labels anyway.
        return b"{}" if name == "filter" else None
    return convert(fields[name], name)


def take_vector_field(fields: dict[str, Any], model: str | None) -> Any:
    """Removes the vectors from `fields`, and returns that of `model`. "vector" may be of any model."""
    values, values_by_model = fields.pop("vector", None), fields.pop("vectors", None)
    if model is None or fields["type"] == "takedown":
        return values
    if not isinstance(values_by_model, dict) or model not in values_by_model:
        raise ValueError(f"vectors is {values_by_model!r:.40}; expected an object with the key {model!r}")
    return values_by_model[model]


@functools.lru_cache(maxsize=10_000)
def report_unread_field(message_type: str, name: str) -> None:
    """The cache limits this to one warning per field."""
    logging.warning("the field %.200r of %s messages is not read", name, message_type)


def parse_event(message: Message, rules: MessageRules) -> Event:
    """Raises ValueError, or RecursionError for deeply nested JSON, if `message` is invalid."""
    if message.value() is None:
        entity_type, _, id_text = (message.key() or b"").decode().partition(":")
        if entity_type not in ENTITY_TYPES.values():
            raise ValueError(f"the tombstone's key is {message.key()!r:.40}; expected user:ID or item:ID")
        return Event(
            entity_type,
            parse_id(id_text),
            None,
            message.offset(),
            tombstone_key=message.key(),
            tombstone_timestamp=message.timestamp()[1],
        )
    fields = json.loads(message.value())
    if not isinstance(fields, dict) or str(fields.get("type")) not in ENTITY_TYPES:
        raise ValueError("the value is not a JSON object whose type is user, item or takedown")
    values = take_vector_field(fields, rules.model)
    vector = None if fields["type"] == "takedown" else parse_vector(values, rules.dimension, rules.metric)
    time_ms = parse_expire_time(message, fields, rules) if fields["type"] == "item" else None
    for name in fields.keys() - READ_FIELDS[fields["type"]]:
        if name.lower() not in rules.ignored_fields:
            report_unread_field(fields["type"], name[:MAX_NAME_LENGTH])
    return Event(
        ENTITY_TYPES[fields["type"]],
        parse_id(fields.get("id")),
        vector,
        message.offset(),
        time_ms,
        label_json=parse_label_field(fields, rules),
    )


def get_timestamp(message: Message) -> int:
    """Returns the message's Unix milliseconds, limited to the largest value that a source can store."""
    return min(int(message.timestamp()[1]), MAX_SOURCE_OFFSET)


def compute_fingerprint(message: Message) -> int:
    """Returns a hash from 1 to MAX_SOURCE_OFFSET."""
    fields = (message.offset(), message.timestamp()[1], message.key(), message.value())
    return int.from_bytes(hashlib.sha256(repr(fields).encode()).digest()) % MAX_SOURCE_OFFSET + 1


def compute_checkpoint(message: Message) -> int:
    hash_value = compute_fingerprint(message) % CHECKPOINT_HASH_COUNT
    return int(message.offset() + 1) * CHECKPOINT_HASH_COUNT + hash_value


def get_auxiliary_name(kind: str, source_name: str) -> str:
    return f"kafka-{kind}/{hashlib.sha256(source_name.encode()).hexdigest()}"  # A name has at most 128 bytes.


def advance_source(client: snapknn.Client, name: str, value: int) -> None:
    while (stored_value := client.get_offset(name)) < value:
        with contextlib.suppress(snapknn.ConflictError):
            client.write_atomically(source=(name, stored_value, value))
            return


def initialize_source(client: snapknn.Client, name: str, value: int) -> int:
    """Stores `value` unless the source has one, and returns the source's value."""
    if value > 0 and client.get_offset(name) == 0:
        with contextlib.suppress(snapknn.ConflictError):
            client.write_atomically(source=(name, 0, value))
    return client.get_offset(name)


@contextlib.contextmanager
def open_invalid_messages(path: Path) -> Iterator[sqlite3.Connection]:
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as database, database:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute("PRAGMA secure_delete = ON")
        database.execute(
            "CREATE TABLE IF NOT EXISTS invalid_messages (source, offset, fingerprint, timestamp, key, value,"
            " error, PRIMARY KEY (source, offset, fingerprint))"
        )
        database.execute(
            "CREATE INDEX IF NOT EXISTS invalid_message_keys ON invalid_messages (key, source, offset)"
        )
        # A delayed consumer must not store these messages again.
        database.execute("CREATE TABLE IF NOT EXISTS erased_messages (fingerprint INTEGER PRIMARY KEY)")
        yield database


def store_invalid_messages(path: Path, source_name: str, failures: list[tuple[Message, str]]) -> None:
    """Returns once the messages and their errors are synced to the SQLite database at `path`."""
    with open_invalid_messages(path) as database:
        for message, error in failures:
            fingerprint = compute_fingerprint(message)
            identity = (source_name, message.offset(), fingerprint)
            database.execute(
                "INSERT OR IGNORE INTO invalid_messages SELECT ?, ?, ?, ?, ?, ?, ?"
                " WHERE ? NOT IN (SELECT fingerprint FROM erased_messages)",
                (*identity, message.timestamp()[1], message.key(), message.value(), error, fingerprint),
            )
    for message, error in failures:
        logging.warning(
            "%s: offset %d is invalid, and is in %s: %s", source_name, message.offset(), path, error
        )


def erase_invalid_messages(path: Path, source_name: str, tombstones: list[Event]) -> None:
    """Overwrites the messages that precede a tombstone with their key, under any partition and prefix.

    Offsets order the messages of the tombstone's own source, and timestamps those of any other.
    """
    query = (
        "SELECT fingerprint FROM invalid_messages WHERE key = :key"
        " AND CASE source WHEN :source THEN offset < :offset ELSE timestamp <= :timestamp END"
    )
    parameters = [
        {"key": key, "source": source_name, "offset": event.offset, "timestamp": event.tombstone_timestamp}
        for event in tombstones
        for key in {b"user:%d" % event.entity_id, event.tombstone_key}
    ]
    with open_invalid_messages(path) as database:
        database.executemany(f"INSERT OR IGNORE INTO erased_messages {query}", parameters)
        database.executemany(
            f"DELETE FROM invalid_messages WHERE key = :key AND fingerprint IN ({query})", parameters
        )
        database.commit()
        # secure_delete misses the copies of a row that splits and merges of pages have left behind.
        # user_version is the count that the last VACUUM has covered, so an interrupted one is repeated.
        (erased_count,) = database.execute("SELECT count(*) FROM erased_messages").fetchone()
        if database.execute("PRAGMA user_version").fetchone() != (erased_count,):
            database.execute("VACUUM")
            database.execute(f"PRAGMA user_version = {erased_count}")


def write_events(client: snapknn.Client, events: list[Event], source: snapknn.Source) -> None:
    """Has the same effect as one request per event."""
    request_events: list[Event] = []
    deleted_user_ids: set[int] = set()
    label_bytes = 0
    for event in events:
        is_user = event.entity_type == "user"
        # A deletion ends a user's exclusions and filter, so no insert replaces it.
        follows_deletion = is_user and event.vector is not None and event.entity_id in deleted_user_ids
        if follows_deletion or label_bytes > MAX_REQUEST_LABEL_BYTES:
            send_request(client, request_events, source._replace(next_offset=event.offset))
            source = source._replace(expected_offset=event.offset)
            request_events, deleted_user_ids, label_bytes = [], set(), 0
        if is_user and event.vector is None:
            deleted_user_ids.add(event.entity_id)
        label_bytes += len(event.label_json or b"")
        request_events.append(event)
    send_request(client, request_events, source)


def send_request(client: snapknn.Client, events: list[Event], source: snapknn.Source) -> None:
    # A request names an ID only once, so the ID's last event counts.
    users = {event.entity_id: event.vector for event in events if event.entity_type == "user"}
    items = {event.entity_id: event.vector for event in events if event.entity_type == "item"}
    live_users = {user_id: vector for user_id, vector in users.items() if vector is not None}
    live_items = {item_id: vector for item_id, vector in items.items() if vector is not None}
    times = {event.entity_id: event.expire_time_ms for event in events if event.entity_type == "item"}
    labels = {event.entity_id: event.label_json for event in events if event.entity_type == "item"}
    # A user's message without a filter keeps the earlier one.
    filters = {
        event.entity_id: json.loads(event.label_json)
        for event in events
        if event.entity_type == "user" and event.label_json
    }
    client.write_atomically(
        user_ids=live_users.keys(),
        user_vectors=live_users.values(),
        deleted_user_ids=users.keys() - live_users.keys(),
        item_ids=live_items.keys(),
        item_vectors=live_items.values(),
        expire_times=[times[item_id] for item_id in live_items] if live_items else None,
        labels=[json.loads(labels[item_id] or b"[]") for item_id in live_items]
        if any(labels.values())
        else None,
        filtered_user_ids=filters.keys(),
        filters=filters.values(),
        expired_item_ids=items.keys() - live_items.keys(),
        source=source,
    )


class PartitionWriter:
    """Applies the messages of one partition.

    Three more sources identify the log to which the stored offset belongs, if the broker has no topic IDs.
    They hold the fingerprint of the log's first message, a checkpoint with the offset and a hash of the last
    applied message, and an upper bound of the applied messages' timestamps.
    """

    def __init__(
        self, client: snapknn.Client, source_name: str, database_path: Path, rules: MessageRules
    ) -> None:
        self.client = client
        self.source_name = source_name
        self.database_path = database_path
        self.rules = rules
        self.fingerprint_source_name = get_auxiliary_name("fingerprint", source_name)
        self.timestamp_source_name = get_auxiliary_name("timestamp", source_name)
        self.checkpoint_source_name = get_auxiliary_name("checkpoint", source_name)
        self.checkpoint = client.get_offset(self.checkpoint_source_name)
        self.verified_offset = 0
        self.next_offset: int | None = None  # Set once messages have arrived from the verified offset.

    def verify_log(self, consumer: Consumer, first_message: Message) -> int:
        """Returns the offset to read from, if the stored one belongs to the log of `first_message`."""
        offset = self.verified_offset = self.client.get_offset(self.source_name)
        fingerprint = compute_fingerprint(first_message)
        # An earlier version of this program, or store_start_offsets, has stored such an offset.
        if offset > 0 and self.client.get_offset(self.fingerprint_source_name) == 0:
            start_offset = self.client.get_offset(get_auxiliary_name("origin", self.source_name))
            if first_message.offset() < start_offset:
                evidence = f"the partition starts at offset {first_message.offset()}, before {start_offset}"
                raise self.create_log_error(offset, evidence)
            _, end_offset = wait_for_offsets(consumer, first_message.topic(), first_message.partition())
            if end_offset < offset:
                raise self.create_log_error(offset, f"the partition ends at offset {end_offset}")
            timestamp = max(time.time_ns() // 10**6, get_timestamp(first_message))
            advance_source(self.client, self.timestamp_source_name, timestamp)
        stored_fingerprint = initialize_source(self.client, self.fingerprint_source_name, fingerprint)
        max_timestamp = self.client.get_offset(self.timestamp_source_name)
        is_replaced = first_message.offset() == 0 and fingerprint != stored_fingerprint
        is_too_new = first_message.offset() < offset and get_timestamp(first_message) > max_timestamp
        if is_replaced or is_too_new:
            evidence = f"it has not applied the message at offset {first_message.offset()}"
            raise self.create_log_error(offset, evidence)
        checkpoint_offset = self.checkpoint // CHECKPOINT_HASH_COUNT - 1
        return checkpoint_offset if first_message.offset() <= checkpoint_offset < offset else offset

    def has_advanced(self) -> bool:
        return (self.next_offset or 0) > self.verified_offset

    def create_log_error(self, offset: int, evidence: str) -> ConsumerError:
        return ConsumerError(
            f"source {self.source_name} has offset {offset}, but {evidence}, {RECREATED_TEXT}"
        )

    def ingest_messages(self, messages: list[Message], next_offset: int) -> None:
        """Applies those of the consecutive `messages` that the cluster has not applied yet.

        `next_offset` is the consumer's position, which has also passed transaction markers.
        """
        self.next_offset = next_offset
        offset = self.client.get_offset(self.source_name)
        if messages:
            is_checkpoint = messages[0].offset() + 1 == self.checkpoint // CHECKPOINT_HASH_COUNT
            if is_checkpoint and compute_checkpoint(messages[0]) != self.checkpoint:
                evidence = f"it has applied another message at offset {messages[0].offset()}"
                raise self.create_log_error(offset, evidence)
            advance_source(self.client, self.timestamp_source_name, max(map(get_timestamp, messages)))
        while offset < next_offset:
            events = self.extract_events([message for message in messages if message.offset() >= offset])
            try:
                write_events(self.client, events, snapknn.Source(self.source_name, offset, next_offset))
                break
            except snapknn.ConflictError as conflict:  # Another consumer has applied some of the messages.
                offset = conflict.stored_offset
        if messages and (checkpoint := compute_checkpoint(messages[-1])) <= MAX_SOURCE_OFFSET:
            advance_source(self.client, self.checkpoint_source_name, checkpoint)

    def extract_events(self, messages: list[Message]) -> list[Event]:
        """Returns the events of the valid messages, once the invalid ones are stored durably."""
        events, failures = [], []
        for message in messages:
            try:
                events.append(parse_event(message, self.rules))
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
        tombstones = [event for event in events if event.entity_type == "user" and event.vector is None]
        try:
            if tombstones and self.database_path.exists():
                erase_invalid_messages(self.database_path, self.source_name, tombstones)
        except sqlite3.Error as error:
            raise ConsumerError(
                f"{self.source_name}: user {tombstones[0].entity_id} cannot be erased from "
                f"--invalid-message-database {self.database_path}: {error}"
            ) from error
        return events


def list_partitions(consumer: Consumer, topic: str, brokers: list[str]) -> list[int]:
    """Also appends the addresses that `brokers` lacks."""
    cluster = consumer.list_topics(topic, timeout=BROKER_TIMEOUT)
    for broker in cluster.brokers.values():
        address = f"[{broker.host}]:{broker.port}" if ":" in broker.host else f"{broker.host}:{broker.port}"
        if address not in brokers:
            brokers.append(address)
    metadata = cluster.topics[topic]
    if metadata.error:
        raise KafkaException(metadata.error)
    return list(metadata.partitions)


def call_with_retries(function: Callable[[], Result], action: str) -> Result:
    """Repeats `function` while it raises a retriable error. `action` completes the phrase "cannot ..."."""
    while True:
        try:
            return function()
        except KafkaException as exception:
            (error,) = exception.args
            if error.code() not in RETRIABLE_ERRORS:
                raise ConsumerError(f"cannot {action}: {error.str()}") from None
            logging.warning("cannot %s, and will retry: %s", action, error.str())
            time.sleep(1)


def wait_for_partitions(consumer: Consumer, topic: str, brokers: list[str]) -> list[int]:
    """Retries list_partitions until a broker answers. A new connection needs several replies."""
    return call_with_retries(
        lambda: list_partitions(consumer, topic, brokers), f"list the partitions of {topic}"
    )


def wait_for_offsets(consumer: Consumer, topic: str, partition: int) -> tuple[int, int]:
    """Returns the offset at which the partition starts, and that of its next message."""

    def fetch_offsets() -> tuple[int, int]:
        try:
            offsets = consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=BROKER_TIMEOUT)
        except KafkaException:
            # This also refreshes the leader that the next attempt asks.
            if partition not in list_partitions(consumer, topic, []):
                raise ConsumerError(f"{topic} has lost partition {partition}, {RECREATED_TEXT}") from None
            raise
        if offsets is None:
            raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
        return offsets[0], offsets[1]

    return call_with_retries(fetch_offsets, f"get the offsets of partition {partition} of {topic}")


def verify_stored_offset(
    client: snapknn.Client, consumer: Consumer, topic: str, partition: int, source_name: str, failure: str
) -> None:
    """Raises ConsumerError, which begins with `failure`, unless Kafka has the partition's stored offset."""
    earlier_offset = client.get_offset(source_name)
    start_offset, end_offset = wait_for_offsets(consumer, topic, partition)
    offset = client.get_offset(source_name)  # Another consumer may have advanced it meanwhile.
    if earlier_offset > end_offset:
        raise ConsumerError(f"{failure}. The stored offset {offset} is beyond its end, {RECREATED_TEXT}")
    if offset < start_offset:
        raise ConsumerError(f"{failure}. Kafka lacks the stored offset {offset}: pass {NEW_PREFIX_TEXT}")


def skip_empty_partition(
    client: snapknn.Client, consumer: Consumer, topic: str, partition: int, source_name: str, end_offset: int
) -> None:
    """Handles a partition without any message before `end_offset`, which no PartitionWriter would verify."""
    if client.get_offset(source_name) != end_offset:
        failure = (
            f"cannot read partition {partition} of {topic}: it has no message before offset {end_offset}"
        )
        verify_stored_offset(client, consumer, topic, partition, source_name, failure)
        # Only transaction markers and aborted messages lie between, whose retention loses nothing.
        advance_source(client, source_name, end_offset)


def fetch_topic_id(brokers: list[str], topic: str, timeout: float) -> tuple[int, bool]:
    """Returns the topic's UUID, and whether a broker exceeded `timeout`.

    The UUID is 0 if no broker reports one, as before Kafka 2.8.
    confluent-kafka has no call for it before release 2.3, so this sends a Metadata request of version 10.
    A broker that times out moves to the end of `brokers`, so that it does not delay every refresh.
    """
    size = len(topic.encode()) + 1
    name = bytes([size] if size < 128 else [size % 128 + 128, size // 128]) + topic.encode()
    # The header, a list of one topic without an ID, and three flags. Each part ends with no tagged fields.
    request = struct.pack(">hhihB", 3, 10, 0, -1, 0) + b"\2" + bytes(16) + name + b"\0" + bytes(4)
    has_timed_out = False
    for broker in list(brokers):
        address = urllib.parse.urlsplit("//" + broker.strip().rpartition("/")[2])
        try:
            with (
                socket.create_connection((address.hostname, address.port or 9092), timeout) as connection,
                connection.makefile("rb") as stream,
            ):
                connection.sendall(struct.pack(">i", len(request)) + request)
                reply = stream.read(int.from_bytes(stream.read(4)))
        except OSError as error:
            has_timed_out |= isinstance(error, TimeoutError)
            if not isinstance(error, ConnectionError):  # An older broker closes the connection.
                brokers.append(brokers.pop(brokers.index(broker)))
            continue
        # The ID follows the list's length, the error code 0 and the name.
        if topic_id := int.from_bytes(reply.partition(b"\2\0\0" + name)[2][:16]):
            return topic_id, has_timed_out
    return 0, has_timed_out


def verify_topic_id(client: snapknn.Client, brokers: list[str], topic: str, source_prefix: str) -> int:
    """Returns the ID as a source's value, or 0. Once an ID is stored, waits until a broker reports one."""
    timeout = FIRST_TOPIC_ID_TIMEOUT
    while True:
        topic_id, has_timed_out = fetch_topic_id(brokers, topic, timeout)
        topic_id %= MAX_SOURCE_OFFSET
        if client.get_offset(get_auxiliary_name("topic", source_prefix)) in (0, topic_id):
            return topic_id
        if topic_id != 0:
            raise ConsumerError(
                f"the offsets of {source_prefix} belong to another topic ID, {RECREATED_TEXT}"
            )
        logging.warning("no broker reports the ID of topic %s; retrying", topic)
        if has_timed_out:
            timeout = min(2 * timeout, BROKER_TIMEOUT)
        time.sleep(1)


def store_start_offsets(
    client: snapknn.Client, consumer: Consumer, brokers: list[str], topic: str, source_prefix: str
) -> None:
    """Starts a new prefix at the oldest messages. Afterwards, even a stored offset 0 must be in the log.

    What identifies the log is stored before the offsets: the topic's ID, and the offset at which each
    partition starts, which never decreases. PartitionWriter verifies older offsets before they get an ID.
    """
    marker_name = get_auxiliary_name("start", source_prefix)
    if client.get_offset(marker_name) == 0:
        partitions = wait_for_partitions(consumer, topic, [])
        if not any(client.get_offset(f"{source_prefix}/{partition}") for partition in partitions):
            topic_id = verify_topic_id(client, brokers, topic, source_prefix)
            initialize_source(client, get_auxiliary_name("topic", source_prefix), topic_id)
        for partition in partitions:
            start_offset, _ = wait_for_offsets(consumer, topic, partition)
            initialize_source(
                client, get_auxiliary_name("origin", f"{source_prefix}/{partition}"), start_offset
            )
            initialize_source(client, f"{source_prefix}/{partition}", start_offset)
        initialize_source(client, marker_name, 1)


def poll_batches(consumer: Consumer) -> tuple[dict[int, list[Message]], dict[int, int]]:
    """Returns the next messages by partition, and the end offsets that the consumer has reached."""
    batches: dict[int, list[Message]] = {}
    end_offsets: dict[int, int] = {}
    deadline = time.monotonic() + BATCH_TIMEOUT
    for _ in range(BATCH_SIZE):
        # After a seek, consume() of librdkafka 1.x would discard messages of the other partitions.
        if (message := consumer.poll(max(deadline - time.monotonic(), 0))) is None:
            break
        if error := message.error():
            if error.code() == KafkaError._PARTITION_EOF:
                end_offsets[message.partition()] = message.offset()
                continue
            text = f"cannot read partition {message.partition()} of {message.topic()}: {error.str()}"
            if error.code() in RETRIABLE_ERRORS:  # librdkafka repeats the request at the same offset.
                logging.warning("%s; retrying", text)
                continue
            raise (
                OffsetError(text, message.partition())
                if error.code() in OFFSET_ERRORS
                else ConsumerError(text)
            )
        batches.setdefault(message.partition(), []).append(message)
    return batches, end_offsets


def consume_topic(client: snapknn.Client, arguments: argparse.Namespace) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": arguments.brokers,
            "group.id": "snapknn",
            "api.version.request.timeout.ms": BROKER_TIMEOUT * 1000,
            "enable.auto.commit": False,
            "enable.partition.eof": True,
            "auto.offset.reset": "error",  # Messages that Kafka has already deleted must not be skipped.
        }
    )
    topic, brokers, status = arguments.topic, arguments.brokers.split(","), client.get_status()
    if (model := status.get("model") or None) != arguments.model:
        raise ConsumerError(f"--model is {arguments.model!r}, but the cluster has the model {model!r}")
    ignored_fields = frozenset(path.lower() for path in arguments.ignore_field)
    rules = MessageRules(
        status["dimension"], status["metric"], status["window_ms"], ignored_fields, arguments.model
    )
    source_prefix = arguments.source_prefix or topic
    database_path = arguments.invalid_message_database.absolute()
    partitions = wait_for_partitions(consumer, topic, brokers)
    progress_timeout = FIRST_PROGRESS_TIMEOUT

    def refresh_partitions() -> list[int]:
        try:
            return list_partitions(consumer, topic, brokers)
        except KafkaException as error:
            logging.warning("cannot list the partitions of %s, and will retry: %s", topic, error)
            return partitions

    def consume_until_verification(topic_id: int) -> bool:
        """Each partition is read from its start, verified, and then continued at its stored offset.

        A partition is pending until it passes that offset or reaches its end, which may take longer than the
        refresh interval. Returns whether one is still pending after `progress_timeout`.

        A verification fetches up to megabytes per partition. It is repeated only if the topic has no ID to
        compare, and then only once new messages have arrived.
        """
        consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in partitions])
        writers: dict[int, PartitionWriter] = {}
        refresh_time = time.monotonic() + arguments.refresh_interval
        pending_partitions, deadline = set(partitions), time.monotonic() + progress_timeout
        is_verification_due = False
        while True:
            if time.monotonic() >= refresh_time:
                if pending_partitions and time.monotonic() >= deadline:
                    return True
                if (
                    set(refresh_partitions()) != {entry.partition for entry in consumer.assignment()}
                    or verify_topic_id(client, brokers, topic, source_prefix) != topic_id
                ):
                    return False
                is_verification_due = topic_id == 0 and not pending_partitions
                refresh_time = time.monotonic() + arguments.refresh_interval
            batches, end_offsets = poll_batches(consumer)
            if is_verification_due and (batches or any(writer.has_advanced() for writer in writers.values())):
                return False
            pending_partitions -= end_offsets.keys()
            for partition in end_offsets.keys() - writers.keys() - batches.keys():
                source_name = f"{source_prefix}/{partition}"
                skip_empty_partition(client, consumer, topic, partition, source_name, end_offsets[partition])
            if end_offsets and not (pending_partitions or writers or batches):  # The whole topic is empty.
                initialize_source(client, get_auxiliary_name("topic", source_prefix), topic_id)
            for position in consumer.position([TopicPartition(topic, partition) for partition in writers]):
                writer = writers[position.partition]
                if messages := batches.pop(position.partition, []):
                    writer.ingest_messages(messages, max(position.offset, messages[-1].offset() + 1))
                # Until a message or the end follows the seek, the position is still that of the verification.
                elif position.offset > (writer.next_offset or 0) and (
                    writer.next_offset is not None or position.partition in end_offsets
                ):
                    writer.ingest_messages([], position.offset)
                if writer.has_advanced():
                    pending_partitions.discard(position.partition)
            for partition, messages in batches.items():
                pending_partitions.add(partition)
                writers[partition] = PartitionWriter(
                    client, f"{source_prefix}/{partition}", database_path, rules
                )
                consumer.seek(
                    TopicPartition(topic, partition, writers[partition].verify_log(consumer, messages[0]))
                )
                initialize_source(client, get_auxiliary_name("topic", source_prefix), topic_id)
                # A slow verification must not use up the time for ingestion.
                refresh_time = time.monotonic() + arguments.refresh_interval

    store_start_offsets(client, consumer, brokers, topic, source_prefix)
    while True:
        try:
            has_timed_out = consume_until_verification(verify_topic_id(client, brokers, topic, source_prefix))
            progress_timeout = 2 * progress_timeout if has_timed_out else FIRST_PROGRESS_TIMEOUT
        except OffsetError as error:  # It is harmless if retention has deleted only applied messages.
            source_name = f"{source_prefix}/{error.partition}"
            verify_stored_offset(client, consumer, topic, error.partition, source_name, str(error))
        partitions = refresh_partitions()


def select_page(client: snapknn.Client, user_id: int, shown_ids: set[int]) -> list[int]:
    item_ids = client.get_neighbors(user_id).item_ids.tolist()
    page = [item_id for item_id in item_ids if item_id not in shown_ids][:PAGE_SIZE]
    if len(page) < PAGE_SIZE:
        page = client.search_items(
            user_id=user_id, count=PAGE_SIZE, excluded_item_ids=shown_ids
        ).item_ids.tolist()
    return page


def generate_pages(client: snapknn.Client, user_id: int, database_path: Path) -> Iterator[list[int]]:
    """Yields the pages of one session. An item that a page shows is excluded from the user's later lists.

    An exclusion takes effect only in the next snapshot, so the SQLite database holds it until then.
    """
    shown_ids: set[int] = set()
    with contextlib.closing(sqlite3.connect(database_path, timeout=600)) as database:
        database.execute(
            "CREATE TABLE IF NOT EXISTS shown_items (cluster_id, user_id, item_id, position,"
            " PRIMARY KEY (cluster_id, user_id, item_id))"
        )
        while True:
            with database:
                database.execute("BEGIN IMMEDIATE")  # Concurrent sessions take turns.
                # The client's later lookups read this snapshot or a newer one.
                position, key = (
                    client.get_snapshot_record().cutoff_position,
                    (client.cluster_id, str(user_id)),
                )
                database.execute(
                    "DELETE FROM shown_items WHERE cluster_id = ? AND position <= ?", (key[0], position)
                )
                rows = database.execute(
                    "SELECT item_id FROM shown_items WHERE (cluster_id, user_id) = (?, ?)", key
                )
                shown_ids.update(int(item_id) for (item_id,) in rows)
                if not (page := select_page(client, user_id, shown_ids)):
                    return
                position = client.exclude_items(user_id, page)
                database.executemany(
                    "INSERT INTO shown_items VALUES (?, ?, ?, ?)",
                    [(*key, str(item_id), position) for item_id in page],
                )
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
        "--model", help="the cluster's model, whose entry of the field vectors is read"
    )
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
        "--ignore-field",
        action="append",
        default=[],
        metavar="PATH",
        help="neither read nor report this field, even labels, filter or an expire time (repeatable)",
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
    feed_command.add_argument(
        "--shown-item-database",
        type=Path,
        default="shown-items.sqlite",
        help="an SQLite file that all requests of a user share (default: %(default)s)",
    )
    parser.set_defaults(model=None)
    arguments = parser.parse_args()
    if arguments.command == "consume" and not arguments.refresh_interval >= 1:
        parser.error(f"--refresh-interval is {arguments.refresh_interval}; expected at least 1 second")
    with snapknn.Client(
        arguments.endpoint, tls_ca_file=arguments.tls_ca_file, model=arguments.model
    ) as client:
        if arguments.command == "consume":
            try:
                consume_topic(client, arguments)
            except ConsumerError as error:
                parser.exit(1, f"error: {error}\n")
        else:
            pages = generate_pages(client, arguments.user_id, arguments.shown_item_database)
            for page in itertools.islice(pages, arguments.page_count):
                print(*page)


if __name__ == "__main__":
    main()
