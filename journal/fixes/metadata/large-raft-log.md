# A Raft log above 2 GiB was replaced with an empty one

## How it showed

A model tester of the metadata members restarted a member whose log had 2.3 GB, with ten times the default `--snapshot-entry-count`. It recovered from index 0.

## Cause

protobuf returns an empty string for a message above 2 GiB, which parses as an empty log. The result was not compared with the reported position.

## Fix

The log is serialized and parsed one entry at a time, in the same wire format, so members of 0.3.0 still read it. The plan has the source's position, and a
shorter log fails the session. The source reads its own log from the disk.

## Tests

`RaftLogTransferTest.KeepsALogAbove2GiB`, which fails with the serialization in one piece.

## Cost and limits

A recovery still holds the whole log in memory, more than once.
