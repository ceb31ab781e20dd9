# The Kafka example could not start if the brokers took over 10 s per reply

**Found by** a model tester of the connectors, in 3 of 3 runs with a mock broker at 10.5 s per reply. At 9 s it started. Nothing was lost.

**Cause.** librdkafka's `api.version.request.timeout.ms` is 10 s, so the first request for metadata failed. Only a running consumer retried that request.

**Fix.** That timeout is 60 s, like all others, and the start retries while no broker answers. A missing topic still ends it, now with a message instead of a traceback.
At 10.5 s per reply, the first message is applied after 147 s with librdkafka 2.0 and 178 s with 2.14 (one run each).

**Unchanged.** From release 1.9, librdkafka also limits a connection's setup to 30 s. Raising that would delay the failover from a lost broker, so the consumer keeps retrying with a warning instead.

**Tests.** `test_consumer_starts_if_the_first_reply_takes_over_10_seconds` and `test_start_waits_for_the_brokers_but_not_for_a_missing_topic` failed before.
