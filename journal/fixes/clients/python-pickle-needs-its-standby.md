# A pickled client could not be loaded without its standby

An independent tester of the fixes pickled a client after a switch, rolled the switch back, and stopped the standby. Each load then waited for `retry_timeout` and raised `UnavailableError`. The client of 0.7.1 passed.

Since a pickle names the cluster of its bound, `Reader.restore_state` insisted on connecting to that cluster.

It now tries once, and otherwise starts with a default lookup at `endpoints`, bounded by the newest snapshot that it has read. That cluster answers `MOVED` if the standby still serves.
The test is `test_pickled_client_loads_without_its_standby`. The cost is the failed connection attempts of one constructor.
