# The Python client took a partition for an outage

An independent tester of the fixes cut a client and 2 of 5 nodes off. All 205 lookups in 41 s returned a removed item if another node had been down when the partition began, and had returned on the other side.
A firewall that rejects packets had the same effect. Without a routing table, the smaller side passed as well if it held a copy of every shard.

The survey compared its count with half of the *live* nodes of a stale table, whereas a coordinator needs a majority of *all members*. It counted a refused connection as a stopped node.
Without a table, it only guessed how many nodes its endpoint reached.

The client now needs an answer without a coordinator from half of all members. `KNN.NODES SURVEY` gives it their count, and the reports of those that it does not reach itself.
[The design](../../design/python-reads-in-outages.md#counting-all-members) has the options and the cost.

The tests are `test_minority_with_a_copy_of_every_shard_gives_no_answer` and the two after it in `clients/python/tests/test_readers.py`, and `tests/tools/test_python_outages.py`.
