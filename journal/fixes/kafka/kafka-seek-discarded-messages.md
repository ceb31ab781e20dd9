# A seek made the Kafka example skip messages

**Found by** a model tester of the connectors. With confluent-kafka 1.9.2 on four live partitions, 45 of 31,580 items were missing, while the stored offsets were at the end and
nothing was logged.

**Cause.** The example seeks each partition to its stored offset at every refresh. In librdkafka 1.x, the batch call `consume()` then purges fetched messages without comparing
their partition (librdkafka pull request 4117). The example cannot tell that gap from compaction, and stored an offset above it. The project's tests ran on librdkafka 2.0.2.

**Fix.** Batches are collected with `poll()`, which has no such purge. Refusing librdkafka 1.x was rejected, because the batch call needed further fixes after 2.0.2 (pull
requests 4208 and 4235).

**Test.** `test_seek_loses_no_message_of_another_partition` imitates the purge with a proxy, since Debian has no librdkafka 1.x. It failed before the fix. The load that first showed the
loss was repeated on the real 1.9.2.

**Cost.** One library call per message instead of one per batch.
