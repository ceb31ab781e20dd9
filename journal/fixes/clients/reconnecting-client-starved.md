# A client that reconnects after BUSY was starved

**Found by** a model tester of the front end. The [refusal of the largest holder](../requests/waiting-uploads.md) had made it worse.

**Symptom.** On a node of 100 MB, ten connections repeated a lookup of 10,000 users. The Python client's `get_neighbor_batch` of 4,000 users got `BUSY` until its `retry_timeout` ended.

**Cause.** A full queue refused its largest request, whose retry then inherits its age, but only on the same connection. The client reconnected after every `BUSY`.

**Fix.** After that refusal, the Python client keeps its connection, up to three times in a row. With 10, 12 and 16 other connections, 10 of 10 batches succeeded.

The node also refuses the youngest of similar requests again, instead of the largest (`AFullQueueRefusesTheYoungestOfSimilarRequests`).

**Failed attempt.** Returning the connection to the pool changed nothing, because the retry asked for a new one.

**Test.** `test_retry_keeps_its_position_in_the_admission_queue`.

**Cost.** Behind a load balancer, the client leaves a node with full buffers after four attempts instead of one.

**Open.** HTTP clients, the command-line tools and other clients that reconnect can still starve (`tests/known_issues/test_reconnecting_client.py`, which uses RESP). Beside 16 clients that keep the queue full, a new connection is always the youngest: 8 of 10 runs. The node would have to recognize a client across connections.
