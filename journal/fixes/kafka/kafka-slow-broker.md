# The Kafka example stalled behind a slow broker

**Found by** a model tester, as a lead. With librdkafka's mock broker at 4 s per reply, the consumer applied 4 or 5 of 12 messages and then none until the run ended at 100 s, on librdkafka 1.9.2, 2.0.2 and 2.14.1.
The lead also named 150 partitions. With three messages in each, or in only two of them, and up to 0.1 s per reply, those did not stall. Nor did 3,000 messages in each, which took 176 s before the fix and at most 166 s after it.

**Cause.** Every refresh assigns the partitions at their start again. The offset query, the fetch of the first message, the fetch of the last applied message and the fetch of a new one did not fit into the
refresh interval, so each refresh discarded the work of the previous one.

**Fix.** A partition is pending until it passes its stored offset or the library reports its end. While one is pending, a refresh checks only the partition list and the topic ID. A partition may be
unreadable, so the wait ends after a minute, and that timeout doubles while it keeps expiring. The same runs then applied all 12 messages within 105 s, and went on with later ones.

**Rejected.** A longer interval only moves the limit. Doubling it whenever nothing arrives would also slow the checks of an idle topic.

**Tests.** The three cases of `test_replies_that_take_longer_than_the_refresh_interval_are_applied` failed before. `test_unreadable_partition_stops_no_refresh` guards the wait.

**Cost.** While a partition is pending, the messages that identify the log are compared less often. With 150 mostly empty partitions, a refresh still ran about every 11 s.

**Replies of over 10 s.** Another model tester stalled the consumer at 10.5 s per reply, because the request for the topic ID had a fixed timeout of 10 s. `verify_topic_id` now doubles it after each round
in which a broker timed out. It stops at 60 s, librdkafka's own default, so that a long outage does not delay the recovery. Each verification starts at 10 s again, which costs such a broker at least one failed round per refresh.
`test_topic_id_timeout_doubles_only_after_a_timeout` failed before. The tester's case now applies its message after 101 s.
