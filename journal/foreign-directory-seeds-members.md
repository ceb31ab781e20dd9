# Empty members copied another cluster's directory

## How it showed

A model tester of the metadata members started two empty members and one with another cluster's directory. A new node reported that cluster's items.

## Cause

The only cluster ID among the members became everyone's.

## Fix

A replica records its member's address; for those of 0.3.0, etcd's log has it. If most directories are empty, the source must have been written under its present address.

Always requiring a majority with data would have broken the growth from one member to three. A flag is not needed: copying the directory to a majority
states the same intent.

## Tests

`test_empty_members_do_not_copy_a_directory_of_another_member` and `test_single_member_grows_to_three`.

## Cost and limits

A foreign directory is still accepted if its member had the same address.
