# Three reads of the Python client failed after a switch

Independent model testers of the clients and of the operator's procedures found them.

| Failure | Cause | Fix | Test |
|---|---|---|---|
| `MovedError` once the user's destination had been drained | Only that one endpoint was looked for in the standby | Any destination in the source's status identifies the cluster | `test_switch_is_followed_if_the_destination_has_left_its_cluster` |
| `UnavailableError` at once if the standby was briefly down | Its first connection had no retry | It is retried until `retry_timeout` | `test_first_connection_to_the_standby_is_retried` |
| `InvalidError` for a vector of the new dimension | The query was checked against the old cluster | It is checked against the serving one, and an invalid query first looks for a switch | `test_search_by_vector_follows_a_switch_to_another_dimension` |

Only failing reads send more requests. A client still raises `MovedError` once every destination has left its cluster.
