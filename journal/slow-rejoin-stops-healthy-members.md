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

## Still open

In those runs, writes paused for up to 6.7 s at each promotion, and a member that was too slow to serve repeated its rejoin about every 40 s.

| Attempt | Result |
|---|---|
| Promote only a learner that applies the current commit index within a call's timeout | Writes still paused for up to 4.7 s, so it was dropped |
| Remove the retired voter before the promotion | Not built: a delayed removal of a revoked learner could then leave one voter |
