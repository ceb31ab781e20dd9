# Rolling upgrades by one cluster version

## Problem

Releases 0.3.0, 0.4.0 and 0.5.0 each needed a stop of all nodes, which a feed cannot afford. Nodes compared one protocol number for equality, and a coordinator raised the stored format as soon as it had a majority.
A released binary cannot be changed, so 0.6.0 must contain everything that lets 0.7.0 roll in and back.

## Options

| Option | Why not |
|---|---|
| Negotiate a version per connection | Rows pass through relays and segments through three disks, so the two ends of a connection are not the writer and the reader. All nodes must also compute the same owners and digests |
| Raise the version once all nodes support it | The rollback would end with the last restart, before the new release has run for a minute |
| Roll from 0.5.1 | Every change of the disk budgets and of bursts would have needed a second path |
| **One version in the head, raised by a command** | Chosen |

## Design

The finalization has two steps. One transaction raises `Head.format_version`, which is the fence: an older process exits when it reads the head or sends a heartbeat. The next placement copies the version,
which activates it. So an epoch has one version, and no older process is live in it.

The check of the members runs inside the transaction, but an older process can still send its first heartbeat while that is on its way. `Membership::IsSendingHeartbeats` therefore also tests the version.
That covers a drained old process that is undrained in the same moment, too.

Between the two steps, and on a node that has not got the placement yet, a new request must not be `INVALID`, since the operator has been told that it works. So a node that refuses one first asks the coordinator.

A release that no longer supports the stored version still raises it after a stop of all nodes. It now counts only the heartbeats of such releases. Otherwise one node that skipped a release could win an election
and finalize the upgrade of all others.

## What 0.6.0 had to change for its successor

| Before | Consequence | Now |
|---|---|---|
| An unknown administrative action ran a replan and answered `OK` | A new command would have seemed to succeed | `INVALID` |
| An unknown step outside a round aborted the process | | An error |
| An unknown error code closed the connection | No code could ever be added | It stands for an unknown outcome |
| The bit for relayed batches was the count of batch kinds, in a mask of 32 bits | Any new kind would have broken clusters above 64 nodes | Bit 62 of 64. The header keeps its size |
| Protobuf keeps unknown fields | An old coordinator would carry a new field along while it changes what that describes. `Head.value_checksum` needed a sequence number for that reason | They are dropped from the head and from each value that is rewritten |
| Supervisors required equal versions | | Overlapping ranges |

Dropping a field loses nothing that keeping it would save: the new release must cope with its absence anyway, because the data of the old release lacks it.

The gates are tables in `Release`, not constants beside each method, so that a test can give a node any release. The fields are found by reflection, which runs only until the finalization.

## Version numbers

A development build had written format 6 and spoken peer protocol 7 before list edits, packed bursts and labels changed both. It would have misread that data instead of refusing it, so 0.6.0 has cluster version 7 and peer
protocol 8.

## Runs

Under the load of the fault tests, 66 nodes on three busy cores went forward, back and forward in batches of 11, and were finalized. All 19 checks passed, on 169,000 calls and 352 snapshots, in 400 s.
That run had only 300 users, and therefore no hot items, so the test now uses the usual 1,400.

## Not covered

`snapknn_next` differs from this build only in its version ranges. It tests the mechanism, but no real difference between two releases. Until there is one, only the scenario tests use the gates, on existing fields and kinds.
