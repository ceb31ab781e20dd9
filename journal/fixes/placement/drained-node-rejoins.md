# A drained node rejoined at a restart

**Found by** the simulation, and then by a model reviewer of the tests' history. Seeds ended with a member that was down for good: a drained node had restarted and rejoined just before its machine was
discarded. The simulated operator was taught to drain such a node again, and the manual came to say that every start rejoins. So a reboot or a service manager could undo a drain, and
an operator who discarded three drained machines could lose acknowledged writes.

**Cause.** The placement retired one process, by its incarnation, and not the node's name.

**Fix.** A drained name stays out until `snapknn undrain`. The stored flag is the same, so the format is unchanged. An undrain needs a running process, since a member that is down counts against the
majority. It checks the node's memory as a join does, and one that was sent before the last drain request is refused. `drain` now waits until the status names the node as drained, instead of until it omits it.

**Rejected.** Letting an empty directory rejoin, as the first design did: a machine with an ephemeral disk has one after every reboot. A marker in the directory: a node that is drained while it is down never gets it.

**Tests.** `SegmentSafetyTest.DrainedNodeStaysOutAfterRestarts` and `test_drained_node_rejoins_only_after_undrain`, which fails on release 0.4.0. The simulated operator drains once again, restarts some drained nodes, and undrains others.

**Cost.** One more command to reuse a name.
