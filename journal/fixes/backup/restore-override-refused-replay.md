# `restore --allow-other-settings` refused a replay with small times

**Found by** a model tester of the operator's tools.

**Symptom.** A cluster on Unix time refused the backup of a replay whose clock was below 10^12, also with `--allow-other-settings`. The error blamed the unit of the expire times.

**Cause.** The rows were validated like those of an import, before the check of the replay's clock.

**Fix.** For such a cluster, `restore` raises these expire times to 10^12, which has passed too. The check of the clock then counts the items and names the remedy, and with
the flag they expire like any others.

**Test.** `test_restore_may_expire_a_replay_with_small_times` in `tests/tools/test_replay_clock.py`.

**Cost.** None.
