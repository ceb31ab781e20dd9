# The Kafka example misjudged values with a type key

**Found by** a model tester of the connectors.

**Symptom.** An item with `{"key": "exp", "value": {"intValue": "..."}}`, or with an entry that had both a `key` and the `name` `ttl`, never expired.
An item with the label `{"key": "expired film", "value": {"doubleValue": 0.9}}` was stored as invalid.

**Cause.** A key that only states a type became part of the field's name, and `exp` counts only at the end of a name. A nested object fell back from the pattern
for entries to the wider one for fields. `name` was read only if `key` was absent.

**Fix.** Type keys leave the name as it is, nested objects keep the pattern, and both `key` and `name` count. Accepting `exp` anywhere in a name was rejected, because `{"exp": {"variant": 3}}` is an experiment.

A model tester of that fix found that `{"ttl_days": 0.5}` inside an entry's value now passed. A nested key that itself names an expire time gets the wider pattern again.

**Test.** `test_only_fields_with_a_time_make_an_item_invalid`. **Cost.** Such items are now invalid messages.
