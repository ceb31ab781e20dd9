# An ID from a pyarrow string column deleted other users

A model tester of the clients called `delete_users` with each scalar of a string column. The ID "1234" deleted the users 49 to 52, and user 1234 stayed.

Current pyarrow strings export the buffer protocol, so NumPy read one integer per byte. It does the same with a `bytearray`. The client now takes the Python value of every
pyarrow scalar, and refuses buffers of bytes.

The tests are `test_pyarrow_scalars_keep_their_values` and `test_bytes_do_not_become_ids`. A list of pyarrow scalars converts more slowly, which was not measured.
