# `CLUSTER NODES` lacked the answering node

**Found by** an independent model tester of the clients. Lettuce rejects a reply without the flag `myself`, so it never followed a switch, and a drained seed kept it from connecting.

**Cause.** The reply listed only the owners of slots.

**Fix.** The answering node is always listed, without slots if it has none.

**Test.** `test_moved_cluster_names_its_destinations` checks the replies. Lettuce itself was not run against the fix.
