# Further names let an older file win

**Found by** a model tester of the clients. The rows of `items.parquet.snappy` replaced those of `items_2.parquet.snappy`, and those of `old_items.parquet` or `items_old_v1.parquet` replaced those of `items.parquet`.

**Cause.** The sort key kept some codec extensions, and a backup marker had to end the name.

**Fix.** One function removes the codecs for both rules. A marker elsewhere in a name refuses the input only if that file is read later and an ID repeats.
Refusing by the name alone was rejected, because `old_movies.csv` beside `movies.csv` may have other rows.

**Tests.** `test_codec_in_a_name_does_not_change_the_order` and `test_possible_backup_copy_is_refused_only_if_ids_repeat` failed before.

**Cost.** Such a pair is also refused if the repeated ID is in other files.

A model tester then found that `old_2027-01-08.jsonl` and `a_original_old_v1.jsonl` still won: the marker consumed the original's digits, and only the first marker was tried. Each marker and each
split of those digits is now tried (`test_marker_before_digits_or_after_a_marker_denotes_a_backup_copy`).
