# A trailing transaction marker was not passed without a checkpoint

## Problem

`test_stored_offset_passes_a_transaction_marker` timed out once on a loaded machine. Its first consumer was killed after it had stored the offset, but before its first checkpoint.
The next consumer therefore sought the stored offset instead of the last applied message. Only a marker followed, and the consumer trusts its position only once a message has followed the seek.
The stored offset stayed before the marker, so retention of that marker would have looked like the loss of a message.

## Decision

The end of the partition counts like a message: once it follows the seek, everything before the position has been delivered. Seeking one offset earlier was rejected, because that offset can be a marker too.
Reading the log from its start costs days of messages. The new test stores an offset without a checkpoint, and fails without the fix.
