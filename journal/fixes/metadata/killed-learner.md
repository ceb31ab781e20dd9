# A killed learner was taken for a copy of the cluster

## How it showed

A model tester killed five members while one of them was catching up as a learner. After their restart they reported a copy of the cluster, and never recovered.

## Cause

The learner's replica had the new generation's ID, but its log still ended in the terms of the previous one. Another member had those terms with the old ID.

## Fix

A learner that has not served reports no generation ID. Comparing its current term with that of its last entry covers the replicas of 0.3.0, but is not
enough alone: etcd writes the entries before the term.

## Tests

`MemberDirectoryTest.LearnerThatEndsInAnEarlierGenerationIsNoCopyOfTheCluster`.

## Cost and limits

One more field in each replica's file.
