# The Python client after a fork or the main thread

**Found by** model testers of the clients. On Python 3.11, 7 of 10 workers that were forked during a first write hung. A thread that outlived the main thread got `RuntimeError` after 77,100 of 200,000 rows.

**Cause.** `functools.cached_property` held its lock during a request, and the child inherited it. `ThreadPoolExecutor` refuses work once the main thread has returned.

**Fix.** The cached value is a plain attribute. The client's two other locks are now one, which a fork waits for. Concurrent calls use plain threads. Running a refused task in the calling
thread was rejected: the executor raises the same error if it cannot start a thread, after it has queued the task, which could then run twice.

**Tests.** `test_worker_that_is_forked_during_a_first_write_can_write` and `test_thread_that_outlives_the_main_thread_can_use_a_client`, which failed before.

**Cost.** One new thread per batch, and per shard of `get_changes`.
