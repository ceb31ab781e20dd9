# Labels from PostgreSQL's text format kept its escapes

**Found by** a model tester, who imported 42 unusual labels through every format. With `--quoting none`, the label `a\b` was stored as `a\\b`, and one with a tab as `a\tb`.
A filter with the real label then missed the item. Labels with a double quote were refused.

**Cause.** `COPY TO` escapes backslashes and control characters. IDs, times and vectors have neither, so the reader never removed those escapes, and labels inherited that.

**Fix.** An unquoted value of labels or a filter with one of those escapes is refused, unless `--quoting` names a CSV writer. Removing the escapes instead would be a guess: a program that
joins JSON with tabs writes the same text for another label. `\u00e9` and `\"` have one reading, and still load.

**Cost.** pandas leaves `['a\\b']` unquoted, so such a file now needs `--quoting rfc4180`.

**Tests.** The 8 cases of `test_escapes_of_the_postgresql_text_format_change_no_label` failed before.

**Also.** The error for compressed UTF-16 text, or for that without a byte order mark, did not name the encoding. Testing the first bytes during format detection opened each decompressor twice, which
cost 12.5 and 14.9 CPU seconds for 60 small bzip2 files, against 5.6 and 10.4 without it, on a busy machine. The line reader tests its first block instead.
