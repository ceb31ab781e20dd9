# An old backup command dropped all labels and filters

An independent model tester of the operator's tools took a backup of a current cluster with release 0.5.1. It exited with 0, and the restored list had an item that the user's filter rules out.

**Cause.** Release 0.6.0 added two fields to the reply of `KNN.EXPORT`, and an older caller skips fields that it does not know. Its command is byte for byte that of 0.7.1, so the node cannot tell them apart.

**Fix.** A caller says `WITHLABELS`. Without it, a page that has a label or a filter is refused. Nodes of 0.7 refuse the keyword, so the tools send it, and the nodes require it, only from cluster version 9.
An independent model tester found that the finalization then failed a running backup, so the tool asks for the version again after a refusal.

**Test.** `test_export_refuses_a_caller_that_may_drop_labels_or_filters`.

**Cost.** After the finalization, `backup`, `export --vectors` and `verify` of 0.6 and 0.7 are refused too on a cluster with labels, although they would read them. Until then, 0.5.1 still drops them.
