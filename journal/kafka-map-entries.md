# The Kafka example skipped items with two hashtags

A model tester of the clients produced an item with `"hashtags": ["deadline", "2027"]`, which was stored as invalid. Items with `expTimeMs` or `[{"Key": "ttl", "Value": "60"}]` never expired.

Every list of two values counted as a map entry, and the patterns of names and entries were narrower than the importer's. A pair now counts only inside a list and with a time as its
value, and the patterns agree with the importer's.

The test is `test_only_fields_with_a_time_make_an_item_invalid`. There is no cost.
