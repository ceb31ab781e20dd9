# A pipeline below the documented size stalled

**Found by** a model tester of the clients. A client that sent 60 MB of lookups before it read a reply stalled under a `--memory-limit` below 1.5 GB, until the node closed the connection.

**Cause.** The waiting commands were charged to the buffers, and the node stopped reading at three quarters of those.

**Fix.** They have their own share, and may use the memory that the data does not require. A node of 100 MB still cannot hold 64 MiB. There, once neither side has read for 2 s, it answers the waiting commands with `BUSY`, and keeps only their count.
Spilling them was rejected, since any reader could then take the disk space that rounds need.

**Test.** `test_pipeline_of_the_documented_size_before_any_read` fails on 0.4.0 with both limits.

**Cost.** On a node that is short of memory, a client that pauses for 2 s inside a long pipeline gets `BUSY` where it used to wait.
