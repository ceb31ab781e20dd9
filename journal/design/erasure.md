# Erase deleted users by compacting shards

The first design, at the end of this page, overwrote vectors with zeros. The second replaced it.

## Problem

Zeros left a deleted user's ID, ball and exclusions in the deltas. The exclusions are the user's viewing history. With a timeout of 8 s, they were still on disk after 40 s,
and a shard of a target node waits 40,000 rounds, or 3.5 days, for the checkpoint that would remove them. Freed exclusion rows also stayed in the scratch file.

The pass did not scale either. On a synthetic state of a month-old cluster, one batch held the coordinator's event loop for 3.1 s on 12 nodes and 25 s on 384. It committed one transaction per
segment, and a new coordinator started it again.

## Options

The traffic is arithmetic for a target node: 86 GB of rows as a primary, 25 GB of new deltas per day, three copies, and two passes per day in which every shard has a deletion.
Ordinary checkpoints write 74 GB per day.

| Option | Written per node and day | Result |
|---|---|---|
| Rewrite each segment without the user's edits | Up to 760 GB: the users' checkpoints and 3.5 days of deltas | It keeps up to a million segments, and needs a transaction for each. The edits must be removed newest first |
| Force ordinary checkpoints, from memory | 516 GB | They replace nothing until two more snapshots are published. A cluster with interval 0, with a long interval or with a running export would need the first option as well. Memory has no items or exclusions of the older readable snapshot |
| A checkpoint from the segments, plus a full copy of each user that changed in each later snapshot | 516 GB and more | A list edit of 29 bytes becomes 1,600, for each snapshot that an export pins |
| A checkpoint from the segments, plus the later deltas without the deleted users | 516 GB | Chosen |

516 GB per day is 6 MB/s, or 0.27 writes per day of a 1.9 TB disk. It falls in proportion to a longer timeout, and is zero without deletions.

## Design

A pass stores two rounds in the head: the oldest readable one and the newest. A shard is done once it has a checkpoint that is no older than the first and replaces all deltas up to the second.
So the progress needs no record of its own, any coordinator can continue the pass, and an ordinary checkpoint counts too.

The primary loads a private copy of the shard as an export does, and encodes it as an ordinary checkpoint does. On a cluster with a schedule that is nearly all, because the oldest readable snapshot follows the pass's
last round within a minute. Otherwise the later deltas are merged between one readable snapshot and the next. A user who is absent at the start of such an interval loses all edits up to its last deletion. No other edit refers to those.

The merged deltas belong to the checkpoint's value in the metadata, so one transaction replaces a shard's whole history. Putting them into the rounds' values would have changed an unbounded number of keys.

A pass starts every half timeout, and its shards become due evenly over an eighth of it. The times are Unix times. A pass that starts late, after an outage, has correspondingly less time.

Wrong guesses:

- The first rule dropped the edits from the round that created a user to the round that deleted it. But merged deltas share one round number, so a second pass could also have dropped an earlier deletion, and revived the user. The rule now counts deletions.
- One segment per old delta and shard needed no merging of item changes. But a cluster without snapshots has thousands of rounds in one interval, and the checkpoint's value would have exceeded etcd's limit.

The change removed the search for byte ranges, the replacement of single segments, and the rule that a shard's segments are deleted oldest first. It also bounds the age of all deltas by 5/8 of the timeout, as long as users are deleted.

## Measurements

One run on a loaded machine had 3 local nodes, 6 shards, 1,000,000 items and 150,000 users of 64 dimensions, and a timeout of 160 s.

| | Result |
|---|---|
| Written per node | 515 MB, which is one copy of the live data |
| CPU time of all nodes | 5.2 s, or 10 s per GB. That extrapolates to 860 core-seconds per pass and target node |
| Disk use per node | 518 MB before, 947 MB near the end, 516 MB after. The deltas of a load are shared among the shards, so they stay until the last one is done, unless disk space is short |

A target node holds one more shard, of 2.7 GB, while it compacts. The rows of that copy are in the row cache, so they spill. One run on a loaded machine had 3 nodes of 2 threads with
`--memory-limit 350MB`, 96 shards, 600,000 items and 100,000 users of 128 dimensions, a snapshot every second and a timeout of 40 s. Each row covers 40 s. Full-size shards were not measured.

| | Largest resident set | Median and largest lag | Written by all nodes |
|---|---|---|---|
| Without deletions | 296 MB | 75 and 97 ms | 170 MB |
| With deletions | 300 MB | 70 and 191 ms | 3,432 MB |

The simulation searches all files, scratch files and metadata values for the IDs, vectors and exclusions of deleted users. Two planted faults show that it can fail: keeping the exclusion edits failed 11 of 300 seeds,
and not erasing freed rows of lists and exclusions failed 3.

## The first design: zeros

### Problem

A deleted user's vector stayed in deltas and checkpoints until a later checkpoint replaced them. A shard gets one every 1,024 rounds at
best, which is 2 to 8 hours, and a large shard far less often. Without a schedule it may never get one.

### Options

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

### Costs

A pass runs twice per timeout, and only if a user was deleted. It reads one copy of all user edits. Where every shard has a deletion, it
rewrites about as many bytes as a checkpoint of all users. That was not measured at scale.

The first version erased only the vector. But a list holds 82 exact scores against items with known vectors, which determine a
vector of 64 dimensions. So the keys are now overwritten too. That breaks the list's order, but applying an edit needs only its length.
The user's ID, ball and exclusions remain until the next checkpoint of the shard.

### What the tests found

- The simulation reported vectors that outlived the timeout as soon as it exported offsets. That was correct behavior: the export pins
  its snapshot for 10 minutes.
- An orphan, such as the log segment of a write that timed out, can also hold a vector. Orphans are deleted after two segment epochs, so
  an epoch now lasts at most an eighth of the timeout.
