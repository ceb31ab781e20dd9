# Finding a node that is alive but slow

## Problem

A round waits for every node. One with a link of 2 Mbit/s, a delay of 300 ms or little CPU time still sends its heartbeats, so it stayed in the
placement and delayed every snapshot: by 22 to 24 s, 13 to 15 s and 14 s in the runs below, for as long as the fault lasted. A dead node costs 3 s.

## Options

| Option | Result |
|---|---|
| Compare the nodes' step durations, divided by their work | Not built. A step ends when all that a node sent has arrived, so a slow receiver makes every sender look slow. A storm also gives one group most of the work, and no counter covers all kinds of work |
| Compare heartbeat round trips | Used only to choose whom to test. An idle slow link has a normal round trip, and so has an event loop that outranks its starved compute threads |
| Compare each node's CPU time with the wall time of its jobs | Not built. On a shared overloaded machine, the one node with work looks starved, although its idle peers would do no better. It also misses the network |
| A speed test that is the same for all nodes, run only while a round is late | Chosen. It needs no model of the work, and costs about 0.16 core-seconds per 3 s of late rounds at any cluster size |

A peer times the tests, because a coordinator with a slow link would find all other nodes slow. A node that is far busier than the median is not
judged. The node itself carries the verdict in its heartbeats, so it survives a change of coordinator without a stored field.

## Measurements

Seven machines of two cores, snapshots every second, the full-size write rates, and `tests/fault/measure_outages.py`. Every run's sample of 1,000
users equalled brute force. Each figure is the largest lag in seconds; a write's first attempt was visible at most 1.7 s later than that.

| Fault | b9c0f8e | First version | With the fixes below |
|---|---|---|---|
| 2 Mbit/s | 23.8, 24.3, 21.5 | 6.0, 5.9, 11.8 | 6.7, 6.0, 6.3, 3.5, 6.6, 6.6 |
| 300 ms of delay | 14.9, 12.8, 14.2 | 6.2, 5.6, 6.2 | 6.3, 6.2 |
| Runs for 50 ms of every 2 s | 14 on one machine | 6.2 on one machine | 5.9, 5.4, 8.5, 5.8 |
| The coordinator at 2 Mbit/s | Not measured | Not measured | 12.2 and 9.2 with the first; 9.6 and 4.4 with both |

The two figures from one machine are times to visibility. The 6 s consist of 1 s until the round is late, 2 to 3 s of tests, and 2.2 s until the node's read
lease ends.

- **The 11.8 s.** The timeline fits one explanation: the slow node had been chosen to time the tests. Its saturated link held back the heartbeats that would have reported
  its round trip, the call timed out after 4 s, and the next attempt came 3 s later. An overdue heartbeat now counts as a long round trip, and
  an inconclusive set of tests is repeated at once by another node.
- **The 12.2 s.** Each call of a slow coordinator took seconds, and three results were required. Now two suffice if they span 2 s, and a failed call
  counts against the coordinator if most heartbeats are late too.
- **Twice instead of once.** A node that is slow enough to miss the failure timeout is evicted as dead, rejoins when its link has drained, and only
  then takes the tests. The 8.5, 9.6 and 4.4 s runs each had two such delays in a row. A test before each rejoin would remove the second.
- **A fault that was none.** 32 busy processes beside a node, started from another session, did not raise its lag above 0.4 s in either version, so stop and continue signals starve it instead.

A node whose link carries over 8 MB/s while its peers wait is excused as busy, so a link of 100 Mbit/s is not detected. Nor is a slow disk.
