# Unread fields were dropped without a word

An independent model tester of the connectors sent an expire time as `delete_at`. The item never expired, and the log was empty.

Only [listed names](../../design/unread-columns.md) make an item invalid, and unlike `import`, the consumer reported no others.

It now logs each unread top-level field once per message type, and still reads no values. The test is `test_each_unread_field_is_reported_once`. The cost, a set difference per message, was not measured.
