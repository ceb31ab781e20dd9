# Parsing text took several times its size

**Found by** model testers of the clients and under stress. One valid JSON write of 24 MB took a node of 200 MB to 254 MB. A refused lookup of 50 MB, which needs only the read role, took one of 400 MB to 538.

**Cause.** simdjson first indexes the whole body, with 4 bytes per number and per comma. The body stayed allocated beside its parsed form, which grew by doubling, and lists of IDs were stored before their length was checked. `FORMAT TEXT` shared the second fault.

**Fix.** `protocol/json_scanner.h` splits the text on demand. No value is ever skipped, since unknown fields are errors, so the request's readers already check the grammar; Boost.JSON decodes escaped strings. Both text parsers release their input as they go,
grow their output without a second copy, and get `BUSY` above 94% of the limit. Surplus IDs are only counted.

| Rejected option | Why not |
|---|---|
| Charge the worst case | Seven times an eighth of the limit never fits |
| Give simdjson a few rows at a time | Finding the rows needs the same scanner |
| Boost.JSON's streaming parser | It fails on `NaN` as a syntax error, so the reply could not name the row and its ID |

**Tests.** `test_text_of_one_digit_per_component` and `test_json_with_too_many_ids` fail on 0.4.0. `test_malformed_json_*` pass on both parsers. The first scenario now peaks at 181 MB.
Its 155,000 rows exceed the capacity beside its 400,000 items (`test_json_rows_that_exceed_the_capacity`), so the slow case that requires their acceptance loads 380,000.

**Cost.** Numbers go through `std::from_chars` again, which [took 150 instead of 100 ms](../../design/front-end.md#json) per 50,000 items. The new scanner was not timed.
