# Connections were not counted

**Found by** a model tester of the clients: 9,000 idle HTTPS connections without a password took an empty node of 400 MB to 776 MB. A lead added the kernel's socket buffers, which a cgroup counts.

**Cause.** Only requests and replies were charged. The limit of 10,000 connections ignored `--memory-limit`, and unauthenticated clients could use up both it and the buffers.

**Fix.** Each connection has a `ConnectionSlot` with an estimated size. Slots have a guaranteed share, and may also use memory that the data does not require. A fixed share alone would have lowered the documented count on every node
below 15 GB, even an empty one. A connection that does not fit displaces the oldest unauthenticated one. A grace period before that was rejected, because on a small node some dozens of new connections per second would then keep all others out.
The peer port bounds its unfinished handshakes in the same way, and the size of a hello.

The kernel takes input without asking. So unsent output stays in the process where it is charged, and a timer samples `SO_MEMINFO`. The row cache yields to the sum. From a quarter of its share, filled receive buffers stop growing, and beyond the share the largest holders are reset.

A model tester under load found two faults in the first version. It closed unauthenticated connections beyond the share after 2 s even with spare memory, which reset over half of a pool of 600 that redis-py opened at once
(`SlowAuthenticationMayUseSpareMemory`). And it fixed the size of every receive buffer, so a write of 10 MB over a round trip of 80 ms took 10 s instead of 1.

**Tests.** `test_idle_tls_connections` and `test_unread_input_in_the_kernel` fail on 0.4.0. `NewConnectionDisplacesTheOldestUnauthenticatedOne` and `NewPeerDisplacesTheOldestUnfinishedHandshake` check the order. No test ran in a cgroup of its own.

**Cost.** A small, full node accepts fewer connections. A connection whose buffer has stopped growing keeps that window. A client whose handshake is slower than a flood of new connections can still be displaced.
