# The Kafka example cannot start if the brokers take over 10 s per reply (open)

**Found by** a model tester of the connectors, in 3 of 3 runs with a mock broker at 10.5 s per reply. At 9 s it starts. Nothing is lost.

**Cause.** librdkafka's `api.version.request.timeout.ms` is 10 s, so the first request for metadata fails. Raising it is untested, and no test shows the bug yet.
