# A Redis Cluster client's writes reached the other cluster

**Found by** an independent model tester of the clients. After a switch, 197 of 200 exclusions that a redis-py client of the old cluster had got acknowledged were missing from that cluster.

**Cause.** `MOVED` and `CLUSTER SLOTS` named the new cluster's nodes, the client adopted them, and a write names no cluster.

**Fix.** Each node of a target has a read-only port, and a switch redirects to those. [The design](../../design/switch-state.md#writes-of-redirected-clients) has the alternatives.

**Test.** `test_a_redirected_cluster_client_cannot_write_to_the_target`.

**Cost.** One more port per node, which firewalls must allow. A client that has followed a switch has its writes refused, also after the rollback. The destinations of a manual `SET READS MOVED` on a cluster that no switch has moved are not changed.
