# The Kafka example kept a deleted user's invalid messages

A model reviewer of the promises listed this documented caveat as a leak: an invalid message can hold a user's vector, and stayed in the SQLite file after the user's tombstone.

The consumer now deletes the earlier rows with the tombstone's key before it stores the tombstone's offset. `secure_delete` overwrites their pages. A later invalid message stays,
since it may be the only record of a new registration.

The test is `test_tombstone_erases_the_earlier_invalid_messages_of_its_user`. Once the file exists, a batch with a user's tombstone costs one more SQLite transaction.
