# Bulk writes fail over a slow uplink (open)

**Found by** a model tester of the clients. Over a lossless link of 4 Mbit/s, `import` ended with an error after 156 s, and the Python client did so at 2 Mbit/s. Nothing acknowledged is lost.

**Cause.** The 30 s of an attempt include its upload. Four connections send 4 MiB each, so below about 4.5 Mbit/s they all time out, and retry at the same size.

**Options.** None was built.

| Option | Drawback |
|---|---|
| Double the timeout after each expiry | A write fails over past fewer paused nodes within `--retry-timeout` |
| Wait as long as bytes are acknowledged | A node behind a nearly dead link holds a write that another node would take. A resend could also leave the send buffer long after the client's last check of its token's age, and be applied twice |
| Split a request that has timed out | It may have been applied, and its token covers only the same rows |

Starting with small requests and sizing them by the measured rate would be safe, but changes the batching of both clients.

**Test.** `tests/known_issues/test_slow_uplink.py`.
