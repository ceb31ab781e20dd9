# The consumer exited while a partition had no leader

Independent model testers of the connectors started it while a partition's leader was down. It ended with a traceback.

Only the listing of the partitions was retried, not `get_watermark_offsets`, and every error of `poll` was fatal. One list of retriable errors now covers all three.

The first list had only Kafka's own retriable codes, and failed on the mock brokers: librdkafka reports that leader as `_UNKNOWN_PARTITION` or `_DESTROY_BROKER`. A partition that the topic really lacks still ends the consumer.
The test is `test_change_of_a_leader_is_retried`. There is no cost.
