# A forked child kept an abandoned request alive

**Found by** a model tester of the clients, as a lead. After a fork, a write that the parent's Python client had given up still reached its node whole. Behind a long partition, that can be after its token has expired.

**Cause.** The client discards unsent bytes by closing with `SO_LINGER` 0, which acts only on a socket's last descriptor. A child that never used the client kept its copy, so redis-py's `shutdown` merely queued a FIN behind the request.

**Fix.** `sockets.py` registers every socket, and a fork handler closes them in the child. A fork waits while a socket is created, wrapped for TLS or closed.
Registering the result of redis-py's `_connect` was rejected, because it misses a fork during the TCP handshake. So the client now connects by itself.

**Tests.** The two forking cases of `test_abandoned_request_is_not_delivered_later`, and `test_child_closes_only_its_copies_of_tls_sockets`, failed before.

**Cost.** A child closes one descriptor per connection. A fork by C code that runs no Python handlers and no `exec` still keeps them.
