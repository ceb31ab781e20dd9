# The start of a recreated topic was skipped

An independent tester of the connectors started a prefix on a topic that retention had emptied, and recreated the topic while the consumer was down. It skipped 20 of 30 messages, among them a takedown.

The start offsets were stored at once, but the topic's ID and the fingerprint only with the first message. Until then, any log that was long enough passed.

A new prefix now stores the ID before any offset. For brokers without IDs it also stores where each partition starts, and a first message below that shows another log.
A prefix of an earlier release gets its ID with the first message, or once all partitions have proved empty.

The test is `test_topic_that_was_recreated_before_its_first_applied_message_is_refused`. The cost is one more source per partition that starts above offset 0.
