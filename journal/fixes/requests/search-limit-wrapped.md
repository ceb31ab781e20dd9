# A search for a user with many exclusions crashed the node

**Found by** an independent model tester. `KNN.SEARCH USER` ended in a segmentation fault on one node if the user had over 262,144 exclusions, among them its best 2,112 items.

**Cause.** Such a search filters pages of results, which grow to 131,072. `GetHomeLimit` returned 16 bits, so the limit of the sample became 0.

**Fix.** It returns 32 bits. The searches of a round, whose batches have a 16-bit limit, ask for at most 16,384 items beyond the longest list.

**The same mistake elsewhere.** The server's modules were compiled with `-Wimplicit-int-conversion`. The other conversions to 8 or 16 bits, and the explicit casts in the
request paths, are bounded by `k`, the reserve, the shard count, a label's length or a constant. The conversions to 32 bits count rows of one node, batch or request; those were only skimmed.

**Test.** `SearchQueryTest.SampleLimitExceeds16Bits`.

**Cost.** None.
