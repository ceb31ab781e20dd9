# The change feed stayed with the old cluster

An independent model tester of the clients ran `follow_changes` in a cache invalidator that sent no lookups. After a switch, it went on with the old cluster's changes, so the cache kept removed items.

Only lookups get `MOVED`; `KNN.INFO` and `KNN.CHANGES` continue under every fence. The iterator also chose its cluster at the first `next`, not at its creation.

Each poll now sends one lookup, which is its cost. `MOVED` raises `GoneError`, with or without a standby, and `OFF` changes nothing, so a standby's feed can still be followed.
`get_changes` does the same lookup if the client has a standby. The tests are `test_follower_without_lookups_notices_a_switch` and the two after it.
