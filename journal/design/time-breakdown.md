# Where the time goes at full size

## The question for separate machines

At 300M users and 2B items, how much of each phase is computation, transfer, disk and waiting, and why are the last machines last?
[The run of 0.6.0](full-size-run.md) recorded only the coordinator's time per phase, so it could not separate a slow host from more work. One machine cannot answer it: the data needs 1.6 TB of memory
and 10 TB of disk, and 70 local nodes have a lag of 0.3 s, without a tunnel or stolen time. The run also gives the first full-size figures of the standby copies and of the fixes since 0.6.0.

0.6.0 needed 9.16 TB, or 90% of the disk capacity of 424 machines. The items on the backups add about 0.65 TB, so 450 machines are at 90% of the disk capacity and 75% of the memory capacity (arithmetic).
