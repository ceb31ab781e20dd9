# Where the time goes at full size

## The question for separate machines

At 300M users and 2B items, how much of each phase is computation, transfer, disk and waiting, and why are the last machines last?
[The run of 0.6.0](full-size-run.md) recorded only the coordinator's time per phase, so it could not separate a slow host from more work. One machine cannot answer it: the data needs 1.6 TB of memory
and 10 TB of disk, and 70 local nodes have a lag of 0.3 s, without a tunnel or stolen time. The run also gives the first full-size figures of the standby copies and of the fixes since 0.6.0.

0.6.0 needed 9.16 TB, or 90% of the disk capacity of 424 machines. The items on the backups add about 0.65 TB, so 450 machines are at 90% of the disk capacity and 75% of the memory capacity (arithmetic).

## The table

Release 0.7.0 ran on 450 machines of one core, with `separated` data and [step traces](../../docs/benchmarks.md#step-traces). The times at which half, 90% and all machines had finished are sums over the steps.

| Phase | Took, s | Limit, s | Half; 90%; last, s | Up to the 90%, in %: computing; sending; disk; stolen; waiting | Why the last were last |
|---|---|---|---|---|---|
| Item load | 1,296 | 59 | 259; 457; 1,243 | 18; 25; 0; 7; 51 | Stolen time 43%, other slowness of the host 32%, waiting for a peer 17%, more work 7% |
| Two rounds of the join, of 6.7M users each: the mean | 55.5 | 8.4 | 21.0; 31.0; 55.4 | 53; 9; 0; 4; 34 | More work 37%, other slowness of the host 31%, stolen time 21%, waiting for a peer 9% |

The load's limit is four transfers of each item at the measured 103 MB/s per core, plus 3 µs of indexing. The join's is its scanned pairs at 6 billion per second and core, plus three transfers of each list.

## The question for a tenth of the size

The full-size run ended in the join, so the table lacks the steady snapshots and the storms. Where does their time go with the full size's rows per node, on real disks and links? One machine cannot hold those 160 GB of memory and 1 TB of disk. 45 machines are the fewest that stay below 90% of the disk capacity.
