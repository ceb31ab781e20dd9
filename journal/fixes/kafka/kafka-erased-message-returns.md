# The Kafka example kept invalid messages of deleted users

**Found by** a model tester of the clients, in two ways.

| Symptom | Cause | Fix |
|---|---|---|
| A delayed second consumer stored a message again after its tombstone | It acted on a stale offset, and then skipped the applied tombstone | The erasure keeps the message's fingerprint, in the same transaction, and an insert skips those |
| The tombstone `user:007` erased nothing | The key was rebuilt from the ID | The message's own key is erased too |

Reading the cluster's offset inside the insert's transaction was rejected: the other consumer erases before it stores its offset, so the race would remain.

**Tests.** `test_delayed_consumer_stores_no_erased_message` and `test_tombstone_with_a_padded_key_erases_its_invalid_messages` failed before.

**Cost.** The database keeps one integer per erased message.
