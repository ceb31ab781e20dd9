"""Concurrency that also works in a forked process, and after the main thread has returned."""

import collections
import concurrent.futures
import os
import sys
import threading
from collections.abc import Callable, Generator, Iterable
from typing import TypeVar

Value = TypeVar("Value")
Result = TypeVar("Result")

STATE_LOCK = threading.RLock()
"""For short updates without I/O. A fork waits for it, so no child inherits it from another thread."""
TLS_LOCK = threading.RLock()
"""The same for the calls in which OpenSSL takes global locks of its own."""
if sys.platform != "win32":
    for lock in (STATE_LOCK, TLS_LOCK):
        os.register_at_fork(before=lock.acquire, after_in_parent=lock.release, after_in_child=lock.release)


def map_concurrently(
    function: Callable[[Value], Result], values: Iterable[Value], thread_count: int
) -> Generator[Result, None, None]:
    """Yields the results in order. Waits for the running calls before it raises or is closed.

    A ThreadPoolExecutor would refuse work once the main thread has returned.
    """

    def run_function(value: Value, future: "concurrent.futures.Future[Result]") -> None:
        try:
            future.set_result(function(value))
        except BaseException as error:
            future.set_exception(error)

    futures: collections.deque[concurrent.futures.Future[Result]] = collections.deque()
    try:
        for value in values:
            if len(futures) == thread_count:
                yield futures.popleft().result()
            future: concurrent.futures.Future[Result] = concurrent.futures.Future()
            threading.Thread(target=run_function, args=(value, future)).start()
            futures.append(future)
        while futures:
            yield futures.popleft().result()
    finally:
        concurrent.futures.wait(futures)
