# `verify` reported missing users on exact lists

A model tester of the operator's tools ran `verify` on 1,100 users, and 20 of 30 seeds failed.

## Cause

Each shard had a quota. If the last shards had fewer users, the sample stayed short, which counted as an incomplete export.

## Fix

A second pass fills the sample with users that the quotas left out. A sample that is still short does prove that users are missing, so the check is unchanged.

## Tests

`test_verify_completes_its_sample_from_slightly_more_users` in tests/tools/test_transfer_faults.py.

## Cost and limits

A few small shards are read twice.
