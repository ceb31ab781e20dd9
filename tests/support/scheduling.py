"""Schedules the tests of pytest-xdist by their durations in earlier runs, which pytest's cache holds."""

import sys
from collections import Counter

import pytest
from xdist.scheduler import LoadScheduling

# A test that one interpreter skips may be long in another.
CACHE_KEY = f"snapknn/durations-{sys.implementation.cache_tag}"
# A worker gets consecutive tests of a module up to this total duration, so they share the module's cluster.
BATCH_DURATION_S = 10


def select_batch(pending: list[str], queued: list[str], durations_s: dict[str, float]) -> list[str]:
    """Returns the next tests of `pending` for a worker that has yet to finish `queued`."""

    def get_duration_s(test: str) -> float:
        return durations_s.get(test, BATCH_DURATION_S)

    # A worker starts a test only once it has the next one, which no other worker can then run.
    if queued and get_duration_s(queued[-1]) > BATCH_DURATION_S:
        return [min(pending, key=get_duration_s)]
    longest = max(pending, key=get_duration_s)
    if get_duration_s(longest) >= BATCH_DURATION_S:
        return [longest]
    batch = pending[:1]
    for test in pending[1:]:
        is_same_module = test.partition("::")[0] == batch[0].partition("::")[0]
        if not is_same_module or sum(map(get_duration_s, [*batch, test])) > BATCH_DURATION_S:
            break
        batch.append(test)
    return batch


class LongestFirstScheduling(LoadScheduling):
    def __init__(self, config, log):
        super().__init__(config, log)
        self._durations_s = config.cache.get(CACHE_KEY, {})

    def _send_tests(self, node, num):
        """Ignores `num`, with which one worker would get dozens of consecutive long tests."""
        while self.pending and len(self.node2pending[node]) < 2:
            pending = [self.collection[index] for index in self.pending]
            queued = [self.collection[index] for index in self.node2pending[node]]
            batch = set(select_batch(pending, queued, self._durations_s))
            self.pending.sort(key=lambda index: self.collection[index] not in batch)
            super()._send_tests(node, len(batch))


class SchedulingPlugin:
    def __init__(self) -> None:
        self._durations_s = Counter()

    def pytest_xdist_make_scheduler(self, config, log):
        return LongestFirstScheduling(config, log)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._durations_s[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        cache = session.config.cache
        cache.set(CACHE_KEY, cache.get(CACHE_KEY, {}) | self._durations_s)
