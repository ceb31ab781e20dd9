# A switch of release 0.7 kept its faults after the upgrade

**Found by** an independent tester of the new switch. A cluster client's takedown still reached the target, and `set --reads off` followed by `on` turned both clusters on.

**Cause.** Such a source has no `release_id`. It was recognized only by its `MOVED` and its lock, and a repeated `switch` changed nothing.

**Fix.** A repeated `switch` runs the ordinary steps without the catch-up. `SET READS` stores that the readers are gone before it replaces the `MOVED`.

**Test.** `test_repeating_a_switch_of_release_0_7_redirects_to_the_read_only_ports` and `test_a_former_source_serves_again_only_by_force`.

**Cost.** One upgrade step, during which the source answers `TRYAGAIN` instead of `MOVED` for three commits.
