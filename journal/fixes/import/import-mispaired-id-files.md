# ID files were paired with the wrong vectors

A model tester of the importer loaded `news vectors.npy` and `news local vectors.npy`. Every ID got a vector of the other file.

## Cause

Spaces did not separate words, so the names counted as unrelated and were paired in the order of two directories that sort differently.

## Fix

Names are compared by words, then by letters, and then by numbers. Except for a match by words, a pair is refused if a word or a labeled number that varies
in both lists is in only one of its files. The order of a directory pairs nothing.

A model tester of the tools then paired `day1_shard2.npy` with `ids_s1_d2.npy`. A match by numbers now needs agreeing labels if two numbers take the same values.
Names whose varying parts are identical, such as `v_1_2.npy` and `ids_1_2.npy`, are still a pair.

A model tester of the clients then paired `day=1/2.npy` with `shard=1/2.npy`: the labels were removed as common prefixes, and a match by words had no check. Numbers that may be
swapped are now refused in every kind of match if their labels differ, unless a label only names the contents, as `ids` does.

## Tests

The tests of pairs in tests/tools/test_ambiguous_imports.py and input_files_test.cc.

## Cost and limits

A shell's glob cannot be told from a typed list that is sorted, so unrelated names are refused if both lists may be sorted, even if their order was right.
The first fix took every unsorted list as typed, although several globs in a row also produce one. The order now counts as given only if one of the lists descends
at every index (`test_several_globs_with_unrelated_names_are_not_paired`).
