# A missing expire time made an item permanent under a window

An independent model tester of the clients passed a pandas column of times with one missing value. That item outlived three windows, whereas HTTP's null applies the window and `import` refuses the row.

The client turned every missing value into `NEVER`. A request has times for all of its items or for none, so it cannot ask for the window of one row.

Under a window, such a call now raises `InvalidError` before it sends anything. Splitting it would have broken the atomicity of `write_atomically`.
The test is `test_missing_expire_time_is_refused_under_a_window`. A program that meant never must pass `snapknn.NEVER`.
