# Future times under a name with another unit were dropped

**Found by** a model tester of `import`, as a lead. A column `end_micros` of future Unix seconds was accepted unread, so its items never expired. The same values were refused under the name `c3`.

**Cause.** A unit in the name excluded all smaller numbers, so that an offset such as `clip_end_micros` is no time.

**Fix.** If the name has only words for an end and a time, such numbers count as under any other name: by majority, and up to five years ahead.
Doing so for every name was rejected: today's Unix seconds are half an hour in microseconds, so `episode_end_us` would be refused.

**Tests.** Three new cases of `test_expire_time_in_an_unread_column_is_not_dropped` failed before. `test_table_without_expire_times_is_accepted` has the offsets that must still load.

**Cost.** A column `end_us` whose offsets mostly lie between about 30 and 33 minutes needs `--ignore-column`.
