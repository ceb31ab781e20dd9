# The Kafka example stopped without its bootstrap broker

A model tester of the clients named one of three brokers, and then cut it off. The consumer waited for the topic's ID, which it asked only of the named brokers. It now also asks those of
the cluster's metadata (`test_consumer_continues_without_its_bootstrap_broker`). There is no cost.
