# The retraining recipe changed the metric

An independent model tester ran the manual's recipe on a `cosine` cluster. The new cluster had `l2`, every command exited with 0, and the readers got other lists.

**Cause.** The recipe passed no `--metric`, and `restore` compared neither the dimension nor the metric when it took new vectors. New vectors explain another dimension, but not another metric.

**Fix.** `restore` always compares the metric, and the recipe passes it.

**Test.** `test_takes_only_the_vectors_from_the_files`, and `test_retraining.py`, which runs the recipe as printed.

**Cost.** A retraining that means to change the metric needs `--allow-other-settings`.
