# Garbage collection discarded a plan

Reading the round driver suggested two ways to lose segments. `tests/scenarios/gc_generation_test.cc` tries both. Neither loses data, and the first lost a plan.

## A region map that is stored but not adopted

The GC generation waited for checkpoints and delta runs, but not for the replanner. On full disks it advances once per failure timeout, and an uncommitted segment is deleted after two generations.

With a generation every 200 ms and disks that take 1.2 s, two of three seeds lost the plan. No placement referred to a deleted map, because `Transaction::AdoptSegment` refuses a closed generation.
That refusal failed the epoch and dropped the plan, so `KNN.ADMIN REPLAN` answered `OK` and changed nothing.

| Option | Verdict |
|---|---|
| Plan again after the refusal | A disk that stays slow would repeat it forever |
| Add the replanner to the driver's list of writers | The next writer would be forgotten too |
| A writer holds its generation (`coordinator/state/gc_holds.h`) | Chosen. The generation can still advance once during a hold |

## A checkpoint beside a compaction

The driver chooses checkpoints, awaits the commit step, and only then marks them as running. The guess was that a compaction could start in between. It cannot: only the driver starts compactions,
a spawned task runs until it first suspends, and a compaction marks itself before that. No round runs during a pass that reclaims space.

The coordinator now checks this invariant. It held with all checkpoints due after every round, an erasure pass every 4 s, and slow compactions.
