# Retries of the Python client leaked connections

**Found by** a model tester of the clients. Waiting for snapshots with `get_changes` through one endpoint left about 80 connections per call, until the process had no descriptors.

**Cause.** A retry at the same endpoint opens a new connection. The pool closes the old one after every other transient error, but keeps it after "not published".

**Fix.** That retry uses the kept connection. The first attempt made each new connection replace an idle one. It [closed healthy connections](timeout-keeps-other-connections.md) after a timeout, which an existing test caught.

**Test.** `test_retries_for_an_unpublished_snapshot_share_one_connection` failed before.

**Cost.** None: that reply comes from the coordinator, so another node would repeat it.
