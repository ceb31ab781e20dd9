"""Marks a test as failing through one check only, so that any other failure, as of its setup, is reported."""

import pytest


class KnownIssueError(Exception):
    pass


def expect_failure(reason: str, *, is_deterministic: bool) -> pytest.MarkDecorator:
    """With `is_deterministic`, a pass fails the test, so that a fix must remove the mark."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_deterministic)


def check_promise(is_kept: bool, observation: object) -> None:
    """The check that the known issue fails. Preconditions use `assert`."""
    if not is_kept:
        raise KnownIssueError(observation)
