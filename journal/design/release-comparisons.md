# Comparisons of earlier releases

[docs/performance.md](../../docs/performance.md) has the current comparison, and [earlier-figures.md](earlier-figures.md) that of 0.5.1 and 0.6.0.

## Releases 0.3.0 and 0.5.1

The two ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores. Each cell has the median and the range.

```
snapknn bench --slice 0.001 --nodes 8 --threads-per-node 4 --workload overlapping --scenario steady --snapshots 5
```

| Figure | 0.3.0 | 0.5.1 |
|---|---|---|
| CPU seconds of the whole command, with its load, join and verification | 483 (477 to 515) | 514 (473 to 533) |
| Its duration, s | 32.3 (31.1 to 33.2) | 32.0 (30.8 to 36.1) |
| `user_writes_per_second` | 9,260 (8,926 to 10,286) | 10,702 (8,293 to 10,796) |

All differences are within the ranges. Other tenants of the host delayed four of the six runs.
