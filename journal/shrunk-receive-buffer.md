# Shrinking a receive buffer drops packets (open)

**Found by** a tester of the [fix for waiting uploads](waiting-uploads.md), which introduced it.

**Symptom.** Eight clients sent 240 requests of 4 MiB to a node of 100 MB, three per connection. That took 11.5 s instead of 5.0 s, with about 40 retransmission timeouts, and the slowest request
took 1.2 s instead of 0.26 s. A node of 500 MB had 8 timeouts, and one of 2 GB none.

**Cause.** `net::LimitReceiveBuffer` lowers `SO_RCVBUF` after the kernel has advertised a larger window, so the kernel drops data within that window.

**Why it is open.** Bounding the window before it grows should avoid it. That was not attempted: it changes every client connection, and the faults that the limit fixed appeared only in a few of 100 runs.

**Test.** `tests/known_issues/test_upload_retransmissions.py`, which passes with a limit of 10 GB.
