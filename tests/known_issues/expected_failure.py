"""Marks a test as failing through one check only, so that any other failure, as of its setup, is reported."""

from collections.abc import Callable

import pytest

from tests.support.client import wait_until
from tests.support.cluster import Process


class KnownIssueError(Exception):
    pass


def expect_failure(reason: str, *, is_deterministic: bool) -> pytest.MarkDecorator:
    """With `is_deterministic`, a pass fails the test, so that a fix must remove the mark."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_deterministic)


def check_promise(is_kept: bool, observation: object) -> None:
    """The check that the known issue fails. Preconditions use `assert`."""
    if not is_kept:
        raise KnownIssueError(observation)


def check_promise_within(timeout_s: float, predicate: Callable[[], object], description: str) -> None:
    try:
        wait_until(predicate, description, timeout_s)
    except TimeoutError as error:
        raise KnownIssueError(error) from None


def check_peak_memory(node: Process, limit_mb: int) -> None:
    peak_mb = node.read_peak_resident_bytes() / 1e6
    check_promise(peak_mb <= limit_mb, f"the peak of {node.name} is {peak_mb} of {limit_mb} MB")
