# The upgrade wrote user IDs into etcd

A model tester of the operator's tools upgraded from 0.3.0 and deleted 20,000 users. After three erase timeouts, 8 of their IDs were still in etcd's log.

The search of every user stores its progress as a bound on the IDs, and that bound was the next user's ID. It is now the shortest binary prefix that separates that ID from the previous one.
Among consecutive IDs, every bound equals some ID, but then says no more than the user count. A cursor over hashes was rejected: it would change the stored meaning of the field, and the hash is invertible.

The test is `SearchesAfterAnUpgradeStoreNoUserIdInTheMetadata`. There is no cost.
