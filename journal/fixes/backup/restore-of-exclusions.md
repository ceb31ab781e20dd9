# Two faults in the restore of exclusions

A model tester of the operator's tools found both.

| Symptom | Cause | Fix |
|---|---|---|
| A restore that resumed with a newer backup exited 0, and 765 of 2,000 lists showed excluded items | A batch of exclusions was identified by its row range | Its key is a hash of its contents |
| `--batch-size 16MiB` exceeded a small node's request limit, after the rows had been loaded | A batch of exclusions was one request | Batches of every kind are sent in consecutive requests of up to 8 MiB, which also covers one user with a million exclusions |

The tests are `test_restore_does_not_resume_with_other_exclusions` and `test_restore_divides_the_exclusions_of_one_user_for_a_small_node`. The exclusions are read once more, and a
restore that an earlier release interrupted among its exclusions cannot resume.
