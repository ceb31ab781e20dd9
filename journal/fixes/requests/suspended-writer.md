# A suspended writer undid a takedown

**Found by** a model tester of the tools. A write was applied and its reply lost. The writer was stopped for 12 minutes, another client removed the item, and the resumed writer restored it and exited with 0. All 12 imports and
Python clients did so.

**Cause.** Both clients checked the 500 s limit on such retries after a failed attempt, and then slept, connected and sent. In an outage, nearly all their time is that sleep.

**Fix.** They check it again on the open connection, directly before they send. They use both the monotonic clock, which stops while a machine is suspended, and the wall clock, which may be set back. A resumed import passes the
deadline of its earlier run.

**The remaining gap.** That missed a suspension between the check and the first byte. The first guess was that only a time within the request could exclude it, which would tie writes to the client's clock.
The open request can be the fence instead. A client sends such a retry without its last byte, checks the age again, and then sends that byte. A suspension before the check fails the check.
A suspension after it leaves the node with a partial request, and a node dates a request from the start of any silence of over 45 s within it, which makes it stale. So a retry takes effect within
500 + 45 + 55 s of the first attempt, and a token lasts 660 s. The node's closing of stalled connections was not enough, since it takes up to 120 s.

**Tests.** `test_write_in_doubt_is_not_resent_after_a_suspension` and `DoesNotResendAWriteIfItsTokenMayHaveExpiredDuringTheBackoff`, which failed before. For the gap: `test_write_in_doubt_is_not_completed_after_a_suspension_before_its_first_byte`,
`DoesNotCompleteAResentWriteAfterItsTokenMayHaveExpired` and `ALongSilenceOfTheClientAgesOnlyAPartialRequest`.

**Cost.** A wall clock that jumps ahead by 500 s during such a retry ends it with an unknown outcome. A write of any client that pauses for 45 s in the middle gets `BUSY`.
