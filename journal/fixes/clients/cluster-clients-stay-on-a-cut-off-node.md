# Cluster clients stay on a node that is cut off

**Found by** a model tester, who cut one of four nodes off from its peers, but not from the clients. Seven seconds later the cluster had long replaced the node, yet
24% to 31% of the `GET`s of node-redis still failed, and in one of four kinds of cut also 18% of those of redis-py. No answer was wrong.

**Cause.** The node answered `TRYAGAIN`, after which node-redis never reads the slots again. The node's own `CLUSTER SLOTS` still named itself.

**Options.** The figures are the failed `GET`s during 4 s, from 7 s into each kind of cut: both ways, only from other nodes, inbound and outbound.

| Option | node-redis | redis-py | Drawback |
|---|---|---|---|
| `TRYAGAIN` | 43, 35, 39, 52 | 0, 7, 0, 0 | |
| The primary answers `MOVED` to the backup | 30, 26, 30, 30 | 0 | node-redis ignores the address, and asks the same node for the slots |
| The same, and its `CLUSTER` replies name the backups (chosen) | 0 | 0 | A client that reads from a backup that is cut off still gets `TRYAGAIN` |
| Either copy redirects to the other | Not built | | During an outage of the whole cluster, each lookup would become 16 redirects and several `CLUSTER SLOTS`, which take 1.4 ms each at 4,096 shards |

ioredis had no failure in any run. A node redirects only once its default lookups fail anyway, so an election causes no redirect. `:min` lookups need no coordinator, and are not redirected.

**Tests.** `tests/scenarios/cut_off_redirect_test.cc` and `test_a_primary_that_is_cut_off_names_its_backups`.
