# The ioredis example resent a write after its token had expired

**Found by** a model tester of the clients.

**Symptom.** A node hung for 13 minutes between a write's commit and its reply, and was then restarted. The example resent the write, and an item that had been removed meanwhile came back.

**Cause.** ioredis resends unanswered commands of any age after a reconnect, and a token lasts 10 minutes.

**Fix.** A timer disconnects after 5 minutes. `socketTimeout` was rejected, because it bounds one attempt and not their sum. Turning the resend off would fail the write at every lost connection.

**Test.** `test_ioredis_resends_only_while_its_token_is_valid`. **Cost.** Such a write fails with an unknown outcome.
