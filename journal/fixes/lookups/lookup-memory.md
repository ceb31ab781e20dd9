# Lookups held more than their replies

**Found by** a model tester of histories. 32 connections that pipelined lookups of 250 users with `COUNT 1` grew a node of 1 GB from 50 MB to 338 to 497 MB.

**Cause.** A running lookup was charged 32 bytes per user for its reply, but held an entry and up to two attempts per user. Reading the code for the same fault showed that a reply of 16 MiB was also encoded whole, which takes 54 MB as text.

**Fix.** A lookup is charged a further 400 bytes per user, or 100 if it is large and so runs in slices. One that does not fit first waits for the earlier replies of its connection, so a pipeline slows down instead of getting `BUSY`. While buffers are short, connections read 4 KiB at a time.
A large reply is encoded as its client reads it.

A model tester under load then found that 700 short pipelines got `BUSY` for 60% of their lookups, since [unsent replies](../memory/connection-memory.md) no longer hide in the kernel. So from half of the buffer limit, the share of a connection
falls with their number (`test_many_unread_pipelines_wait_instead_of_getting_busy`).

**Tests.** `test_pipelined_lookups` and `test_largest_lookup_as_text` fail on 0.4.0, with a growth of 342 MB and a peak of 106 of 100 MB.

**Cost.** Small nodes run fewer lookups at once. An HTTP reply above a 64th of the limit is formatted twice, since its header needs its length. Neither was timed.
