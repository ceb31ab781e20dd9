# Closed connections kept waiting for a snapshot

**Found by** a model tester of the clients. Connections that closed during `KNN.INFO POSITION` counted toward the limit for 123 s. HTTP had the same fault.

**Cause.** A client may end its output and still read, and TCP does not distinguish that from a close. So only a reset ended the wait.

**Fix.** A wait that has lasted 2 s ends with `TRYAGAIN` once the client has ended its output. [Delayed writes](delayed-requests.md) already treat such a client as gone. Probing with a byte of urgent data would tell the two apart, but a proxy may pass that byte into the stream.

**Test.** `test_connections_that_close_during_a_wait_are_released` fails on 0.4.0 for both protocols.

**Cost.** `nc -N` no longer gets the record of a snapshot that takes over 2 s.
