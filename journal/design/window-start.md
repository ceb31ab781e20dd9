# When a window starts

## The problem

An item without `EXPIREAT` expired at the cutoff time of its first snapshot plus the window. That is right only if the cutoff time is current, and
the cutoff time is built to err early, so that no item expires before its time. Three faults followed:

| Case | Result |
|---|---|
| A restore passed the backup's time as `TIME`, which made any cluster a replay. `KEEPTIME` then repeated that time | 100 of 100 items left a 15 s window within a second |
| After an outage, one of four clocks was behind and one node was late. The cutoff time continued from before the outage | The same, with a 30 s window |
| Release 0.1.0 did not store whether `TIME` had set a cutoff time, and only times before 2001 were taken for a replay | `backup` took Unix time, and removed 1,000 of 1,000 items |

No test saw the first two, because both models computed expire times from the cutoff times that the cluster reported.

## The rule

One time cannot be both a lower and an upper bound of the present, so a record has two. `cutoff_time_ms` errs early and ends windows.
`window_start_ms` errs late and starts them. They are equal in a replay, and whenever they would differ by at most 500 ms.
Both are stored with the cutoff, so a failover or a publication that takes several rounds changes neither.

| Option | Why not |
|---|---|
| The cutoff waits until a majority of the clocks agrees | One wrong clock and one failed node would stop all snapshots, and with them the takedowns. It does not help after a restore |
| Published items keep an unstarted window until a snapshot has a confirmed time | A clock that is ahead could not extend any window, but exports, backups and deltas would need a new state. Without agreeing clocks, no item would ever expire |
| The writing node stamps its items | One wrong clock would be enough to lose them |

The chosen rule has a cost. If the running right clocks are no majority, "two right and one ahead" looks like "two behind and one right", and new
items stay too long by that clock's error. `EXPIRE` can remove such an item, whereas nothing brings back one that left early.

## The latest time

With at most f wrong clocks, the f + 1 earliest readings include a right one, so any clock beyond them is ahead. The latest of the others is the
window's start.

The first version took each reading as current. One of 300 simulation seeds then started a window 1,098 ms before its write was sent: two of six clocks
were 2.6 s behind, and a third node's last heartbeat had spent 4 s in a partition. It counted as a third wrong clock. Allowing one failure timeout
of delay did not fix that seed. A longer delay implies a gap of that length between arrivals, so a node's readings now count only once they have continued
for half a heartbeat interval after a gap. A windowed cutoff therefore waits for two heartbeats after an election.

That assumed that a node's heartbeats arrive roughly in order, and 1 of 10,000 seeds disproved it: two heartbeats from before a partition arrived 4.5 s late, between fresh
ones, and a window started 1,346 ms early. Heartbeats now carry a sequence number, and the coordinator ignores any that a later one has overtaken.

## Old data

Format 1 lacks the flag, but stores the time at which each cutoff was due. A cutoff on Unix time is never below that, which identifies a replay of the past.

A backup of format 1 or 2, and a cluster that was restored from one, do not show what the original was. Both guesses lose items: a replay that is taken
for Unix time loses them at the next `backup`, and in the other direction windows start in the past. So there is a third source, "unknown", in which `KEEPTIME` repeats the time and
windows start on Unix time. The next snapshot without `KEEPTIME` settles it. The same source fits the documented way out of a replay, a `TIME` of the present: taken for
a replay, it made every later `KEEPTIME` start its windows at that moment.
