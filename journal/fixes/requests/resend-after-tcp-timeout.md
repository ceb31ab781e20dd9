# A stock client's resend undid a takedown

An independent model tester of the clients stalled redis-py's connection for 13 minutes after its write had been applied. The client then resent the write by itself, and a removed item returned.

**Cause.** Tokens lasted 11 minutes, and Linux gives a silent peer up after about 15.5.

**Fix.** Tokens last 61 minutes. A fixed hour would have cut the write rate that a coordinator admits from 25,000 to 4,500 per second and GB, and filled small disks. So the extra time has a budget: runs that are over 11 minutes old
are deleted, oldest first, once the tokens take five eighths of their memory or 1% of the disks. By arithmetic, 3,833 writes per second keep the hour with a coordinator of 1.5 GB and 160 GB of disks in all.
Half of `--erase-timeout` bounds it too, since a token has a hash of its write.

**Test.** `CoordinatorMemoryTest.TokensWithRoomLastAnHour`. `NewTokensWaitForMemoryWhileRetriesAndOtherWritesSucceed`, which is unchanged, shows that full memory is freed after 11 minutes as before.

**Cost.** Up to 5.5 times as many tokens in the coordinator's memory and on the disks, within those budgets, and as many more filter probes per write. A resend after more than an hour is still a new write.
