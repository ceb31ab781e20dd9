# The newest metadata stayed refused after a rollback

## How it showed

A model tester of the cluster's history started a node that had been down while the metadata was rolled back. After the newest directory was back, every
coordinator reported a rollback.

## Cause

That node won the election on the old metadata, and stored the first revision of its term. That revision is not in the right history.

## Fix

The coordinator stores the last revision that did more than start a term. The revision before its own term would not do: without a majority it resigns and
is elected again, so that one can be a term start too.

## Tests

`MetadataIntegrityTest.ResumesAfterATermHasStartedOnRolledBackMetadata` and `test_newest_metadata_is_accepted_after_a_rollback`.

## Cost and limits

None is known, since a term start changes no answer.
