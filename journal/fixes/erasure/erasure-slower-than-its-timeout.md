# An erasure pass took longer than the erase timeout

**Found by** seed 4391 of the simulation. A model developer found the gap in `problems` by reading the code.

**Symptom.** Under a timeout of 60 s, deleted users were still stored 60 s after the last export had ended.

**Cause.** A compaction rewrites every snapshot since the retained round, so an export made a pass over the 128 shards take about 165 s instead of 7 s. Only a trim advances
the retained round, and without rounds, no trim ran before a whole batch of up to 64 compactions had ended. At 755 s, about 40 s after the last pin's end, a compaction still rewrote 47 intervals.

`problems` also missed a delay. A pass that started late, after a slow one or after downtime, was backdated by at most an eighth of the timeout. So the report ended although the
users of that pass were overdue.

**Wrong guesses.** A pin that survived the restart, an orphaned segment, and that no schedule could meet this timeout.

**Fix.** The coordinator trims once per collection interval even while compactions run. A late pass is backdated by up to half of the timeout, which is when it counts as overdue.
Abandoning the running pass for a new one was rejected: with moving pins, no pass might finish.

**Tests.** `tests/scenarios/slow_erasure_test.cc`, whose tests of a released pin and of `problems` fail on all three seeds without the fix. The fix gives seed 4391 another course, so it was also run with a build
that enables the fix only from epoch 61. Its log then equals the failing one up to the check at 767 s, which passes. CTest keeps that seed as `simulation_slow_erasure`.

Two later tests let the pin expire, one of them after a restart of all nodes. Its first version assumed that the restart adds 10 s to the lease, and failed in 2 of 3 seeds. The head also rounds a pin's end up to 10 s:
in 16 seeds, the pin ended 48 to 50 s after the restart, and the users were erased about 23 s later, under a timeout of 30 s.

**Cost.** At most one more metadata transaction per collection interval. After a long downtime, two passes can follow each other if users are deleted during the first.

**Limit.** No schedule meets a timeout that is shorter than the rewrite of the live data. The default leaves three hours for a pass, and `problems` reports an overdue one.
