# The Kafka example dropped expire times that import recognizes

**Found by** a model tester of the clients. Items with a future `end_ts` or `delete_at`, or with text such as `lang=en;ttl=3600`, never expired.

**Cause.** The example knew only the importer's list of names, and only JSON within text.

**Fix.** It also finds fields in other text, and future times under the name of an end. Refusing every unknown field was rejected, because it would skip ordinary items with a title.
The importer's rule for any other name needs the majority of a column, which one message cannot show.

**Test.** `test_future_end_times_and_fields_within_text_make_an_item_invalid` failed before. It also has prose and signed URLs that stay valid.

**Cost.** An item whose future end is no expire time needs `expire_time_ms`. The further search of each value was not timed.

A model tester then found two faults in that fix.

| Symptom | Fix | Test |
|---|---|---|
| A scene that ends after 3 s, in nanoseconds, looked like a future time in seconds, so its item was skipped | An end field of a list is an offset if any of its values is no Unix time. A lone value from 1.8 to 4.07 billion stays ambiguous, and needs `expire_time_ms` | `test_scene_offsets_in_nanoseconds_are_no_end_times` |
| Items with `end_micros`, `end_sec`, `show_until` or `end_ts.seconds` never expired | These names count too. Under a name in microseconds or nanoseconds, only those units do | `test_end_times_in_other_units_make_an_item_invalid` |
