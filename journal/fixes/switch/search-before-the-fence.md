# A search for the new model was refused instead of redirected

**Found by** an independent model tester of the clients, with a retrained model of another dimension.

**Cause.** A node validated a search's model and vector before it looked at the read fence.

**Fix.** On a fenced cluster, the fence's reply replaces the validation error.

**Test.** `test_a_search_for_the_model_of_the_target_is_redirected`.
