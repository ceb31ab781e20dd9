# A new address renamed a node and stopped its cluster

**Found by** a model tester of the operator's tools.

**Symptom.** The package's single node got an `advertise-host` so that a second machine could join. The cluster then served nothing, and the status said only that `127.0.0.1:9001` was down.

**Cause.** The default name is the advertised peer address. Under its new name the node is no member, and new nodes join only while a majority of the members is live.

**Fix.** The status names the remedy, `--name` with the former name, and docs/manual/operations.md and deploy/node.toml have the procedure. The operator still has to apply it.

| Rejected option | Reason |
|---|---|
| Store the name in the data directory, as the default | A drained node's directory at a new address, or a copied one, joins as a new node today and would be refused. Draining the former name after a move would drain the running node |
| Refuse a start under another name | A node can be renamed on purpose while the others are a majority |

**The stored name was built after all, and reverted.** A file held the name under which the directory had last been a member. A model tester of that change showed a loss, in 2 of 2 runs: a cloned machine kept
asking for the name, got it during the member's next restart, and acknowledged writes as the only node, while `status` showed no problem. Emptying the clone's directory then lost 5 of 6 items. An empty node at a moved node's
former address took its name in the same way. The present outage is visible and loses nothing. A safe fix needs an identity of the machine that a copy of its disk does not share.

**Test.** `test_shipped_machine_gets_a_new_address_and_a_second_node` in `tests/tools/test_deployment.py` moves the shipped files to another address with TLS, follows the status, and adds a node.

**Cost.** None.
