# Idle connections took all file descriptors

A model tester of the clients opened 4,200 idle connections to each node under `ulimit -n 4096`. Writes and snapshots failed on earlier connections, `/healthz` timed out, and the nodes were quarantined because they could not open segments.

**Cause.** The limits on client connections, excess connections and peer handshakes depended only on constants and on the memory.

**Fix.** `ComputeConnectionLimits` derives the first two from `RLIMIT_NOFILE`, less a reserve for files and peers. Handshakes may take a quarter of what clients cannot use.

**Test.** `test_idle_connections_leave_descriptors_for_files`, for each of the three ports.

**Cost.** Fewer connections under a limit below 12,000: 2,816 under 4,096, and 466 under 1,024.
