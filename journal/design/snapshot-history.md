# The history of snapshots

## Problem

`status` said what a late snapshot was waiting for only while it waited, and its phase times were totals that ended with the coordinator's term.
After a late snapshot, an operator had a lag and the logs of several nodes.

## Decision

The publishing transaction stores the phase times, and above 1 s of lag a sentence with the cause, in the snapshot's own row.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where | In the row, which is written anyway and kept for 10,000 snapshots | The coordinator's memory: a change of the coordinator is one of the main causes, and would erase its own record |
| The encoding | A message with a field per phase: 2 to 4 bytes per nonzero phase | A map from names repeats about 150 bytes of names per row. An array would freeze the order of the phases |
| Which time explains a lag | The timeline from the due time on, so the parts sum to the lag | The totals since the previous publication. They include the rounds that ran ahead of the cutoff, and miss a stall that delayed two snapshots. They are stored too, because they are a snapshot's cost |
| A slow node | The time for which a step waited for one node, or one relay group, alone | Times per node and step, which would grow with the cluster |
| Memory of the timeline | 4,096 entries, of which the older half is then summed by activity | No bound: an initial join runs rounds for hours before one publication |
| Reply size | 100 snapshots per call, with `BEFORE` for the next page | One reply of 10,000, which the event loop would encode while lookups wait |

What the previous coordinator did between the due time and its failure is not known, and counts as `election`.
The cause is cut to 400 bytes and stripped of invalid UTF-8, because it contains error texts, and a row with an invalid string would not parse.
