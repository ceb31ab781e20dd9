# A new address renamed a node and stopped its cluster

**Found by** a tester of the operator's tools.

**Symptom.** The package's single node got an `advertise-host` so that a second machine could join. The cluster then served nothing, and the status said only that `127.0.0.1:9001` was down.

**Cause.** The default name is the advertised peer address. Under its new name the node is no member, and new nodes join only while a majority of the members is live.

**Fix.** The status names the remedy, `--name` with the former name, and docs/operations.md and deploy/node.toml have the procedure. The operator still has to apply it.

| Rejected option | Reason |
|---|---|
| Store the name in the data directory, as the default | A drained node's directory at a new address, or a copied one, joins as a new node today and would be refused. Draining the former name after a move would drain the running node |
| Refuse a start under another name | A node can be renamed on purpose while the others are a majority |

**Test.** `test_shipped_machine_gets_a_new_address_and_a_second_node` in `tests/tools/test_deployment.py` moves the shipped files to another address with TLS, follows the status, and adds a node.

**Cost.** None.
