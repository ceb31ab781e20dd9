# Waiting uploads were reset, or never entered the queue

**Found by** CI: `test_largest_request_is_admitted_under_load` lost a connection. On a loaded machine, 4 of 100 further runs did too, and in a fifth the largest removal got `BUSY` ten times in a row.

**Causes.** A build that logged each reset and refusal showed four.

| Cause | Fix | Test that failed before it |
|---|---|---|
| Asio halves `SO_RCVBUF` when it reads it, so a waiting upload reserved 4 MB of kernel memory and held 8. The inspection then reset it | The prediction uses the whole buffer | `PredictsAllInputThatTheKernelBuffers` |
| Each fast upload enlarges its receive buffer, so a connection's later uploads exceed the queue's budget for the kernel | On a small node, an upload's buffer is [frozen](shrunk-receive-buffer.md) | `UploadsLeaveTheReceiveBufferSmallEnoughForTheQueue` |
| A request that was refused a position in the queue came back as the youngest | The connection's next large request inherits its age, unless it was the oldest | `ARetryPrecedesRequestsThatArrivedAfterItsRefusal` |
| Partly received requests filled the waiting capacity, and the youngest request was refused although it held 4 KB | Only a request that holds at least half of the mean is refused | `AFullQueueKeepsARequestThatHoldsLittle` |

**Failed attempts.** With the first two fixes, 1 of 100 runs failed. The inherited age was a guess at that remainder, and left 2 of 150. Reserving a quarter of the waiting capacity for
requests that hold up to 16 KiB admitted the removal, but moved the refusals to the largest lookup, which waits with 80 KB of IDs.
Refusing the largest holder [starved it](../clients/reconnecting-client-starved.md) if its client reconnected.

**The test was also wrong.** It retried without a pause, so all twelve attempts could fall into one request of another client, while the buffers were rightly full. After a refusal, it now waits until
another client has been admitted. A build without the queue still fails three or four of its four cases, in each of five runs. With all fixes, 120 of 120 runs passed, and no case saw more than one refusal.

**Cost.** On a node below 512 MiB, a connection usually uploads at most 128 KiB per round trip. No link with a delay was timed.
