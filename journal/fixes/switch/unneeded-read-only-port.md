# The read-only port took another node's port

**Found by** an independent tester of the new switch. With two clusters on the ports 7001 and 17001 of one host, the first took 17001 while the second restarted, and answered its readers. The second never started again.

**Cause.** Every node bound its read-only port, and retried every second.

**Fix.** Only the target of a switch binds it, once per switch and start, and a failure refuses the switch. `cluster up` allocates only the ports 20000 to 29999, whose read-only ports are all lower.

**Test.** `test_only_the_target_of_a_switch_opens_its_read_only_ports`.

**Cost.** Each node compares one string every 100 ms, and the tool opens one connection per destination. Local clusters share 10,000 ports instead of about 27,000.
