# Recovering the metadata without one member

## Problem

With one of three members down, a restart of another one stopped writes, snapshots and default lookups until the first returned: no write
succeeded in 60 s. Plain etcd continues. The wait was deliberate, because the two absent disks might have been the only holders of a commit: one is
unreachable, and the other may have come back old.

## Options

| Option | Result |
|---|---|
| The member that kept running proves that it was in sync | Impossible. It cannot know what the other two committed after it lost contact |
| A member leaves its final position with the others when it stops | Covers only planned restarts |
| Recover at once, and let the coordinator detect a loss | The intact member would delete its log when it rejoins, so a detected loss is permanent |
| The nodes' revision files | They lag by up to a second, only the coordinator's is current, and their disks can be old too |
| Live node processes record every commit in memory | Chosen. One round trip per transaction, and no sync |

[Metadata members](../../docs/internals/metadata.md#recovering-with-a-majority) describes the result. These first drafts were wrong on paper:

| Draft | Flaw | Fix |
|---|---|---|
| Witness only transactions that change data | A lost lease renewal lets a candidate take over while the old leases run | Renewals are witnessed, and authority needs a witnessed lease |
| Every transaction must be witnessed | After a restart of all nodes no witness exists, so no term could start | A term's first transaction may stay unwitnessed. Nothing reveals it until a placement is committed |
| Any process at a witness's address counts | A restart erases the promise to refuse late commits | Only the placement's incarnation counts |
| Revoke the old witnesses before a new placement | A member that restarts between the revocation and the commit leaves no valid set, and a reboot of a shared machine does just that | Announce both sets, and require a quorum of each, as in Raft's joint consensus |
| The recovery term is the highest reported term plus one | The absent member may have seen later elections, and its log would win the next full recovery | Generations start 2^32 terms apart, and each member has its own |
| A log contains a commit if it has the transaction's bytes | A deposed leader may log a hedged duplicate without the entries before it | Its last term must also be the commit's |

etcd's responses have no log index, which is why a commit is identified by the checksum of its head.

The nodes know only etcd's client addresses, and firewalls allow only that direction. So a waiting supervisor answers on the client port, and the
query travels in the error response to calls that the nodes make anyway. That also puts the reason for the wait into `snapknn status`.

## Checks

The simulated store now recovers during its faults, and drops the last transactions whenever the real proof allows it. Of 600 seeds:

| Planted bug | Seeds that fail |
|---|---|
| None | 0 |
| A witness accepts records after it has reported | 32 |
| One witness records each commit | 14 |
| A new placement is not announced | 0, so a unit test covers it |

A later run of 2,000 other seeds found one real bug. A renewal that was queued ahead of a term's first transaction was witnessed, and the transaction was not. The
coordinator revealed the new revision under the renewal's lease, a recovery dropped it, and every node refused the metadata as rolled back. An unwitnessed first
transaction now ends the witnessed lease.

On real processes, 42 rounds of random kills, pauses and old disks under writes lost none of 2,636 acknowledged items: 22 rounds with three members on etcd 3.4,
and 20 with five on 3.5. Writes resumed at most 7.1 s after the last restart. The runs found that a learner which another member had removed waited 15 s to notice.

The first timing showed that a member without a leader refused to list its voters, because every call asked for a leader. The members then took 7.2 s to stop etcd.
Of the 8.5 s that the worst case now takes in all, 2.4 s are two timeouts in a row on the lost machine, and 2 s are the wait for the lost coordinator's lease.

Four alternating runs of 800 serial writes on 5 nodes, at a load average of 60 on 32 cores, cannot resolve the cost of the round trip: the median write took 15.5 to 21.9 ms
with three witnesses, and 17.8 to 24.9 ms with the coordinator alone.

## What it costs elsewhere

- Members now stop etcd as soon as the reachable voters cannot elect. With five members, one lost for good and one only briefly unreachable, the old code
  would have healed when that one returned; the new code needs the witnesses then.
- If a majority of the nodes restarts during a transaction, the coordinator gives up its term, which costs one failover.
