# A null filter kept the earlier one

An independent model tester of the connectors sent `"filter": null`, as change data capture does for a cleared column. The user kept its filter, whereas `import` clears it.

`parse_label_field` took null for an absent field. Null now stands for `{}`. The test is `test_null_clears_a_filter`. A producer that meant "unchanged" must leave the field out.
