# The Kafka example dropped a tombstone before an insert

**Found by** a model tester of the connectors. When one poll held a user's tombstone and a later insert of that user, the new user kept the old one's exclusions. The result of one log
thus depended on the batch boundaries.

**Cause.** A request names an ID only once, so the example kept each ID's last event. That is right for items, whose removal leaves nothing that an insert would not replace. Deleting a user
also ends its exclusions.

**Fix.** The request ends, with its offset, before an insert of a user that it deletes. A consumer that is killed between the two requests resumes at the insert.

Kafka's compaction can remove such a tombstone before any consumer reads it. The example cannot detect that, so docs/manual/kafka.md names the topic settings that prevent it.

**Test.** `test_tombstone_ends_the_exclusions_of_a_user_that_the_same_batch_inserts_again`, which failed before the fix.

**Cost.** At most one more request for each such user.
