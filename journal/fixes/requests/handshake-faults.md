# Three faults at the start of a connection

**Found by** model testers of the clients, as leads from reading the code.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `HELLO 2 AUTH user password SETNAME` failed, but authenticated | Each option took effect as it was parsed | The role changes with the reply | `FailedHelloDoesNotAuthenticate` |
| An inline command before `AUTH` could have 256 KiB | Only arrays checked the connection's limit | Lines check it too | `LimitsAnInlineCommandBeforeAuthentication` |
| An HTTP/1.0 client that asked for keep-alive hung | The node kept the connection open without saying so, and the client waited for its end | The reply has `Connection: keep-alive` | `test_http_1_0_client_is_told_that_the_connection_stays_open` |

**Cost.** None.
