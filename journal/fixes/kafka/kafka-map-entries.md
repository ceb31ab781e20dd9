# The Kafka example skipped items with two hashtags

A model tester of the clients produced an item with `"hashtags": ["deadline", "2027"]`, which was stored as invalid. Items with `expTimeMs` or `[{"Key": "ttl", "Value": "60"}]` never expired.

Every list of two values counted as a map entry, and the patterns of names and entries were narrower than the importer's. A pair now counts only inside a list and with a time as its
value, and the patterns agree with the importer's.

A model tester of that fix showed that its stricter pattern let `7 days`, `24h0m0s` and nested values pass, so entries are searched at any depth again, with more units. The tester also noted
that `{"name": "expiredfilm", "value": 120}` and `exp_time_us` now make an item invalid. That stays: they cannot be told from a duration, and an invalid message is logged and kept.

The test is `test_only_fields_with_a_time_make_an_item_invalid`.

The cost of the deeper search was not measured.
