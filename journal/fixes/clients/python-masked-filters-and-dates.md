# The Python client cleared a filter for a masked row, and accepted NumPy dates

An independent tester of the clients passed a masked array to `set_filters`, and the user then got blocked items. Expire times of `datetime64[D]` became midnight UTC, although other dates are refused.

`tolist` turns a masked value into `None`, which means no filter. The conversion of times did not look at the unit.

Labels and filters now have the mask check of the other inputs, and units of a day or more are refused. The tests are `test_masked_filters_and_labels_are_refused` and `test_numpy_dates_are_refused`.
The cost: a program that passes such dates must convert them to `datetime64[ms]`.
