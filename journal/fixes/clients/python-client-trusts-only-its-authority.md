# The Python client trusts only its authority

**Found by** a model tester of the clients, with a loopback server whose certificate came from an authority in the system's store. A client with another
`tls_ca_file` completed the handshake and sent `AUTH` with its password. `snapknn status --tls-ca-file` refused the same server.

**Cause.** The client passed the file to redis-py as `ssl_ca_certs`. Releases 4.3.4 and 7.4.0 both call `ssl.create_default_context()`, which loads the
system's store, and only then add the file.

**Fix.** A subclass of `redis.Connection` wraps its socket with `ssl.create_default_context(cafile=...)`, which loads nothing else. One context per pool
would be cheaper, but a running client would then miss a replaced file, so each connection still reads it. The constructor refuses a file without a certificate.

Two more paths exposed a password. The tools took `--tls-ca-file ""`, as an unset shell variable gives it, for no TLS; they now refuse it. The Python client read
`$SNAPKNN_PASSWORD` but not `$SNAPKNN_TLS_CA_FILE`, and the Kafka example had no TLS option; a second tester recorded the password on the wire. Both now read that
variable. The C++ contexts never load the system's store.

**Tests.** tests/tools/test_certificate_trust.py makes a real cluster's authority the system's store, and gives each client another one. All but its test of the
host name failed before the fix.

**Cost.** The subclass overrides `_connect`, a private method of redis-py. The tests run on the oldest supported release and the current one.
