# A pickled client applied one cluster's bound to the other

An independent model tester of the clients pickled a client whose reads had moved to its standby, while its own cluster served again. The loaded client asked its own cluster for the standby's
snapshot number, and every lookup failed.

The pickle held `min_snapshot`, but not the cluster of that number. It also mixed the numbers of reads with those of a fenced cluster's records, which the other cluster need not exceed.

It now holds the reader's whole state and the standby's ID, and the loaded client starts where the original was. So loading it needs that cluster to answer too.
The tests are `test_pickled_client_reads_from_the_cluster_of_its_bound` and `test_records_of_a_fenced_cluster_do_not_bound_a_pickled_client`.
