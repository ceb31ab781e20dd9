# A tombstone left the invalid messages of other partitions

An independent model tester of the connectors moved a user's key to another partition, and deleted the user. Its invalid message, with its vector, stayed in SQLite.

`erase_invalid_messages` selected by source, since offsets order only one partition. It now also erases the rows of other sources whose timestamp is at most the tombstone's.
Erasing all of them would let a replay delete the messages of a recreated user. The test is `test_tombstone_erases_the_earlier_invalid_messages_of_other_sources`. There is no cost.
