# The Kafka consumer's hashes blocked a switch

**Found by** an independent model tester of the clients. Between two consumers that had started at different offsets, a switch or its rollback always timed out.

**Cause.** The consumer stores hashes and times as sources, and the switch waited for the target's to be at least as large.

**Fix.** The switch compares no source named `kafka-KIND/HASH`. Running clusters already have those names, so the consumer could not have fixed this alone.

**Test.** `test_the_fingerprints_of_the_kafka_consumer_are_no_offsets`.
