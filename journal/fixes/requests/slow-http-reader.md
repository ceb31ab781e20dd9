# An HTTP reply was truncated despite progress

A model tester of the clients read a lookup of 4,000 users at 100 kB/s. The connection closed after 120 s, with 12.1 of 16.3 MB.

**Cause.** One deadline covered all writes of a reply.

**Fix.** Each partial write renews it.

**Tests.** `HttpServerTest.CompletesAReplyThatProgressesForLongerThanTheTimeout`. `ClosesAReplyWithoutProgress` checks the other side.

**Cost.** A slow HTTP reader holds its share of the buffers for as long as it progresses, like a RESP reader.
