# A growing topic stopped all inserts

**Found by** a model tester of the core.

**Symptom.** 16 nodes of 100 MB held 1.7M items, 48% of their capacity. After 770,000 items of one new topic, two nodes needed 73 MB and the others 51 MB.
Every insert got `BUSY not enough memory` until an operator replanned.

**Cause.** No trigger of a replan looked at the memory of single nodes. The trigger for drift needs half a turnover, which the refusals prevented.

**Fix.** `Capacity::MeasureMemorySkew` measures the capacity that one group costs, and `MemorySkewTrigger` starts a replan if the cluster is also nearly full.
The second largest node decides, so that the coordinator's own state causes no replan. Against loops, the trigger ignores the reports of the 10 s after a plan change,
needs changed rows since the last sample, and doubles their count until the memory is even. A new coordinator does not know that count, and makes one attempt.

**Rejected.** A trigger on the skew's growth since the last plan change: it misses the items that arrive between the sample and the end of the move.

**Tests.** `test_full_group_causes_a_replan` in `tests/regression/test_growing_topic.py`, `MemorySkewTriggerTest`, and two cases of `CapacityTest`.
The tester's load of 900,000 items now ends at 0.72 of the capacity, with 55 to 60 MB per node.

**Cost.** A nearly full cluster with a skew that no plan corrects makes some useless replans: one per term, and then ever fewer, down to one per half turnover.
