# Retention that emptied a partition went unnoticed

An independent model tester of the connectors let retention delete an unapplied takedown, the last message of its partition. The consumer went on, and the item stayed.

The stored offset was checked by a seek, which only a partition's first message caused.

A partition that ends without a message is now compared with its watermarks. If the offset is still in the log, only transaction markers and aborted messages follow it, so it advances to the end.
Their later retention then causes no false error. The tests are `test_retention_that_empties_a_partition_is_checked` and `test_stored_offset_passes_the_transaction_marker_of_a_partition_without_messages`.
The cost is one `KNN.OFFSET` per empty partition and verification.
