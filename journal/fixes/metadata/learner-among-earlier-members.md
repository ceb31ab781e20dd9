# An upgraded learner blocked the recovery of earlier members

**Found by** a model tester of the metadata members, in a rolling upgrade from 0.3.0. After a learner was killed and another member restarted, the members reported directories of different clusters and stayed down.

**Cause.** The fix for killed learners reported their generation as 0. Only the new release skipped that value.

**Fix.** A learner reports its real generation, and says in a new field that it is a learner.

**Test.** `MemberDirectoryTest.LearnerThatEndsInAnEarlierGenerationIsNoCopyOfTheCluster`.

**Cost.** None. Members of 0.3.0 keep their own fault with killed learners until they are upgraded.
