# Drains lowered the copy count

**Found by** a model tester that followed the leads in this journal.

**Symptom.** A cluster that had grown from the package's `nodes = 1` to three nodes could be drained back to one. Writes then had one copy, and nothing said so.

**Cause.** The coordinator's `--nodes` was the floor of a drain, so that a trial cluster could shrink again. The flag is documented only as the size that a new cluster waits for.

**Fix.** The floor is the stored copy count. `drain --copies N` lowers it for one request. A number was chosen over a yes-or-no flag, so that a script that drains
in a loop cannot go further than its author meant.

**Test.** `SegmentSafetyTest.DrainLowersTheCopyCountOnlyOnRequest`.

**Cost.** A script that shrinks a cluster below three nodes needs the flag.
