# Erase deleted users by rewriting segments

## Problem

A deleted user's vector stayed in deltas and checkpoints until a later checkpoint replaced them. A shard gets one every 1,024 rounds at
best, which is 2 to 8 hours, and a large shard far less often. Without a schedule it may never get one.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Force checkpoints before the timeout | A checkpoint replaces nothing until it precedes the older readable snapshot, which takes two more snapshots. An idle cluster with interval 0 takes none |
| Take those two snapshots | They would publish writes that the user has not asked to publish |
| Build a checkpoint of the older readable snapshot from the segments | It misses a user who was written and deleted after that snapshot. Covering that needs merged deltas between the readable rounds |
| Remove all edits of the user from the segments | An edit refers to list indices of the edit before it, so all of a shard's segments would have to change in one transaction |
| Encrypt each vector with its own key, and delete the key | The keys then have the same problem |
| Overwrite the vector with zeros in a copy of the segment | Chosen |

Zeros keep every offset and every later edit valid, so each segment is replaced by itself, and a pass that is interrupted can simply
run again. A pass touches no shard in memory and no round. It keeps no list of deleted IDs: it reads a shard's deltas newest first, and so
meets each deletion before the vectors that it ends. That makes one rule for trimming: a shard's segments are deleted oldest first.

## Costs

A pass runs twice per timeout, and only if a user was deleted. It reads one copy of all user edits. Where every shard has a deletion, it
rewrites about as many bytes as a checkpoint of all users. That was not measured at scale.

The first version erased only the vector. But a list holds 82 exact scores against items with known vectors, which determine a
vector of 64 dimensions. So the keys are now overwritten too. That breaks the list's order, but applying an edit needs only its length.
The user's ID, ball and exclusions remain until the next checkpoint of the shard.

## What the tests found

- The simulation reported vectors that outlived the timeout as soon as it exported offsets. That was correct behavior: the export pins
  its snapshot for 10 minutes.
- An orphan, such as the log segment of a write that timed out, can also hold a vector. Orphans are deleted after two segment epochs, so
  an epoch now lasts at most an eighth of the timeout.
