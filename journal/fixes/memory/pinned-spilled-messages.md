# Rewritten items took a node above its memory limit

**Found by** the test of a total expiry, which failed in 4 of 16 runs: once the items were written again, a node peaked at 95 to 101 of 100 MB.

## Cause

I had guessed the matching of unbounded balls, or the pages of the replan. A heap profile at each new peak showed neither, but two other allocations.

| Allocation | Size |
|---|---|
| The prepare step read all `RemovedBalls` at once. They are a few IDs, but each shared a spilled message with new balls, and a batch keeps its whole message in memory | 16 to 22 MB |
| The planner's sample on the coordinator | 19 MB |

The first grows with the number of balls that one round changes, so any write that shrinks most balls could cause it.

## Fix

A kind that cannot spill is copied out of a spilled message. The planner's sample now follows the memory limit.

## Test and cost

`test_items_can_be_written_again_after_all_have_expired` checks the peak at its end again. Each such message is parsed twice, which was not timed.
