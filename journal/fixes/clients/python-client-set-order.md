# A token's retry from another process was refused

A model tester of the clients repeated a removal with its token after a restart. The IDs were a set of strings, whose order follows the process's hash seed, so the contents differed and the
retry got `InvalidError`. The IDs of a set are now sorted, which costs that sort (`test_set_of_ids_has_the_same_order_in_every_process`).
