# A suspended writer undid a takedown

**Found by** a model tester of the tools. A write was applied and its reply lost. The writer was stopped for 12 minutes, another client removed the item, and the resumed writer restored it and exited with 0. All 12 imports and
Python clients did so.

**Cause.** Both clients checked the 500 s limit on such retries after a failed attempt, and then slept, connected and sent. In an outage, nearly all their time is that sleep.

**Fix.** They check it again on the open connection, directly before they send. They use both the monotonic clock, which stops while a machine is suspended, and the wall clock, which may be set back. A resumed import passes the
deadline of its earlier run. A suspension in the instructions between that check and the first byte remains undetected; only a time within the request could exclude it.

**Tests.** `test_write_in_doubt_is_not_resent_after_a_suspension` and `DoesNotResendAWriteIfItsTokenMayHaveExpiredDuringTheBackoff`, which failed before.

**Cost.** A wall clock that jumps ahead by 500 s during such a retry ends it with an unknown outcome.
