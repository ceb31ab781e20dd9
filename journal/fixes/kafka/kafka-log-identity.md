# The identity of a Kafka log, and its gaps

**Found by** a reading of docs/manual/kafka.md, which admitted two kinds of recreated topic whose messages were skipped, and by a model tester of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| A replayed topic with the same first message, or without offset 0 and with old timestamps, was continued at the old offset | Only the oldest message was compared | The topic's ID is stored and compared, and so is a hash of the last applied message |
| Retention deleted a partition's first messages unnoticed | A stored offset 0 meant "the oldest message" | A new prefix stores the start offsets once. After that, 0 is an offset like any other |
| A false exit after retention deleted a transaction marker | The stored offset pointed at the marker | The consumer's position is stored, also without a message |
| A false exit if retention ran during a refresh | Any out-of-range error counted as a lost offset | The watermarks decide |

`AdminClient.describe_topics` was tried for the ID. Debian's confluent-kafka 1.7 lacks it, and on librdkafka's mock broker it waits for a controller until its timeout. The example sends the Metadata
request itself instead. It was tested against the mock broker of librdkafka 2.14, and not against Apache Kafka. A first version stored the ID before the other checks, so one start on a wrong topic
made the right one look recreated. It also asked a silent broker first at every refresh, which stopped the ingestion for 10 s each time.

The hash is stored after the offset, because a request has only one source. Stored before, it could name a message that a resumed consumer reaches only after it has applied others.

**Tests.** In tests/tools/test_kafka_example.py, one per row, which failed before. `make test-clients` runs that of the topic ID.

**Cost.** One more write per batch, one more source per partition, and two per prefix. Without topic IDs, a replay that differs only in the middle still passes.
