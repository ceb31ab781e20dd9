# A Python lookup was older than the status before it

**Found by** a model tester of the clients.

**Symptom.** Beside a cut-off node, `get_status()` named snapshot 8, and the same client's next lookup returned snapshot 1.

**Cause.** `get_status` did not raise `min_snapshot`. A node remembers the snapshot of a status only for that connection, and the lookup went to another node.

**Fix.** The client records that snapshot like any other. `get_item` and `get_user_vector` had the same gap; their nil replies name no snapshot, so only `require_newest` orders a lookup after those.

**Test.** `test_snapshot_of_an_inspection_counts_as_seen`. **Cost.** Such a lookup fails over to another node.
