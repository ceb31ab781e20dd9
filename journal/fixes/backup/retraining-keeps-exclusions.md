# The switch to a retrained model lost exclusions

**Found by** a model tester who followed docs/manual/operations.md. The new cluster listed an excluded item and had no offsets, and `verify` passed.

**Cause.** The steps copied only vectors and expire times, and no test ran them.

**Fix.** They start from a backup, which holds every acknowledged write, embed exactly its IDs, and copy its exclusions and offsets with the Python client. The replay starts only afterwards, so the import cannot undo
a takedown. `restore` cannot serve, because it refuses another dimension and changed files.

**Test.** tests/tools/test_retraining.py runs the page's commands. An earlier test of the old steps failed with the tester's result.

**Cost.** None.
