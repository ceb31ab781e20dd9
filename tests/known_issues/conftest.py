import contextlib

import pytest

import snapknn
from tests.support.processes import LONG_FAILURE_TIMEOUT


@pytest.fixture
def start_limited_cluster(start_cluster):
    """Returns a function that starts nodes of one thread and `limit_mb`, and returns them with a client."""
    with contextlib.ExitStack() as stack:

        def start(limit_mb, flags=(), **options):
            flags = ["--memory-limit", f"{limit_mb}MB", *LONG_FAILURE_TIMEOUT, *flags]
            cluster = start_cluster(thread_count=1, flags=flags, **options)
            return cluster, stack.enter_context(snapknn.Client(cluster.endpoints, lookup_timeout=30))

        yield start
