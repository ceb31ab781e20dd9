# Client buffers, JSON and payload copies

Timings come from a 32-core machine with a load average of 25 to 80.

## Unread replies

Replies were counted only once they existed, so 250 clients that each asked for 10,000 lists and read nothing exceeded the 1 GiB limit several
times. A reply is now charged at its largest possible size before it is computed. The same load grows the nodes by 790 to 900 MiB (two runs
per protocol). Reading the code for the same kind of fault found more uncounted memory: partial inline lines, a write that waits behind another
command, and the sent part of a large reply.

- **Waiting instead of `BUSY`** was rejected: slow readers would hold every large lookup until their stall timeout.
- **Refusing only large requests** is no bound, since 10,000 connections may each hold several small ones. Large requests get three quarters of
  the limit, and at the limit a connection that holds over 4 KiB is closed.
- **A strict limit** would refuse a valid request forever on a small node. One connection is charged at most 5/8 of the limit, so such a request runs alone.

## Large lookups

With 64 connections that look up 10,000 users each, the lists of all of them were in flight between nodes at once, and a fixed timeout of 1.5 s
declared healthy peers unreachable. Large lookups now run four at a time, in slices of 256 users, and the timeout restarts while a peer
answers earlier batches. The two changes were measured together, for 8 s:

| | Large lookups answered | Failed | Single lookups answered | Slowest single lookup |
|---|---|---|---|---|
| Before | 291 | 63 | 10 of 11 | 1.6 s |
| After, two runs | 723, 486 | 0 | 3,201, 1,558 | 0.1 s |

Reading spilled lists first put a coroutine around every lookup between nodes. With 4 nodes and no pipelining, a lookup then took 28.6 µs of the
event loops against 20.1 for commit b9c0f8e. With a callback, and a coroutine only for blocked lists, it took 25.2 against 23.8 (medians of seven
alternating runs). Over depths 1, 16 and 64 on 1 and 4 nodes, the medians remained 3% to 17% above that commit's, with overlapping ranges. That
includes the new row store, and needs an idle machine to resolve.

## JSON

Boost.JSON 1.81 keeps only the last of repeated keys, rounds numbers inexactly, and builds a tree of 3.2 million values for 50,000 items.
simdjson's On Demand reader visits each field once. `bench/compare_write_protocols.py` gave these medians of five writes, in ms:

| | RESP, 13 MB | HTTP, float32 digits, 36 MB | HTTP, float64 digits, 64 MB |
|---|---|---|---|
| Boost.JSON, load 33 | 118 | 781 | 922 |
| simdjson with `std::from_chars`, load 33 | 71 | 261 | 275 |
| Boost.JSON, load 63 | 130 | 597 | 828 |
| simdjson with its own `get_double`, load 63 | 128 | 384 | 441 |

HTTP still takes three times as long as RESP. Converting the numbers is 86% of the reader's time.

- **simdjson 3.0.1 misreads** a number below 1 with over 19 significant digits, without an error. The comparison with NumPy caught it. Longer
  tokens go to `std::from_chars`.
- **Wrong guess:** `get_double` would be three times as fast as `from_chars`. In profiles, it took the conversion from 150 to 100 ms per write.
- **Not built:** converting on several threads. It saves no CPU time, and would occupy the threads that read spilled lists.

When `openapi.json` outgrew 16 KiB, its HTTPS test hung: with Beast's `ssl_stream`, the header arrived and the body never did. Asio's own stream sends it.

## Copies in net/

A sent payload above 16 KiB was already shared, not copied. A received one was copied once, out of a 64 KiB read buffer. `net_benchmark`, with the
node's allocator settings, gave these CPU times per request for both ends, as the median and range of nine alternating runs:

| Variant | 1 MiB (µs) | 16 MiB (ms) |
|---|---|---|
| Reads of 64 KiB, copied | 547 (271 to 612) | 20.0 (15.7 to 53.2) |
| Reads of 256 KiB, copied | 288 (258 to 325) | 7.1 (6.1 to 10.5) |
| Reads of 256 KiB into the payload | 266 (237 to 273) | 7.3 (6.6 to 13.9) |

The gain comes from the larger reads. The copy itself had 5% of the profile, and `std::string` zeroes the space instead. The last variant was adopted
because it enlarges only the reads of one large payload; a larger buffer would also let a pipeline hold the event loop four times as long.
