# A repeated recovery left one voter

## How it showed

A model tester of the core saw a plain `cluster up` on a busy machine end with one live member. It then stalled the first member for 4 s during a restart of all members. That member
acknowledged 100 writes alone, and the loss of its disk lost them.

## Cause

A plan uses each member's session ID as its etcd ID. The planner created its replica without yielding, so the others could not poll the plan. They stored a higher term, and kept their IDs.
The second plan started from the planner's log, removed the first plan's IDs and added two of them again. etcd ignores the addition of a removed ID.

## Fix

| Change | Why |
|---|---|
| A member takes a new ID with each recovery term | A term has one plan, so no ID is in two |
| After a recovery, a member stops etcd if it has fewer voters than members | Members of earlier releases still keep their IDs |
| The planner waits up to two election timeouts for the others to see its plan | With a lasting slow disk, every plan would otherwise be missed |
| etcd [answers nothing](diverged-member.md) before a majority has confirmed its replica | That alone would have turned this loss into an outage |

Deriving the etcd ID from the session and the generation, or leaving a repeated ID in the membership, would not work beside members of earlier releases: they would write other entries at the same log positions.

## Tests

`test_member_offers_each_id_to_one_plan_only` and `test_all_members_vote_after_the_planner_of_a_recovery_has_stalled`. Both fail on 0.4.0.

## Cost

A recovery takes one or two more polls. That was not timed.
