# The window of a replayed item, and idle fetches

The cluster starts a window when it admits an item, so a replay restored expired items. The consumer now sends the message's timestamp plus the
window as the expire time. A future timestamp is not limited to the present, because each replay would then extend that item's lifetime.

Every refresh also read each partition from its start, to recognize a recreated topic. The consumer now repeats that only if the topic has no ID
and new messages have arrived.

## Compacted topics

This was analyzed, not reproduced. A consumer that is behind can miss a tombstone. It sees only a gap in the offsets, which transaction markers
and harmless compaction leave too, so it cannot stop at one. docs/manual/kafka.md names the topic settings that prevent it.
