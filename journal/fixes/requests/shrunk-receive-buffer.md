# Shrinking a receive buffer drops packets

**Found by** a model tester of the [fix for waiting uploads](waiting-uploads.md), which introduced it.

**Symptom.** Eight clients sent 240 requests of 4 MiB to a node of 100 MB, three per connection. That took 11.5 s instead of 5.0 s, with about 40 retransmission timeouts, and the slowest request
took 1.2 s instead of 0.26 s. A node of 500 MB had 8 timeouts, and one of 2 GB none.

**Cause.** The node lowered `SO_RCVBUF` after the kernel had advertised a larger window, so the kernel dropped data within that window.

**Failed attempt.** Setting 1/16 of the node's buffers at the start of an upload also enlarged the buffers of new connections. A model tester sent 300 writes of 1.2 MB to a node of 300 MB: its sockets held up to 269 MB, and it reset up to 80 of them.

**Fix.** A node below 512 MiB freezes the buffer at its present size as soon as a declared length shows a large upload.

**Test.** `tests/regression/test_upload_retransmissions.py`. It first counted all retransmissions, and so failed after the fix too: 173 of 177 were probes that arrived as duplicates,
against 43 of 618 before it. It now subtracts the duplicates.
