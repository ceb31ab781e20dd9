# Another cluster's nodes counted as witnesses

## How it showed

A model tester gave the nodes of one cluster a stale address that led to a waiting member of another. That cluster recovered on their reports, without an
acknowledged write. The nodes then read its head, and all of them exited.

## Cause

Neither a witness query nor a report named a cluster. One member's foreign head was a fatal error.

## Fix

The members read the cluster ID from the head in their replicas, and put it into the query. A node of another cluster neither reports nor promises. A node
that has joined its cluster treats a foreign head as a failed attempt, and asks the next member.

The members' own cluster ID would not do, because nodes never learn it.

## Tests

`test_node_neither_witnesses_nor_follows_another_cluster` and `CommitWitnessTest.AnotherClusterGetsNeitherAReportNorAPromise`.

## Cost and limits

Members and nodes of 0.3.0 lack the check. A node whose very first read reaches the foreign member still exits, or joins that cluster if its directory is empty.
