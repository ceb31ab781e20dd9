# A time for "never" hid the end times of its list

**Found by** a model tester of the rule that tells scene offsets from end times. `"rights": [{"end_ts": <in 3 days>}, {"end_ts": 253402300799}]` was stored without an expire time.

**Cause.** The Kafka example took every positive integer that is no Unix time before 2099 for an offset, and then ignored that field in all entries.

**Fix.** The usual values for "never" are no offsets. Another time after 2099 cannot be told from an offset in nanoseconds.

**Test.** `test_time_for_never_hides_no_end_time`. **Cost.** None.
