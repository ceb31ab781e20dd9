# The ARM build

## Problem

Many rented cores are ARM, and the sources had SSE2 intrinsics outside the kernels. A node of another architecture must give the same scores bit for bit, or ties would depend on which node computed them.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| The dot product extension multiplies two signed or two unsigned factors, and the filters have one of each | `AddProducts` removes the offset from the query's word, once for four columns. The sums that would cancel the offset are then 0. Squares use `udot` | Two `sdot` per product, or `usdot`, which Neoverse N1 lacks |
| Three uses of `pmovmskb` and `movmskps` | One function on the compiler's vectors of booleans (`base/lane_mask.h`) | A second set of intrinsics for each |
| `target_clones` names x86 features | The build defines it away, as for the thread sanitizer | A macro at each use |
| `char` is unsigned on ARM | `-fsigned-char` | An audit of every use |
| The libraries | Debian's arm64 packages, unpacked into a sysroot | Multiarch packages, which change the system |

The canonical score needed no change, since it uses only correctly rounded operations in a fixed order, and contraction is off.

## What remains

Everything ran under qemu-user, so the tile size and the planner's costs are untuned guesses for NEON, and no test has seen a weak memory order.
