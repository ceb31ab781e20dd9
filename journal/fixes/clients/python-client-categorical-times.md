# The Python client took categorical times without a zone for UTC

**Found by** a model tester of the clients.

**Symptom.** Expire times without a time zone were refused in a `Series`, but stored as UTC from a `pandas.Categorical`.

**Cause.** The client recognized the columns of data frames by `to_list`, which the `Categorical` of current pandas lacks.

**Fix.** An object with `isna` counts as such a column too. The first fix tested `categories`, and a model tester of it found the same gap in Arrow and sparse arrays.

**Test.** `test_categorical_times_need_a_zone`. **Cost.** That input is now refused.
