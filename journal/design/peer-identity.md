# Checking who answers, and connecting without DNS

## Problem

A call went to whichever process listened at a member's peer address. Two ordinary events put another process there: a node that was added with
a copied `advertise-host`, and a pod that got another pod's IP address while a DNS cache was stale. The wrong node then accepted rows that were
not its own, and one disk counted as two copies. Up to 250 of 400 lists were wrong, acknowledged items were lost, and `status` showed every node live.

Each layer had assumed that another one checked. `Holder` stated an incarnation, but the writer copied it from its own placement. Only the
witnesses compared one. Mutual TLS proves membership, and all nodes may share a certificate. The simulation could not find the fault, because its
addresses were machine indices that always led to the right machine.

## Where to check

| Option | Result |
|---|---|
| In the handlers that store or count something | Rejected: each new method would have to remember it, as most had not |
| In each request | Rejected: more bytes per lookup, and a connection to the wrong process must be closed anyway, so that the name is resolved again |
| The caller waits for the server's hello before its first request | Rejected: a round trip per connection, and a failover opens many |
| The caller's hello names the process that it expects, and the server's hello names itself | Chosen. Both ends run `FindIdentityMismatch`, and requests still follow the hello at once |

`Rpc` and `Transport` take a `Destination` instead of an address, so the compiler found every caller, including the addresses inside requests to
forwarders and speed tests. Three more uses of an address as an identity came to light: the shortcut for calls to the node itself, the
local copy of a segment, and the recognition of the coordinator, which decides about read leases. The head now has the coordinator's name and incarnation.

The supervisors of the metadata members already compared the address in each reply with the one that they had called.

## Duplicate addresses

The check makes a duplicate address harmless. The refusal exists to tell the operator, and must not block a legitimate reuse.

| Draft | Flaw |
|---|---|
| Refuse the address of any member of the placement | A pod that inherits a dead pod's address could never join, nor could two pods that swap theirs |
| The refused node exits | While the real owner is down, the misconfigured node comes first, and the owner would be the one to exit |
| Each node calls its own address before it joins | Two machines that both advertise `127.0.0.1` pass, and a node behind NAT may not reach itself |
| Refuse the address while another process that has it is responsive, and let the node retry | Chosen |

A process that no call reaches is quarantined, and so is not responsive. The address therefore ends up with the process that listens there. The first version
failed that test in one of three seeds: a failed inventory call did not count against a node, so the unreachable one was never quarantined, and kept the address.
A refused node also delays its candidacy by a failure timeout, since nobody could reach it as the coordinator.

## Evidence

The simulation redirects one node's address to another machine for some or all callers, and restarts nodes with another's address. With
`FindIdentityMismatch` returning no mismatch, 14 of seeds 0 to 299 failed: 11 by failed invariants, 2 by wrong item counts and 1 by a wrong search result. With the check, all
300 passed. No simulation check knows about identities; the ordinary ones find the damage.

## DNS

Asio runs all name queries of an event loop on one thread, and every new connection waited for one. When the coordinator was lost and
half of the queries were dropped, 4 nodes accepted no write for the remaining 45 s of the test.

| Option | Result |
|---|---|
| One thread per name | Necessary, but a dropped query still costs 5 s, and a failover needs several in a row |
| Always connect to the cached address, and refresh it in the background | Rejected: the first call to every restarted pod would go to its old address, and time out |
| Nodes publish their IP addresses in the placement | Rejected: Debian resolves a machine's own name to 127.0.1.1, and a source address may be that of a NAT gateway |
| Wait 50 ms for a fresh answer, then use the cached one, and change over if a different answer arrives | Chosen. Writes paused for 2.8 s, snapshots for 2.9 s and lookups for 0.8 s, with a failure timeout of 3 s |

A stale answer is safe only because of the identity check. The cache survives any failure of a query, even "no such name", since the C library may report that
for a search domain after the real name has timed out.

A failover opens connections that never existed, so a node resolves each member's name when it sees a new incarnation, and each metadata member's at its start.
That is P² queries in a cluster, so a node starts at most 8 per second, and later refreshes one name per 10 s. With 1,000 nodes, the cache
is therefore complete only about 2 minutes after a start (computed, not measured). The connections between etcd members use Go's resolver, and are not covered.

## A wrong clock with TLS

A node whose clock is outside the certificates' validity period can open no connection, so it cannot report its clock. The coordinator therefore calls each member that is
down, and `status` shows the outcome. The alert `certificate_expired` for a certificate that is valid by the caller's clock identifies the cause.
OpenSSL sends the unspecific `bad_certificate` if its clock is behind, so a verification callback maps that case to the same alert.

Accepting expired certificates just far enough to exchange the time was rejected: it would run protocol code for an unauthenticated peer.
