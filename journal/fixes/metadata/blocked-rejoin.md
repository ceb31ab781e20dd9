# A healthy member did not rejoin

## How it showed

A model tester of the metadata members restarted a member behind a firewall that followed the documented ports, and beside a member with a full disk or a blocked port.

## Cause

The port table omitted the members as users of the client port. A failing member took etcd's only learner slot again within milliseconds.

## Fix

The table is corrected. A member takes the slot from one that has failed more often in a row. Having a failed session remove its own learner would not have
helped with a blocked port, where one session can last for minutes.

## Tests

`test_failing_learner_yields_its_slot` and `test_member_rejoins_behind_the_documented_firewall`. The first fails if the fix is reverted, as does `test_member_rejoins_beside_one_that_cannot`.

## Cost and limits

A faulty member's first session can still hold the slot for 15 s. Each failed attempt adds an ID to etcd's list of removed members, so the attempts [back off](../leads/leads-metadata-and-lists.md).
