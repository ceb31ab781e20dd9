"""A history, indexed for the checks."""

import bisect
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from tests.fault.history import Call, History
from tests.support.client import Record
from tests.support.oracle import Oracle

RECORD_OPERATIONS = ("snapshot", "info", "status")


class Timeline:
    """Finds the call with the largest key among those that ended before a given time."""

    def __init__(self, calls: Iterable[Call], get_key: Callable[[Call], float]) -> None:
        ordered_calls = sorted(calls, key=lambda call: call.end_ms)
        self._end_times = [call.end_ms for call in ordered_calls]
        self._maxima = list(itertools.accumulate(ordered_calls, lambda *pair: max(pair, key=get_key)))

    def find_maximum_before(self, time_ms: float) -> Call | None:
        index = bisect.bisect_left(self._end_times, time_ms)
        return self._maxima[index - 1] if index else None


@dataclass
class WriteOutcome:
    acknowledgments: list[Call]
    first_attempt: Call  # The first one that was not refused.

    @property
    def position(self) -> int:
        return self.acknowledgments[0].reply


class Facts:
    """What a history shows, indexed for the checks.

    `clock_tolerance_ms` bounds the difference between the load's clock and the nodes' correct clocks.
    """

    def __init__(self, history: History, clock_tolerance_ms: float = 0) -> None:
        self.history, self.clock_tolerance_ms = history, clock_tolerance_ms
        self.calls = sorted(history.calls, key=lambda call: call.start_ms)
        self.reports = [call for call in self.calls if call.snapshot is not None]
        self.lookups = [call for call in self.reports if call.operation == "lookup"]
        self.record_calls = [call for call in self.reports if call.operation in RECORD_OPERATIONS]
        self.records: dict[int, Record] = {call.snapshot: call.reply for call in self.record_calls}

        outcomes: dict[str, WriteOutcome] = {}
        for call in self.calls:
            if call.operation == "write" and not call.is_refused:
                outcome = outcomes.setdefault(call.request["token"], WriteOutcome([], call))
                if call.error is None:
                    outcome.acknowledgments.append(call)
        self.applied = {token: outcome for token, outcome in outcomes.items() if outcome.acknowledgments}
        # The load never expects an offset above the stored one, so a token with a conflict can never apply.
        self.conflicts = [call for call in self.calls if call.error_code == "CONFLICT"]
        settled_tokens = self.applied.keys() | {call.request["token"] for call in self.conflicts}
        self.unsettled = [
            outcome.first_attempt for token, outcome in outcomes.items() if token not in settled_tokens
        ]
        acknowledgments = (call for outcome in self.applied.values() for call in outcome.acknowledgments)
        self.position_timeline = Timeline(acknowledgments, lambda call: call.reply)
        self.snapshot_timeline = Timeline(self.reports, lambda call: call.snapshot)

    def get_position_before(self, time_ms: float) -> int:
        """Returns the largest position acknowledged before `time_ms`, or 0."""
        call = self.position_timeline.find_maximum_before(time_ms)
        return call.reply if call else 0

    def list_answered_calls(self, operation: str) -> list[Call]:
        return [call for call in self.calls if call.operation == operation and call.error is None]

    def create_oracle(self) -> Oracle:
        settings = self.history.settings
        return Oracle(
            settings.dimension, settings.k, settings.metric, settings.window_ms, settings.exclusion_limit
        )

    def replay_snapshots(self, oracle: Oracle) -> Iterator[Record]:
        """Advances a new `oracle` by one snapshot at a time, and yields the expected fields of its record.

        It ends before the first snapshot that has no record or may contain an unsettled write.
        """
        pending = sorted(((outcome.position, token) for token, outcome in self.applied.items()), reverse=True)
        max_position = min(
            (self.get_position_before(call.start_ms) for call in self.unsettled), default=math.inf
        )
        while (record := self.records.get(oracle.snapshot + 1)) and record["cutoff_position"] <= max_position:
            while pending and pending[-1][0] <= record["cutoff_position"]:
                oracle.apply_write(self.history.writes[pending.pop()[1]])
            yield oracle.take_snapshot(record["cutoff_time_ms"], record["window_start_ms"])
