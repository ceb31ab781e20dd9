# Many threads, or one large index, exceeded the memory limit

Model testers had listed both as leads. The seeded storm test reproduced them on one node of 100 MB, in plain loads. These are single runs.

| Shape | Peak before, MB | After |
|---|---|---|
| 64 threads, dimension 64 | 104, at 18% of the capacity | 84 |
| 64 threads, dimension 1,024 | 131, at 18% | 90 |
| Dimension 1,024, ten users per item, full | 101 | 94 |

## Causes and fixes

Each compute thread has its own allocator cache and task buffers, which take 1 to 3 MB. The default is one thread per core, so a small container on a large machine got too many.
A node now uses at most one thread per 50 MB of its limit. Dividing each task's row count by the thread count would have left the caches and stacks.

The training sample, the insertion batch and the rebalanced subtrees of an index were bounded in rows, up to 65,536. Each now takes at most a 32nd of the limit.

## Tests

`test_storms_with_many_threads_on_a_small_node` and the slow `test_storms_on_a_node_that_one_index_fills`. `BoundsEveryRowWithSmallBuffers` checks the index itself.

## Cost

A node with little memory uses fewer cores. At a high dimension, its indexes have fewer clusters and less balanced trees, so they prune less. Neither was timed.
