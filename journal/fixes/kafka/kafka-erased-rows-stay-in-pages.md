# Erased messages stayed in the SQLite file

An independent tester of the connectors stored 20,000 invalid messages and deleted 18,000 of their users. The file kept the whole message of 9 of them, and the key of 15.

`secure_delete` overwrites a deleted row, but apparently not the copies that splits and merges of pages leave in their unallocated parts. That cause was inferred, not traced.

A `VACUUM` now follows each erasure, before the tombstone is applied. `user_version` holds the number of erased messages that the last one has covered, so a crash repeats it, and
the next tombstone also cleans a file of an earlier release.

The test is `test_erased_messages_leave_no_copy_in_any_page`. The cost: a batch that erases a row rewrites the file, and any other batch with a user's tombstone counts the erased messages.
