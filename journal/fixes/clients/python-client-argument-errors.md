# Ordinary arguments raised the wrong errors

A model tester of the clients passed a UUID as a token. The call was retried for two minutes and raised `UnknownOutcomeError`, because redis-py's `DataError` counted as a
lost connection. It is now an `InvalidError` (`test_argument_of_another_type_is_not_retried`).

The tester also passed the `Int128` column that polars infers for large IDs, and polars panicked in its conversion to NumPy. That column is now read as a list
(`test_polars_ids_of_128_bits`). Neither fix has a cost.
