# Durations within text were dropped, and Dask's CSV files were refused

**Found by** a model tester of `import`.

| Symptom | Cause | Fix |
|---|---|---|
| An item with `{ttl=7 days}` in an unread column never expired, although `{ttl=7d}` was refused. The Kafka example had the same gap | A duration had to be one number and a unit's symbol | Both accept spelled units, several parts, `01:30:00` and ISO 8601. The rules that tell a field from prose are unchanged |
| A directory from Dask's `to_csv` was refused | Its files are named `0.part` | None. Reading such files was built and reverted: a model tester of that change showed that stale `00.part` to `11.part` then override the newer `0.part` to `3.part` of a run with fewer partitions. The refusal names the extension and loses nothing |

**Tests.** The texts of `tests/tools/durations.py` run through both programs, and those tests failed before. `test_csv_parts_of_dask_are_refused` imitates Dask's layout.

**Cost.** A table with a field such as `{deadline=2 days}` that is no expire time now needs `--ignore-column`.
