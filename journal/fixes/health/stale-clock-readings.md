# Clocks that were wrong one at a time expired all items

**Found by** a model tester who followed up suspected faults. A clock jumped 2 h ahead and its node was stopped. When a second clock of three jumped for 4 s, every item expired.

**Cause.** `ClusterClock` extrapolated each member's last reading without an age limit, so the stopped node kept voting for its wrong time. Two clocks that were behind
in turn could start windows early in the same way.

**Fix.** A reading votes for one failure timeout, and only until another clock jumps. An age limit alone was not enough: two clocks that are wrong within 3 s of each
other would still form a majority. What outlasts the readings is the last majority time, which runs on at 90%. For the start of a window, an old reading
counts only if a majority agreed with it. Dropping all old readings there would be safe too, but one node down and one clock ahead would then extend every window.

**Test.** `ClocksThatAreWrongInTurnNeitherExpireItemsNorStartWindowsEarly` in src/coordinator/membership/cluster_clock_test.cc. An earlier test there required the faulty vote. Its
replacement expects the same time, from a reading that a majority had confirmed.

**Cost.** After a clock jumps, the cutoff time runs at 90% for one heartbeat interval.
