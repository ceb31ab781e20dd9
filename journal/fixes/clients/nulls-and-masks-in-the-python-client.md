# Nulls and masks in the Python client

**Found by** two model testers of the clients. `delete_users` with the dictionary-encoded pyarrow column `['101', None]` deleted users 101 and 103, and
`upsert_users(ids, list(masked_matrix))` stored the values under the masks.

**Cause.** The client looked for missing values only in the result of `np.asarray`, and for a mask only on the outermost container. pyarrow 25 converts a null of a
dictionary-encoded `ChunkedArray` to the dictionary's last value, and NumPy drops the masks of nested arrays.

**Elsewhere.** A null was passed through 5 Arrow encodings of scalars and 6 of vectors, each in 13 containers of pyarrow, pandas and polars. That and a reading of the scalar arguments found:

| Input | Was used as | Now |
|---|---|---|
| A null in such a column, also in a table, an extension type or a list of rows | Another row's ID, expire time or vector | Missing: refused, or never for an expire time |
| NaN in a pandas frame of categorical or sparse integers | The component -2^63 | Refused |
| A masked row, or a masked integer scalar as an ID, time or offset | The value under the mask | Refused |
| NaN as `token` or source name | The text `nan`, so different writes shared one token | Refused |

That survey missed the null rows of a polars `Array` column, which another model tester then found. The survey's null rows had null components, which become NaN. After a left join they
hold zeros, which were stored. Such rows are refused too.

**Fix.** Before NumPy converts anything, one function walks the nested containers, refuses masks, and combines a `ChunkedArray` with nulls into an `Array`, which converts
correctly. `import`
decodes dictionaries with Arrow's own kernel, and is not affected.

**Tests.** The `test_null_*` and `*masked*` tests in clients/python/tests, which failed before the fix.

**Cost.** One more pass over the element types of nested Python lists. Arrays are not copied or scanned.
