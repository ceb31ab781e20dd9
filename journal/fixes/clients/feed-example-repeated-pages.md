# The example feed repeated pages

**Found by** a model tester. Two requests within one snapshot interval returned the same page.

**Cause.** An exclusion takes effect in the next snapshot, and only the session's memory covered the time until then.

**Fix.** An SQLite table holds each shown item with its exclusion's position, until a snapshot contains that position. Waiting for the snapshot would delay a page by up to an interval, and
requesting one per page would load the cluster.

**Test.** `test_feed_has_no_repeats` without a snapshot between its requests, which failed before.

**Cost.** Pages that share the file take turns, each for the time of one write. Feed servers on several machines need a shared store, or must route by user.
