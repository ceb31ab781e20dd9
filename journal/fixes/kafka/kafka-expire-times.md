# Expire times in Kafka messages

**Found by** a model tester of the connectors: 100 of 100 items whose messages had `expire_time_ms` never expired, and nothing was logged.

**Cause.** The example ignored every field that it did not know.

**Fix.** It applies the field. A time in another unit, or in a field with a similar name, makes the message invalid, so it is kept in the database and logged. `EXPIREAT` covers all items of a request
and has no value for "the window", so on a cluster with a window, the request ends where items with and without a time alternate.

A first version looked only at names. Its reviewer showed that it refused `"is_expired": false`, and missed `ttlSeconds` and times in lists or JSON text. The check now uses the names of `import`, searches every level, and
needs a number, a duration or a date.

**Test.** `test_expire_times_of_messages_apply` and `test_only_fields_with_a_time_make_an_item_invalid`, which failed before.

**Cost.** In that case, up to one request per message. A replay with times before September 2001 cannot use the field.
