# Expire times written as YYYYMMDDHHMMSS never expired

**Found by** a model tester of the clients. `import` read 20270109120000 as Unix milliseconds, which is in the year 2612.

**Cause.** The checks of units accept every number from September 2001 to the year 9999.

**Fix.** `import`, the Python client and the Kafka example refuse 14 digits that spell a time in the years 2000 to 2099. `restore` is exempt, and so is an
`expire_times.npy` whose checksum is in the manifest beside it. Nodes still accept such numbers, because stored times must stay restorable.

**Unchanged.** With milliseconds, the number is after the year 9999, and was already refused. YYYYMMDDHHMM is below 10^12: a cluster on Unix time refuses it.
On any other cluster it is a valid replay time, and it blocks snapshots on Unix time.

**Tests.** `test_calendar_number_is_refused_before_any_write`, `test_python_client_refuses_calendar_number` and two new cases of
`test_expire_times_of_messages_apply` failed before. `test_stored_calendar_number_survives_restore_and_import` covers the exemptions.

**Cost.** 0.3% of the milliseconds in the years 2603 to 2635 are refused. An import of an export reads its expire times once more.
