# A first lookup after an old record

**Found by** a model tester of the clients. After `get_snapshot_record(0)`, 7 to 13 of 40 first lookups got an old snapshot from a node that was cut off.

**Cause.** The client took "no snapshot seen yet" for "first lookup". Old records, changes and pinned lookups all count as seen.

**Fix.** A separate flag, which only a successful default lookup or search clears, and which a pickle keeps. A caller's `min_snapshot` also clears it.

**Test.** `test_first_lookup_ignores_old_records`, which failed before.

**Cost.** That lookup needs a node with a read lease.
