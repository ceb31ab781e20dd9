# `snapknn lookup` exceeded the limits of one request

A model tester of the tools looked up 6,000 users at k = 256, and got `INVALID` for a reply above 16 MiB. The command sent all users in one request.

`Client::GetLists` now sends batches that fit both that limit and the one of 10,000 users. Later batches name the snapshot of the first. If it is gone meanwhile, the lookup starts
again within the retry timeout, unless the caller named the snapshot. No attempt failed.

Without `--count`, the batch size assumes the largest k, which saves a status request. 10,000 users therefore take three requests instead of one; that cost was not measured.

The tests are `test_lookup_above_the_limits_of_one_request` in tests/tools/test_feed_tools.py and `ClientTest.SplitLookupReadsOneSnapshot`.
