# Measure the relatives of the storms, and what a writer sees

## Problem

The benchmark generated each storm in one form, and the engine passed those. Scripts outside the project showed that close relatives cost 10 to 450 times
as much. The benchmark also timed a write from its acknowledgment, so a cluster that refused a storm would have looked as good as one that absorbed it.

## Scenarios

A scenario is useful only if it shows the fault. This is one run of the engine of release 0.1.0, on a loaded machine:

```sh
snapknn bench --nodes 3 --threads-per-node 1 --users 20000 --items 100000 --inserts 500 --metric inner_product --verify-every 10 \
  --viral-items 10000 --hot-item-limit 10000 --identical-users 20000 \
  --scenario viral-slow,viral-copies,viral-over-limit,zero-users,rewrite-users,identical-users,one-hot
```

| Scenario and stage | CPU time over steady | Users searched |
|---|---|---|
| `viral-slow`, takedown | 4.1 | 10.2% |
| `viral-copies`, oldest 1% | 10.4 | 6.6% |
| `viral-over-limit`, takedown of one item over | 3.8 | 6.6% |
| `zero-users` | 43.7 | 5.1% |
| `rewrite-users` | 42.4 | 100% |
| `identical-users` | 11.4 | every new one |
| `one-hot` | 12.4 | 20.5% |

The stage with exactly `--hot-item-limit` items was meant as the cheap case, but it was not hot either: 16 ordinary items were hot already. So the scenario also has a topic
of half the limit.

## Timing a write

`end_to_end_*_ms` starts when a write was due, not when it was sent, because a slow write delays the sending of the next ones.

One thread used to wait for a publication, then for the writes in flight, and then read the sample. With paced writes the second wait can last seconds, which would have been
added to the next publication's time. The checks now run on another thread. They may then find their snapshot displaced, so a paced stage can have fewer samples.

## The cost of an exclusion

The figures per exclusion are differences from the steady stage. With 2,000 exclusions per snapshot they were noise: from -6 to 11 µs, and from -140 to 131 bytes.
They need a rate at which exclusions dominate. One run on a loaded machine gave 10.4 µs, 46 bytes and 0.0098 refills per exclusion:

```sh
snapknn bench --nodes 3 --threads-per-node 1 --users 100000 --items 600000 --inserts 500 --exclusions 100000 --snapshots 20 \
  --verify-every 10 --memory-limit 1500MB --scenario consume
```

## Resuming

Saving the generator's state was the alternative to `--resume-after`. It fails for a run that is interrupted within a snapshot, which is the likely reason to resume.
Sending the whole sequence of changes again gives the same state whatever part had been written. `bench` replaces and removes rows, so resuming must never touch other data:
it marks an empty cluster with a source offset, and resumes only where it finds that mark.

The expected item set was one bit per item, which is 250 MB per sample at 2 billion items. It is now a set of ID ranges, so a sample can be a small file.
