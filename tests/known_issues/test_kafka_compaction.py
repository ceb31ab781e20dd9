"""The Kafka example on a topic whose compaction has removed a tombstone that it has not applied."""

import confluent_kafka

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.tools.test_kafka_example import Feed, Topic, create_upsert


@expect_failure("the gap of a compaction equals that of a transaction", is_deterministic=True)
def test_recreated_user_loses_its_filter(start_cluster, tmp_path, monkeypatch):
    """The mock broker does not compact, so the consumer's `poll` leaves the tombstone out."""
    feed, topic = Feed(*start_cluster(node_count=1, dimension=1).endpoints, tmp_path), Topic()
    key, value = create_upsert("user", 7)
    topic.produce_messages([(key, value | {"filter": {"any_of": [["de"]]}})])
    feed.consume_until(topic, 1)
    topic.produce_messages([(key, None), (key, value)])

    class CompactedConsumer(confluent_kafka.Consumer):
        def poll(self, timeout):
            if feed.client.get_offset("events/0") == 3:
                raise SystemExit(0)
            message = super().poll(timeout)
            is_tombstone = message is not None and not message.error() and message.value() is None
            return super().poll(60) if is_tombstone else message

    has_failed = feed.consume_in_process(topic, CompactedConsumer, monkeypatch) == 1
    feed.client.take_snapshot()
    user_filter = feed.client.get_user_filter(7)
    check_promise(has_failed or user_filter == {}, f"the new user has the filter {user_filter}")
