"""Ingests a Kafka topic exactly once, and serves a feed without repeats. Needs confluent-kafka.

Each message is one of these JSON objects, and has its ID as its key, so that the events of an ID keep their
order. The cluster stores each partition's offset together with the rows, so a consumer may be killed at any
time, and two may run at once.

    {"type": "user", "id": 7, "vector": [0.5, 1]}
    {"type": "item", "id": 42, "vector": [1, 0.25]}
    {"type": "takedown", "id": 42}
"""

import argparse
import itertools
import json
from collections.abc import Iterator

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Message, TopicPartition

import snapknn

BATCH_SIZE = 1000
PAGE_SIZE = 10


def write_messages(client: snapknn.Client, messages: list[Message], source: snapknn.Source) -> None:
    users: dict[int, list[float] | None] = {}
    items: dict[int, list[float] | None] = {}
    for event in (json.loads(message.value()) for message in messages):
        # A request names an ID only once, so the ID's last event counts.
        rows = {"user": users, "item": items, "takedown": items}[event["type"]]
        rows[event["id"]] = None if event["type"] == "takedown" else event["vector"]
    live_items = {item_id: vector for item_id, vector in items.items() if vector is not None}
    client.write_atomically(
        user_ids=users.keys(),
        user_vectors=users.values(),
        item_ids=live_items.keys(),
        item_vectors=live_items.values(),
        expired_item_ids=items.keys() - live_items.keys(),
        source=source,
    )


def ingest_messages(client: snapknn.Client, messages: list[Message], source_name: str) -> None:
    """Applies those of a partition's consecutive messages that the cluster has not applied yet."""
    offset = client.get_offset(source_name)
    while messages := [message for message in messages if message.offset() >= offset]:
        try:
            write_messages(client, messages, snapknn.Source(source_name, offset, messages[-1].offset() + 1))
            return
        except snapknn.ConflictError as conflict:  # Another consumer has applied some of the messages.
            offset = conflict.stored_offset


def consume_topic(client: snapknn.Client, brokers: str, topic: str) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": "snapknn",
            "enable.auto.commit": False,
            "auto.offset.reset": "error",  # Messages that Kafka has already deleted must not be skipped.
        }
    )
    metadata = consumer.list_topics(topic, timeout=60).topics[topic]
    if metadata.error:
        raise KafkaException(metadata.error)
    offsets = {partition: client.get_offset(f"{topic}/{partition}") for partition in metadata.partitions}
    consumer.assign(
        [TopicPartition(topic, index, offset or OFFSET_BEGINNING) for index, offset in offsets.items()]
    )
    while True:
        batches: dict[int, list[Message]] = {}
        for message in consumer.consume(BATCH_SIZE, timeout=0.1):
            if message.error():
                raise KafkaException(message.error())
            batches.setdefault(message.partition(), []).append(message)
        for partition, messages in batches.items():
            ingest_messages(client, messages, f"{topic}/{partition}")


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
    commands = parser.add_subparsers(dest="command", required=True)
    consume_command = commands.add_parser("consume", help="ingest a topic until the process is stopped")
    consume_command.add_argument("brokers")
    consume_command.add_argument("topic")
    feed_command = commands.add_parser("feed", help="print pages of a user's feed")
    feed_command.add_argument("user_id", type=int)
    feed_command.add_argument("page_count", type=int)
    arguments = parser.parse_args()
    with snapknn.Client(arguments.endpoint) as client:
        if arguments.command == "consume":
            consume_topic(client, arguments.brokers, arguments.topic)
        else:
            for page in itertools.islice(generate_pages(client, arguments.user_id), arguments.page_count):
                print(*page)


if __name__ == "__main__":
    main()
