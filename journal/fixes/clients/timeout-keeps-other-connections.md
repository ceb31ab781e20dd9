# Behind a load balancer, one paused node stalled the Python change feed

A model tester of the clients paused one of four nodes behind a TCP balancer. Each `get_changes` then waited for about 15 timeouts in a row.

A timeout discarded all idle connections of the endpoint, including those to healthy nodes, and some of the new ones reached the paused node again. A timeout now discards only its own
connection, so the pool converges to the healthy nodes.

The test is `test_timeout_behind_a_load_balancer_keeps_the_other_connections`. Each idle connection that a firewall has dropped silently now costs one timeout of its own.
