# Durations within prose counted as fields

**Found by** a model tester of the [previous fix](durations-within-text.md), which caused all three symptoms.

| Symptom | Cause | Fix |
|---|---|---|
| The Kafka example set aside an item with the caption `He said, "deadline": 2 weeks, no more` | Any quoted key counted | Before one of the new forms of a duration, quotes count only within a container, as in `import` |
| Both programs refused a zero `Timedelta` | Only the type's name was matched | It needs a nonzero digit |
| `import` dropped `ttl=1e3s` | The new grammar had no exponent | Both accept an exponent |

**Tests.** The new texts of `tests/tools/durations.py`. The tests of both programs failed with them before.

**Open.** Both programs still refuse the line `TTL: 00:12:30` and `the_deadline_guy: 2 years, and I still watch this`. Each is also YAML whose key is an identifier, and accepting
that form would drop expire times without a trace. As in 0.5.0, the Kafka example, unlike `import`, also refuses prose with a quoted key before a single number, such as `"Deadline": 2h`.
