# Exclusions that ended exceeded the memory limit

## How it showed

Model testers of the engine and under stress sent one `EXCLUDE` of 8 MB whose pairs each evicted an older one. Nodes with a limit of 300 MB reached up to 1,262 MB, and
under a container's limit each recovery repeated the round. Deleting users and writing them again in one round did the same.

## Cause

An item that is no longer excluded must be scored, and each request for a score carried the user's whole vector. These messages could not spill, and the receiver read as many
item vectors at once. The size of a round accounted for evictions, but a round took at least one whole write, and counted nothing for cleared exclusions.

## Fix

A node sends such requests for about a 32nd of its limit per round. The remaining users become pending, and their searches are bounded anyway. The requests for seeds, 24
per moved user, had the same fault and get the same budget. One item's primary may get the requests of all nodes, so they also spill, and are answered in pages.

Sending each vector once per destination was rejected: with more nodes than evicted IDs, it saves nothing.

## Test and cost

`test_exclusions_that_evict_older_ones` in `tests/regression/test_round_memory.py` reached 429 of 150 MB on 0.3.0. The testers' writes now reach 189 to 214 of 300 MB. A
user beyond the budget costs a search and a new list, or a search without a seed.
