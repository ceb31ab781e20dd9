# The Kafka example

## Problems

- An offset was stored under the topic's name alone. After the topic was recreated, the consumer skipped as many messages as the old topic had held.
- A tombstone or an invalid message raised an exception before its offset was stored, so every start failed at the same message.
- The partitions were listed once, at the start.
- The documented key was the bare ID, so compaction could delete user 7's message in favor of item 7's.

## Identifying the log

The constraints were that stored offsets keep their names and values, that a write has one `SOURCE`, and that a source holds one integer that only grows.

| Option | Outcome |
|---|---|
| Kafka's topic ID | Exact, but Debian 12's confluent-kafka 1.7 cannot read it, and the example runs on that version |
| Kafka's cluster ID | Misses a topic that is recreated in the same cluster, which is the usual case |
| A hash of the last applied message | It cannot be stored atomically with the offset, and does not grow. Packing it beside an offset leaves 16 bits for the hash and 2^37 for offsets. Compaction also deletes that message |
| The largest applied timestamp alone | It grows, needs no atomicity if it is written before the batch, and survives retention. It misses a replay that keeps its event times |
| A hash of the first message alone | It is written once. It says nothing after the new topic has lost offset 0 |
| The last two together (chosen) | Each covers the other's gap. The cost is one more small write per partition and batch |

The timestamp is kept per partition. With one per topic, a partition that was empty in the old topic would raise it before the others are checked.

The first design trusted any offset that had no fingerprint yet. With a shorter new topic it then stored the new topic's fingerprint, failed on the
offset, and would have accepted the topic once it had grown. The end offset is now checked before the fingerprint is stored.

The consumer does not continue on a recreated topic by itself, because it cannot know whether the topic is a replay, whose old inserts would undo takedowns.

One loop serves both the start and the refresh: it assigns every partition at its beginning, checks the first message that arrives, and seeks to the
stored offset. An empty or offline partition thus delays no other.

## Invalid messages

| Option | Outcome |
|---|---|
| A dead-letter topic | Needs a topic and a permission that existing deployments lack, so the first invalid message would still stop them |
| A JSON Lines file | A torn line corrupts the next record, two consumers store duplicates, and binary values need an encoding |
| SQLite (chosen) | In the standard library. Commits are atomic and synced, and the primary key removes duplicates |

Messages are validated one by one in the consumer. Bisecting a refused batch would miss an invalid event that a later one replaces, and would blame
messages for refusals with other causes, such as the limit on source names.

A tombstone with a bare ID may mean a user or an item, so it is stored as invalid. One with a typed key is a removal.
