# The filter: unit-direction codes with a scale per row

## Problem

The unpruned pair work is 6e11 per snapshot at slice 0.01, so the filter sets the cost on any data that does not prune. It must never
drop a hit, and must survive outliers, offsets and bursts.

## Codes

Three encodings were worked through before writing one.

| Encoding | Test | Why not |
|---|---|---|
| One global scale, clamped | Integer only, margin sqrt(w) by the triangle inequality | The margin is 8 code units; a ball on separated data is about 30, which gives roughly 17 candidates per hit. A burst falls into one code |
| One scale per cell for both sides | Integer only | A user far from a tight cell is clamped, which loses the cross term that ranks the burst |
| Length and direction of each residual | Convert, multiply, fused multiply-add | Chosen. It costs two more operations on the multiplier ports per 16 pairs, so its ceiling at 64 dimensions is 16/18 of the roofline |

With the last one the error bound is one integer per probe, added to the accumulators for free, and no error term is stored.
All metrics are rewritten as a Euclidean test, so a prefix needs no tail norm.

## Measurements

`kernel_benchmark`, one Zen 5 core on a shared machine, billion pairs per second. The roofline was measured in the same run.

| Version | Roofline | 64 wide | 32 wide | 16 wide |
|---|---|---|---|---|
| One branch per probe, values kept for the masks | 5.7 | 4.08 (72%) | 6.7 | 10.0 |
| One branch per block, terms read from memory, masks recomputed on a pass | 6.0 | 4.95 (82%) | 8.6 | 13.1 |

The first version's inner loop was already clean. The compiler had hoisted the eight vectors of scales and biases across the probes and
then spilled them, which the assembly showed and the source did not. A first run of it read 3.08 while other work shared the core;
only ratios within one run mean anything here.

## A wrong guess

The rotation was going to be in float32. Its worst-case error, d^1.5 * 2^-24, needs a margin of about 1e-3 of the squared length, which
would have disabled the filter inside any burst tighter than 1e-2. It runs in float64 instead.
