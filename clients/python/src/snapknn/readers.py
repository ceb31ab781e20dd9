"""Which of a client's two clusters answers its reads, and the oldest snapshot that they may return."""

import functools
import itertools
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from snapknn.connections import Argument, FencedError, TransientError, UnconfirmedError
from snapknn.dispatcher import Dispatcher, wait_before_retry
from snapknn.errors import MovedError, UnavailableError
from snapknn.outages import OutageDetector
from snapknn.threads import STATE_LOCK

_FENCE_PROBE: list[Argument] = ["KNN.GET", "COUNT", 1, "USERS", [0]]


class ReaderState(NamedTuple):
    """What a pickle keeps. `min_snapshot` is a number of the cluster that `is_on_standby` selects."""

    is_on_standby: bool
    min_snapshot: int | None
    min_read_snapshot: int | None
    requires_newest: bool


class _RestartError(Exception):
    """Ends the retries of a read whose command must change."""


class Reader:
    """Thread-safe. Reads go to `home` until it answers MOVED, and then to the standby until that does.

    They are default lookups, except in an outage that an OutageDetector has confirmed.
    """

    def __init__(
        self,
        home: Dispatcher,
        connect_standby: Callable[[], Dispatcher] | None,
        min_snapshot: int | None,
        lookup_timeout: float,
        retry_timeout: float,
    ) -> None:
        self.dispatcher = self._home = home
        self.min_snapshot = min_snapshot
        self.move_count = 0
        # Only a default lookup clears it. Old records also set min_snapshot, so that does not tell.
        self._requires_newest = min_snapshot is None
        self._fence_count = 0
        self._connect_standby = connect_standby
        self._standby: Dispatcher | None = None
        self._lookup_timeout = lookup_timeout
        self._retry_timeout = retry_timeout
        self._detector = OutageDetector(home, lookup_timeout)  # Of self.dispatcher.
        # A fenced cluster still reports its snapshots, but the other one must exceed only those of reads.
        self._min_read_snapshot = min_snapshot

    def has_standby(self) -> bool:
        return self._connect_standby is not None

    def get_state(self) -> ReaderState:
        with STATE_LOCK:
            is_on_standby = self.dispatcher is not self._home
            return ReaderState(
                is_on_standby, self.min_snapshot, self._min_read_snapshot, self._requires_newest
            )

    def restore_state(self, state: ReaderState) -> None:
        if state.is_on_standby:
            try:
                self._move_reads(self._home, self._get_standby(deadline=0))
            except UnavailableError:
                # The switch may have been rolled back. If not, `home` answers a default lookup with MOVED.
                state = state._replace(min_snapshot=state.min_read_snapshot, requires_newest=True)
        _, self.min_snapshot, self._min_read_snapshot, self._requires_newest = state

    def observe_snapshot(self, snapshot: int, dispatcher: Dispatcher) -> None:
        with STATE_LOCK:
            if dispatcher is self.dispatcher:
                self.min_snapshot = max(self.min_snapshot or 0, snapshot)

    def read_recent(
        self,
        command: Sequence[Argument],
        attempt_timeout: float,
        user_id: int | None = None,
        *,
        requires_newest: bool = False,
    ) -> tuple[Any, Dispatcher]:
        """Sends a lookup or a search. Returns the reply and the cluster that gave it."""
        deadline = time.monotonic() + self._retry_timeout
        for attempt_index in itertools.count():
            with STATE_LOCK:
                dispatcher, detector, fence_count = self.dispatcher, self._detector, self._fence_count
                bound = self.min_snapshot or 0
            try:
                outage_snapshot = None
                if detector.has_seen_outage() and not requires_newest:
                    outage_snapshot = self._find_outage_snapshot(detector)
                is_default = outage_snapshot is None
                reply = dispatcher.run_command(
                    command
                    if outage_snapshot is None
                    else [command[0], "MINSNAPSHOT", max(bound, outage_snapshot), *command[1:]],
                    attempt_timeout,
                    deadline - time.monotonic(),
                    user_id,
                    on_failure=functools.partial(
                        self._handle_failure, None if requires_newest else detector, is_default, deadline
                    ),
                )
                if reply[0] >= bound:
                    break
                failure = f"the newest snapshot is {reply[0]}, but min_snapshot is {bound}"
            except _RestartError:
                continue
            except MovedError as error:
                self._follow_redirection(dispatcher, error, deadline)
                failure = f"both clusters keep answering MOVED: {error}"
            if attempt_index > 0 and time.monotonic() >= deadline:
                raise UnavailableError(failure)
            wait_before_retry(attempt_index)
        with STATE_LOCK:
            self._min_read_snapshot = max(self._min_read_snapshot or 0, reply[0])
            self.min_snapshot = max(self.min_snapshot or 0, reply[0])
            if is_default and fence_count == self._fence_count:
                self._requires_newest = False
                detector.end_outage()
        return reply, dispatcher

    def follow_switch(self) -> None:
        """Moves the reads if their cluster answers MOVED. Only a lookup shows that, so this sends one.

        Raises MovedError if the destination is neither of the client's clusters.
        """

        def stop_at_fence(error: TransientError) -> None:
            if isinstance(error, FencedError):
                raise error

        dispatcher, deadline = self.dispatcher, time.monotonic() + self._retry_timeout
        try:
            dispatcher.run_command(
                _FENCE_PROBE, self._lookup_timeout, self._retry_timeout, 0, on_failure=stop_at_fence
            )
        except FencedError:
            self._record_fence()
        except MovedError as error:
            self._follow_redirection(dispatcher, error, deadline)

    def _handle_failure(
        self, detector: OutageDetector | None, is_default: bool, deadline: float, error: TransientError
    ) -> None:
        """Raises _RestartError if an outage has begun or ended. Without `detector`, an outage is ignored."""
        if isinstance(error, FencedError):
            self._record_fence()
        if detector is None:
            return
        if is_default:
            may_be_outage = isinstance(error, UnconfirmedError) or error.is_timeout
            if may_be_outage and self._find_outage_snapshot(detector) is not None:
                raise _RestartError
        elif time.monotonic() < deadline and self._find_outage_snapshot(detector) is None:
            raise _RestartError

    def _find_outage_snapshot(self, detector: OutageDetector) -> int | None:
        if self._requires_newest:
            return None
        try:
            snapshot = detector.find_outage_snapshot()
        except FencedError:
            self._record_fence()
            return None
        return None if self._requires_newest else snapshot

    def _record_fence(self) -> None:
        """Another cluster may serve from now on, and a node that is cut off would not know."""
        with STATE_LOCK:
            self._fence_count += 1
            self._requires_newest = True

    def _follow_redirection(self, source: Dispatcher, error: MovedError, deadline: float) -> None:
        if source is self.dispatcher:
            self._record_fence()
        if not self.has_standby():
            raise error
        target = self._get_standby(deadline) if source is self._home else self._home
        # The destination of this user may have left its cluster since the switch.
        if not target.has_any_endpoint([error.endpoint], deadline - time.monotonic()):
            destinations = source.fetch_status(deadline - time.monotonic())["read_destinations"]
            if not target.has_any_endpoint(destinations, deadline - time.monotonic()):
                raise error
        self._move_reads(source, target)

    def _move_reads(self, source: Dispatcher, target: Dispatcher) -> None:
        with STATE_LOCK:
            if self.dispatcher is source:
                self.dispatcher, self.min_snapshot = target, self._min_read_snapshot
                self._detector = OutageDetector(target, self._lookup_timeout)
                self.move_count += 1
                # A node of the target that is cut off may know only snapshots from before the switch.
                self._record_fence()

    def _get_standby(self, deadline: float) -> Dispatcher:
        assert self._connect_standby is not None
        attempt_indices = itertools.count()
        while self._standby is None:
            wait_before_retry(next(attempt_indices))
            try:
                standby = self._connect_standby()
            except UnavailableError:
                if time.monotonic() >= deadline:
                    raise
            else:
                with STATE_LOCK:
                    self._standby = self._standby or standby
        return self._standby
