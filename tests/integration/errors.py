"""Assertions about error replies."""

import contextlib
import re
from collections.abc import Iterator

import pytest
import redis

from tests.support.client import get_error_code


@contextlib.contextmanager
def expect_error(code: str, *numbers: int) -> Iterator[None]:
    """Expects an error reply that starts with `code` and whose message contains each of `numbers`."""
    with pytest.raises(redis.ResponseError) as raised:
        yield
    assert get_error_code(raised.value) == code, raised.value
    assert set(map(str, numbers)) <= set(re.findall(r"\d+", str(raised.value))), raised.value
