# A sort by the heartbeats' delay crashed the coordinator

**Found by** the fault scenario `refills_kill_node_by_phase` on an overloaded machine. The coordinator died of `SIGSEGV` in `Membership::GetHeartbeatDelay`, with a null record.

**Cause.** `HealthMonitor::ChooseNodes` sorted the nodes by that delay, which reads the clock. The delay of an overdue heartbeat grows between two comparisons of the same pair, most of all if the thread is preempted.
libstdc++'s insertion sort compares an element with the first one, and then relies on that result to end its loop. With the opposite result, it runs past the start of the vector.
The simulation cannot find this, because its clock stands still within an event.

**Fix.** `SortByCachedKey` reads each key once. Both sorts of that function use it. A search of `src/` for sorts, selections and heaps found no other key that can change.

**Tests.** `SortByCachedKeyTest.UsesTheFirstValueOfAChangingKey`. With `std::ranges::stable_sort`, its keys give a heap-buffer-overflow under the address sanitizer. No test reproduces the crash in a coordinator.
