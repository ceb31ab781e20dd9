# Leads that nobody has followed

Model testers of releases 0.5.0 and 0.5.1 reported these. None was repeated with a control, and none has a test.

| Lead | Evidence |
|---|---|
| With an abandoned export and a coordinator crash every 3 s, a deleted user remained after 170 s under an erase timeout of 30 s, and `problems` did not say so | Observed. A pin does not age while no coordinator serves calls |
| A long export's cached buckets may keep deleted users beyond a very short erase timeout | From the code |
| `import` and the Kafka example do not detect `ttl=7D`, `ttl=24H` or `ttl=1 mon` within unread text | Observed |
| Cancelling `drain --copies 2` while another node is down stops writes without a warning | Observed |
| With unequal disks, the outage of a failure domain halves `disk_capacity_used`, which may admit too much | The gauge was observed |
| Periodic batches quarantine and readmit a small disk repeatedly: 21 epochs in 200 s | Observed |
| A metadata member with syncs of 600 ms did not rejoin within 90 s | Observed in both releases |
| A quarantined node of 100 MB reached 106 MB when its hung disk resumed | Observed once |
| Of 200 Kafka partitions, some stayed unread for 90 s | Observed with a mock broker on a loaded machine |
| `GONE` after a revoked pin may lose its explanation in a failover | Unconfirmed |
| Six slow HTTP uploads were closed without a readable status | Observed |
| Nodes cannot return to release 0.1.0 once the metadata members are upgraded | Observed |
| `import` accepts an unread column `delete_at` of calendar numbers, and the texts `OrderedDict([('ttl', '60')])` and `b'{"ttl": "60"}'` | Observed |
| With slow disks on all three nodes, 11 to 19% of the lookups fail | Observed in both releases |
| At 21 s per reply, the Kafka example applied nothing in 360 s | Observed once |
| Seed 211 of the simulation has 279 epochs for 12 items, 45 of them in 12 s without a fault. `ShardMoves::IsSwitchDue` may rebalance in small batches. The seed took 42 CPU seconds, and over 300 under the address sanitizer, whose limit is now 1,200 | Observed; the cause is unconfirmed |
| Without enough CPU time, the fault scenarios time out in their load, before any fault, and coordinators lose their witnesses. With eight scenarios on seven cores, 6 did so, and 5 of release 0.7.1. A host that withheld 40% of the CPU time had the same effect | Observed in both releases |
