# `cluster up` returned before a fenced cluster was ready

**Found by** one failure of `test_fence_refuses_reads_and_survives_a_restart`. Just after `cluster up`, a lookup got `TRYAGAIN` instead of `MOVED`. The logs showed that the new coordinator was still waiting for its witnesses.

**Cause.** The probe sends a default lookup to each node. In a fenced cluster, it took any error for the fence's refusal, and so also the errors of a node that was starting.

**Fix.** The probe accepts only the refusal that the cluster's read setting gives. The test now also restarts a cluster whose reads are `OFF`. The gap lasted about 60 ms, and no test forces it.
