# `--ignore-column` needed the exact case

A model tester of the clients could not import users with a column `EXPIRE_TIME_MS`: each spelling of the flag was refused with the advice to pass the other. The readers ignored the case, and
the flag did not. It now does (`test_ignored_column_matches_in_any_case`). In JSON, only the exact name turns the expire column off, since both spellings can be fields there.

The same report had expire times in a pandas `RangeIndex`, which raised a `KeyError` (`test_expire_times_in_a_range_index`), and `Infinity`. Both now load. A whole decimal ID above 2^53 in
text stays refused, because a rounded float prints in the same way. There is no cost.
