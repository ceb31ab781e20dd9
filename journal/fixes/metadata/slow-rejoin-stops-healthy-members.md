# A slow rejoin stopped the healthy members

## How it showed

A model tester of the metadata members found it. It repeated with three members, ten writes per second, and 400 ms added to each sync of a restarted member: the other two stopped their etcd
for a recovery. Without witnesses, such a recovery needs the slow member too.

## Cause

From a learner's promotion until the removal of its retired voter, there are four voters, and a quorum needs all three that run.

| Fault | Fix |
|---|---|
| The learner's stall timeout ran from the start of its etcd, so a slow one stopped itself just after its promotion | Each sign of a promotion restarts that timeout |
| The others counted it as a running voter only after it had read its promotion, which needs a quorum. So their first stall looked like too few voters, and they stopped at once | It publishes its etcd ID, which the others look up among their own voters |
| It called only serving members, and its slowness stalled them | A verified learner also calls the stalled members of its generation |

These only change when etcd is stopped, and whom the same linearizable calls go to.

## Tests

Both tests of `tests/metadata/test_slow_rejoin.py` fail without the fix. With syncs delayed by 250 to 600 ms, no healthy member stopped in five runs of 130 s. A slow link was not tried.

## Cost

If the promoted member's etcd hangs while its supervisor answers, the others now wait 25 election timeouts before they recover.

## Pauses at each promotion

In those runs, writes paused for up to 6.7 s at each promotion, and a member that was too slow to serve repeated its rejoin about every 40 s.

| Attempt | Result |
|---|---|
| Promote only a learner that applies the current commit index within a call's timeout | Writes still paused for up to 4.7 s, so it was dropped |
| Remove the retired voter before the promotion | First rejected, because a delayed removal of a revoked learner might leave one voter. With three members it cannot, so it is now the fix for them |

The implementation notes of etcd's Raft library say that membership changes happen one at a time, and that each is committed under the old membership. So with three members:

- A member removes its own retired voters and learners only after their etcd has ended. Such a removal commits on two other voters, however late it arrives, and those remain.
- A member removes another's learner only while its own etcd is stopped, and after a linearizable read has shown that learner. If the learner runs, only one voter does, so there is no such read.
- Two voters have a quorum of two, which is a majority of the members. They tolerate no further failure, and neither did they beside the retired voter.

`strace` delayed each sync of the rejoining member, while a client wrote to another member ten times per second for 70 s. This is the slowest write of one run each:

| Delay | Before | After |
|---|---|---|
| 250 ms | 0.45 s | 0.03 s |
| 400 ms | 3.99 s | 0.07 s |
| 600 ms | 8.14 s | 0.04 s |

`test_two_of_three_members_write_while_a_promoted_member_is_slow` fails without the fix. The two earlier tests need a quorum that depends on the promoted member, so they now use five members with one down.

Three members also promote first while one of them has not served yet. The two earlier tests cover that too, through a proxy that reports a member as starting.

## A failed attempt for five members

Five members with one down, or seven with two, need the promoted member until its retired voter is gone. In that state, a learner first [measured the syncs](leader-with-a-slow-disk.md) of all members.
It stayed a learner if its own took a third of the election timeout and over twice as long as every voter's, and let others take the learner slot.

A client wrote to a node ten times per second for 60 s, with one of five members down. This is the slowest write of one run each. The runs with the change shared their cores with other tests.

| Delay of each sync | Before | After |
|---|---|---|
| 250 ms | 0.94 s | 0.57 s |
| 600 ms | 13.92 s | 0.86 s |

A model tester then restarted two of five members with syncs of 250 ms. Only serving voters counted and the delay had no bound, so each waited for the other, and they kept evicting each other's learner.

| Build | Rejoined in 90 s | Learners of each | A write after the loss of one member and two node restarts |
|---|---|---|---|
| With the change, two runs | Neither | 10 | None in 60 s |
| Release 0.5.0 | Both | 1 | 4.8 s |

That is worse than the pauses, so the change was reverted before its release. `test_two_of_five_members_with_slow_disks_rejoin` fails with it.
Promoting once every member answers, or after a bounded delay, was not tried.

## Still open

Five members with one down, or seven with two, still need the promoted member until its retired voter is gone. `test_three_of_five_members_write_while_a_promoted_member_is_slow` shows it.

| Option | Why it was not built |
|---|---|
| Remove first | Unsafe. Three running voters can commit the removals of both others, one of them delayed, and etcd's removal has no condition. Two of five disks then acknowledge a write |
| Allow one member at a time to remove first, by a lease | Its removal may arrive at any later time, so a holder that is down keeps that right, in just the case that needs it. Taking it over needs a new protocol |
