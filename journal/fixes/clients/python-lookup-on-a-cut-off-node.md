# The Python client returned removed items from a node that was cut off

An independent model tester of the clients cut one of four nodes off, removed an item, and let idle clients with default settings read 15 s later. Those that reached that node returned the item,
also after a switch to another cluster.

After its first lookup, the client sent `MINSNAPSHOT` with its own bound, which any node answers from the newest snapshot that it knows.

It now sends default lookups, and `MINSNAPSHOT` only once a survey of the nodes has shown an outage and no fence. [The design](../../design/python-reads-in-outages.md) has the options and the cost.
The tests are `clients/python/tests/test_readers.py` and `tests/tools/test_python_outages.py`.
