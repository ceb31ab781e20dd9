# The Kafka example exited in `get_watermark_offsets`

**Seen** once by a tester, while the brokers were down.

**Not changed.** The docs do not promise that the consumer outlasts an outage, and it also exits if it cannot list the partitions at its start.
Each of the three calls precedes the write that depends on it, so the exit equals a kill, which is safe at any time.
