# The history checker blamed retention for a load that had timed out

**Seen** once, when `ci_pause` ran on an overloaded machine. The checker reported `GONE` for one of the two newest snapshots, together with violations of progress and of the offsets. The history was not kept.

**The product.** A lookup gives `GONE` in two places. The node's publication may lack the snapshot and have a newer one, and it always lists the two newest. Or a shard's oldest round is above the snapshot's, and that
round comes from a publication or from a manifest, both of which the coordinator builds from witnessed state. Either way, snapshot n + 2 is published. A paused coordinator only has older state, which keeps more.

**Cause.** `check_retention` also reported a `GONE` for n if the history had no record of n + 2. Most records are read at the end of the load, and that part gives up after its timeout. The same timeout explains
the two other violations. So the checker took missing evidence for proof. This is deduced from the code, and was not reproduced on a cluster.

**Fix.** The check uses the newest record up to n + 2, since cutoff times never decrease. A missing record still fails the run, in `check_progress`. If n + 2 was never published, the load's last snapshot has a
later cutoff than the `GONE`, which fails `check_retention` as before.

**Tests.** `test_missing_record_is_a_lack_of_progress_and_no_fault_of_retention` and the defect `gone_before_an_earlier_cutoff` in tests/fault/test_checker.py.
