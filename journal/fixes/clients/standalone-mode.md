# A cluster that redirects reported the mode `standalone`

**Found by** an independent model tester of the clients. StackExchange.Redis reads the mode every 60 s, and then stopped following `MOVED`.

**Cause.** `INFO` and `HELLO` always said `standalone`, so that clients behind a load balancer would see no change.

**Fix.** They say `cluster`, unless the shard hash is `splitmix64`.

**Test.** `test_only_a_cluster_that_never_redirects_is_standalone` checks the replies. StackExchange.Redis itself was not run against the fix.
