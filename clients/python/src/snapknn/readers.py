"""Which of a client's two clusters answers its reads, and the oldest snapshot that they may return."""

import itertools
import time
from collections.abc import Callable, Sequence
from typing import Any

from snapknn.connections import Argument
from snapknn.dispatcher import Dispatcher, wait_before_retry
from snapknn.errors import MovedError, UnavailableError
from snapknn.threads import STATE_LOCK


class Reader:
    """Thread-safe. Reads go to `home` until it answers MOVED, and then to the standby until that does."""

    def __init__(
        self,
        home: Dispatcher,
        connect_standby: Callable[[], Dispatcher] | None,
        min_snapshot: int | None,
        retry_timeout: float,
    ) -> None:
        self.dispatcher = self._home = home
        self.min_snapshot = min_snapshot
        # Old records also set min_snapshot, so it does not tell whether a lookup has read the newest one.
        self.requires_newest = min_snapshot is None
        self._connect_standby = connect_standby
        self._standby: Dispatcher | None = None
        self._retry_timeout = retry_timeout
        # A fenced cluster still reports its snapshots, but the other one must exceed only those of reads.
        self._min_read_snapshot = min_snapshot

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
        """Sends a lookup or a search with any MINSNAPSHOT. Returns the reply and the cluster that gave it."""
        deadline = time.monotonic() + self._retry_timeout
        for attempt_index in itertools.count():
            with STATE_LOCK:
                dispatcher, bound = self.dispatcher, None if self.requires_newest else self.min_snapshot
            clause: list[Argument] = [] if bound is None or requires_newest else ["MINSNAPSHOT", bound]
            try:
                reply = dispatcher.run_command(
                    [command[0], *clause, *command[1:]], attempt_timeout, deadline - time.monotonic(), user_id
                )
                break
            except MovedError as error:
                self._follow_redirection(dispatcher, error, deadline)
                if attempt_index > 0 and time.monotonic() >= deadline:
                    raise UnavailableError(f"both clusters keep answering MOVED: {error}") from None
            wait_before_retry(attempt_index)
        with STATE_LOCK:
            self._min_read_snapshot = max(self._min_read_snapshot or 0, reply[0])
            self.min_snapshot = max(self.min_snapshot or 0, reply[0])
            if dispatcher is self.dispatcher:
                self.requires_newest = False
        return reply, dispatcher

    def _follow_redirection(self, source: Dispatcher, error: MovedError, deadline: float) -> None:
        if self._connect_standby is None:
            raise error
        if self._standby is None:
            standby = self._connect_standby()
            with STATE_LOCK:
                self._standby = self._standby or standby
        target = self._standby if source is self._home else self._home
        if not target.has_endpoint(error.endpoint, deadline - time.monotonic()):
            raise error
        with STATE_LOCK:
            if self.dispatcher is source:
                self.dispatcher, self.min_snapshot = target, self._min_read_snapshot
                # A node of the target that is cut off may know only snapshots from before the switch.
                self.requires_newest = True
