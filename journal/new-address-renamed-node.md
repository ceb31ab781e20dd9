# A new address renamed a node and stopped its cluster

**Found by** a tester of the operator's tools.

**Symptom.** The package's single node got an `advertise-host` so that a second machine could join. The cluster then served nothing, and the status said only that `127.0.0.1:9001` was down.

**Cause.** The default name is the advertised peer address. Under its new name the node is no member, and new nodes join only while a majority of the members is live.

**First attempt.** The status named the remedy, `--name` with the former name, but the operator still had to apply it. That advice remains for directories of earlier releases.

**Fix.** The file `node-name` holds the name under which the directory was last a member, and is the default. `--name` overrides it, so no stored name is final.

| Rejected option | Reason |
|---|---|
| Store the name at the start | A refused name, such as that from a copied `advertise-host`, would outlast the correction of the setting. So it is stored at the first step, which only members get |
| Refuse a start under another name | A node can be renamed on purpose while the others are a majority |
| Refuse a start with a corrupt file | The peer address is the right name unless the node has moved |

**Tests.** `tests/regression/test_node_names.py`. The former expected failure, a single node with another peer port, fails without the fix and passes with it.
`test_shipped_machine_gets_a_new_address_and_a_second_node` now deletes the file, and so covers a directory of 0.4.0.

**Cost.** A copy of a member's directory, and a new node at a moved node's former address, have that member's name. They are refused while it runs, and their log says to pass `--name`.
While it is down, they replace it, like an old or empty disk. A drained node stays drained at a new address until `undrain`.
