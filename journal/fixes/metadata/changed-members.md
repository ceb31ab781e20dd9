# Nodes did not know of added metadata members

## How it showed

A model tester grew the metadata from one member to three, as documented. The status omitted a dead new member, and the loss of the first one stopped writes.

## Cause

Nodes call only the addresses in `--metadata`, and the procedure did not update them.

## Fix

The procedure has that step, and the status reports a problem if etcd has more voters than the node lists. Nodes do not adopt etcd's advertised addresses,
which they may be unable to reach.

## Tests

`test_status_reports_members_that_the_node_does_not_know`.

## Cost and limits

A node that reaches all members through one address reports this problem too.
