# A hung etcd and an extra voter stopped a healthy majority

## How it showed

A model tester of recent fixes found it. One of five members was down, and the etcd of another hung just after its promotion while its supervisor answered. The three healthy members stayed
stalled, and no write was acknowledged in 90 s. It was a regression of [the fix for slow rejoins](slow-rejoin-stops-healthy-members.md).

## Cause

With the retired voter there were six voters, so a quorum needed four. That fix counted the hung member as the fourth. And while a member was unreachable, no stall timed out, on the
assumption that stopping would not help.

## Fix

That assumption holds only without extra voters, because a recovery removes them. With one, a stall now times out whenever a majority is reachable. This also covers a member that hangs
after it has confirmed its promotion, and an extra voter of the absent member.

## Tests

`test_majority_recovers_from_a_hung_etcd_and_an_extra_voter` times out without the fix. `StallWithAnExtraVoterTimesOutWhileAMemberIsAbsent` covers the rule.

## Cost

With an extra voter and an absent member, a stall of 25 election timeouts leads to a recovery, which needs the witnesses, even if the stall would have ended by itself.
