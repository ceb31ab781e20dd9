# The clusters decide a switch

## The problem

In [the first design](model-switch.md), the clusters stored only a read setting and a lock, and the tool kept the switch safe. Model testers broke it with a repeated command, with `SET READS` during the pause, with a kill, and with the manual's own recipe.
Each left two clusters serving, or none.

## Who decides

The source decides in one transaction, and the target follows. The hard case is a tool that dies between the source's commit and the target's activation.

| Option | Result |
|---|---|
| Timeouts alone: the source resumes, or the target starts, after some seconds | Not built. Neither knows whether the other got the last step, so some kill leaves both on or both off |
| A detached watchdog process of the tool | Not built. It dies with the tool's container or machine |
| The target's coordinator asks the source with the admin password | Not built. That password would be in the other cluster's metadata |
| It asks without a password, and any node answers from the setting that it already has | Chosen. A caller needs the cluster's random ID, and causes no call to a coordinator. The change count tells a stale node from an aborted switch |

The source stays `OFF` between its commit and the target's activation. With `MOVED` at the commit, the two clusters of a rollback would redirect to each other.

A former source must know whether a cluster that offers it readers has its own. Comparing with its last target would forbid returning from C to A after switches from A to B and from B to C. So the IDs of the releases travel with the readers.

## The pause

These are 20 switches between two idle clusters of 3 nodes, in three alternating runs on 5 cores of a busy machine. The tool measures the pause, in ms.

| Release | Median | Maximum |
|---|---|---|
| 0.7.1 | 89, 70, 115 | 132, 102, 173 |
| This design | 90, 137, 100 | 145, 210, 169 |

The pause has four commits instead of three. The runs vary more than that should cost.

## Tests

`tests/scenarios/switch_test.cc` runs three simulated clusters of whole nodes. The real tool blocks on sockets, so a coroutine sends its steps, without its checks or its cleanup. `tests/tools/test_switch.py` kills the real tool at every step.

The simulation found one mistake: the source counted its own `RESUME` as a renewal, which made the recovery from a kill take over 8 s.
Killing a coordinator at every step of the real tool found another. A former source updated its destinations between the tool's status and its `PREPARE`, which then failed its comparison. The tool now repeats that step.

## Writes of redirected clients

| Option | Result |
|---|---|
| Refuse writes on connections that have sent `GET` or `CLUSTER` | Not built. A cluster client may open a connection just for the write |
| Require every write to a switch's target to name its cluster | Not built. It breaks each existing writer, and the target's consumer first |
| The source forwards the lookups | Not built. It needs the target's password, and the source could never be removed |
| A read-only port that each node advertises | Not built. It needs a flag, and a field that a coordinator of release 0.7 would drop |
| A read-only port at a fixed distance from the client port | Chosen. Redis derives its bus port likewise |

At first every node bound that port, and retried every second. That took the configured port of another cluster's node during its restart. So the read setting now names the newest switch to the cluster, and only then does a node bind, once.
A check of the port itself from the tool was not kept: it cannot tell a firewall from a failed bind, and users without cluster clients need not open that port.

`KNN.GET` must name the read-only ports too, since redis-py adopts the node of any `MOVED`. But the Python client of release 0.7 accepts only a destination that the target's status lists. It starts each connection with a plain `INFO`, so such a connection gets the main ports.
A cluster client that opens a connection with `INFO` in capitals, and sends a `KNN.*` lookup on it before any `GET` or `CLUSTER`, would get them as well.
