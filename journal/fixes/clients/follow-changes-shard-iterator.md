# A follower with an iterator of shards missed changes

**Found by** a model tester of the clients. With a generator as `shards`, `follow_changes` reported no users after its first snapshot.

**Cause and fix.** The first `get_changes` exhausted the iterator. It is now copied into a tuple once, at no cost.

**Test.** `test_follower_reads_an_iterator_of_shards_for_every_snapshot` failed before.
