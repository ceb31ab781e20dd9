# A compacted tombstone leaves a recreated user's filter (open)

An independent model tester of the connectors deleted and recreated a user while the consumer was down, and compacted the topic. The new user kept the old filter and exclusions.

The consumer sees only a gap in the offsets. The log is the same whether compaction removed a tombstone or an older update of that user, so no rule gives the right state in both cases.

| Option, none of which was built | Why not |
|---|---|
| Drop the filter and exclusions of each user after a gap | It loses acknowledged exclusions in the common case, an update |
| Exit at any gap | Transaction markers leave gaps too, and so does every first load of a compacted topic |
| Exit only at a gap of compaction, after the first load | It needs raw `Fetch` requests to see the markers, and a stored end of the first load. It remains possible, but repairs nothing |

`tests/known_issues/test_kafka_compaction.py` shows the fault. A `min.compaction.lag.ms` above the consumer's lag prevents it.
