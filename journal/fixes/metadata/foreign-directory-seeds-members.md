# Empty members copied another cluster's directory

## How it showed

A model tester of the metadata members started two empty members and one with another cluster's directory. A new node reported that cluster's items.

## Cause

The only cluster ID among the members became everyone's.

## Fix

A replica records its member's address; for those of 0.3.0, etcd's log has it. If most directories are empty, the source must have been written under its present address.

Always requiring a majority with data would have broken the growth from one member to three. A flag is not needed: copying the directory to a majority
states the same intent.

That still accepted a foreign directory whose member had the same address, as after a new installation on the same names. No file can tell that case from the growth of a cluster, or
from the loss of two disks: comparing the stored `members` fails for the first, and refusing always fails for both. The nodes can. Each sends the cluster ID of its own directory with its
calls, and a minority's data is copied only once a node of that cluster has called.

## Tests

`test_empty_members_copy_a_directory_only_for_its_own_nodes`, which fails on 0.4.0,
`test_empty_members_do_not_copy_a_directory_of_another_member` and `test_single_member_grows_to_three`.

## Cost and limits

With most directories empty, the members wait for a node of release 0.5.0 or later. If the other cluster's nodes still call that address, the members
have in effect become that cluster's, exactly as in a documented growth.
