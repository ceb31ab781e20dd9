# Further spellings of unread expire times were dropped

A model tester of `import` loaded tables whose items then never expired, with exit status 0.

| Input | Cause | Fix |
|---|---|---|
| `end_ts` with future times and one placeholder such as 1 | An end name required that every value is a time, instead of a majority | Either rule suffices |
| `scheduled_removal` | It counted as a start | An end word outweighs a start word |
| `end_micros`, `end_usec`, `EndUnixNano`, `end_seconds` | The unit was no time word | The units are listed, and bound the numbers as `us` and `ns` do |
| An attribute after `title="a b"`, `- ttl: 5`, `cache.ttl=60` | The text before the key counted as prose | `IsFieldStart` accepts these, and a key may have dots |
| `url=https://a/b,ttl=60` | Only a space, a quote or `<` ended a URL | So does `,`, `;` or `\|` directly before a key, except in `&amp;` |
| `TTL=60`, `ExpiresIn=60` | An identifier had to start in lower case | `IsIdentifier` accepts both |

No attempt failed. The tests are `test_expire_time_in_an_unread_column_is_not_dropped` and, for prose and signed URLs, `test_table_without_expire_times_is_accepted`.

The cost is that a URL with `;expires=1900000000` now needs `--ignore-column`; the time was not measured. A minority of future times beside numbers that are no times is still accepted, since `position_end` looks the same.
