# A host's second address was never tried

**Found by** a model tester of the operator's procedures. A metadata member's name had an IPv6 and an IPv4 address, a firewall dropped IPv6, and the cluster never started.

**Cause.** `ConnectSocket` went to the next address only after an error. The caller's deadline came first, and each call started with the first address again.

**Fix.** The next address starts after 250 ms, beside the earlier attempts. Replacing the earlier attempt instead would fail on any link with a longer round trip.

**Test.** `ReachesTheSecondAddressIfTheFirstDropsPackets` in src/net/connector_test.cc.

**Cost.** Each connection to such a host takes 250 ms.
