# A PROXY header shifted every reply by one

**Symptom.** Behind a load balancer that sends a PROXY line, a pooled client got the previous user's list for every lookup.

**Cause.** The line parsed as an inline command, and got `ERR unknown command` on a connection that stayed open. The parser recognized other protocols only by control characters and by HTTP's request line.

**Fix.** Client libraries send only arrays. So an unknown inline command closes the connection, unless the last known command was inline too, as in a terminal.
That also covers the greetings of SSH and SMTP, and the surplus arguments of an array whose count is too small, which shifted the replies in the same way.

| Rejected option | Reason |
|---|---|
| Recognize the word `PROXY` | It leaves every other text handshake |
| Close after any unknown inline command | A typing error would end an interactive connection |
| Skip the header | The node uses no client address, and with TLS the header precedes the handshake |

**Cost.** A typing error in the first line of an interactive connection closes it.

**Tests.** `RunsNothingAfterTheHandshakeOfAnotherProtocol` and the two tests after it in `resp_connection_test.cc`.
