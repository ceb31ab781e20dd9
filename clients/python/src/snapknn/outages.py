"""Tells a cluster in which no node can answer a default lookup from a node that is merely cut off.

Both refuse such a lookup in the same words. But a node that is cut off falls behind without limit, whereas a
cluster without a coordinator publishes nothing, so its last snapshot is still the newest.
"""

import contextlib
import enum
import time
from collections.abc import Sequence
from typing import NamedTuple

from snapknn.connections import Argument, ConnectionPool, FencedError, TransientError, UnconfirmedError
from snapknn.dispatcher import Dispatcher
from snapknn.errors import WrongClusterError
from snapknn.threads import STATE_LOCK, map_concurrently

# Seconds for which an outage is assumed to last. Each node adds to it, which limits the share of the surveys.
_MIN_OUTAGE_LIFETIME = 1.0
_SURVEY_INTERVAL_PER_NODE = 0.01
_SURVEY_POLL_INTERVAL = 0.005
_SILENT_NODE_EXCLUSION_TIME = 10.0
_CONCURRENT_PROBE_COUNT = 32
# At the start of an outage, nodes hold default lookups for seconds before they refuse them. A probe waits for
# this fraction of the timeout, plus a multiple of the time in which the node has answered the other lookup.
_CONFIRMATION_TIMEOUT_FRACTION = 0.1
_CONFIRMATION_DURATION_FACTOR = 4
_MAX_REPORTING_NODE_COUNT = 3  # Of the nodes that one survey asks about the other members.


class _NodeState(enum.Enum):
    CURRENT = enum.auto()  # It knows the newest snapshot.
    UNCONFIRMED = enum.auto()  # It refuses or holds default lookups, because nothing confirms its snapshot.
    UNKNOWN = enum.auto()  # It may be serving other clients, even if a firewall refuses the connection.


class _Probe(NamedTuple):
    endpoint: str
    state: _NodeState
    snapshot: int | None = None  # The newest one from which the node has read the probed user.


class _MemberReport(NamedTuple):
    """An entry of the reply to KNN.NODES SURVEY."""

    endpoint: bytes
    has_coordinator: int
    is_fenced: int
    snapshot: int


class OutageDetector:
    """Thread-safe. Surveys the nodes of `dispatcher`, and waits `timeout` seconds for each reply."""

    def __init__(self, dispatcher: Dispatcher, timeout: float) -> None:
        self._dispatcher = dispatcher
        self._timeout = timeout
        self._outage_snapshot: int | None = None
        self._result_expire_time = 0.0
        self._survey_deadline = 0.0  # Of a running survey. A forked child would inherit a lock for good.
        self._exclusion_end_times: dict[str, float] = {}

    def has_seen_outage(self) -> bool:
        """Returns whether the last survey has found an outage, which no default lookup has ended since."""
        return self._outage_snapshot is not None

    def end_outage(self) -> None:
        self._outage_snapshot = None

    def find_outage_snapshot(self) -> int | None:
        """Returns the newest snapshot that a node knows if none can answer a default lookup, or else None.

        Raises FencedError or MovedError if a node reports a fence.
        """
        while True:
            with STATE_LOCK:
                now = time.monotonic()
                if now >= self._survey_deadline:
                    if now < self._result_expire_time:
                        return self._outage_snapshot
                    self._survey_deadline = now + 3 * self._timeout
                    break
                # The previous outage also covers the beginning of another thread's survey.
                if self.has_seen_outage() and now < self._result_expire_time + self._timeout:
                    return self._outage_snapshot
            time.sleep(_SURVEY_POLL_INTERVAL)
        snapshot, endpoints = None, self._dispatcher.list_endpoints()
        # With a pool of its own, both requests of a probe reach the same node behind a load balancer.
        pool = self._dispatcher.pool.create_empty_copy()
        try:
            snapshot = self._survey_nodes(pool, endpoints)
        finally:
            pool.close_connections()
            interval = _SURVEY_INTERVAL_PER_NODE * len(endpoints)
            with STATE_LOCK:
                self._outage_snapshot, self._survey_deadline = snapshot, 0.0
                self._result_expire_time = (
                    time.monotonic() + interval + (0 if snapshot is None else _MIN_OUTAGE_LIFETIME)
                )
        return snapshot

    def _survey_nodes(self, pool: ConnectionPool, endpoints: Sequence[str]) -> int | None:
        table = self._dispatcher.table
        owned_user_ids = table.find_owned_user_ids()

        def probe_node(endpoint: str) -> _Probe:
            return self._probe_node(pool, endpoint, owned_user_ids.get(endpoint, 0))

        # Mostly only one node has failed, and then any other one ends the survey.
        first_count = 0 if self.has_seen_outage() else 1
        probes = []
        for group in (endpoints[:first_count], endpoints[first_count:]):
            with contextlib.closing(map_concurrently(probe_node, group, _CONCURRENT_PROBE_COUNT)) as results:
                for probe in results:
                    if probe.state is _NodeState.CURRENT:
                        return None
                    probes.append(probe)
        probes = [probe for probe in probes if probe.state is _NodeState.UNCONFIRMED]
        snapshot = self._prove_outage(pool, probes, are_nodes_distinct=bool(table.endpoints))
        if snapshot is not None:
            self._dispatcher.readmit_nodes([probe.endpoint for probe in probes if probe.snapshot is not None])
        return snapshot

    def _prove_outage(
        self, pool: ConnectionPool, probes: Sequence[_Probe], *, are_nodes_distinct: bool
    ) -> int | None:
        """Returns the newest snapshot if at least half of all members lack a coordinator, or else None.

        A coordinator needs a majority of them. All of `probes` are UNCONFIRMED.
        """
        probed_endpoints = {probe.endpoint for probe in probes}
        probed_count = len(probed_endpoints) if are_nodes_distinct else 1
        snapshots = [probe.snapshot for probe in probes if probe.snapshot is not None]
        max_member_count = 0
        # The node with the newest snapshot also knows the most recent members.
        for probe in sorted(probes, key=lambda probe: -(probe.snapshot or 0))[:_MAX_REPORTING_NODE_COUNT]:
            try:
                member_count, reports = self._fetch_member_reports(pool, probe.endpoint)
            except (TransientError, WrongClusterError):
                continue
            if any(report.is_fenced for report in reports):
                raise FencedError(f"{probe.endpoint}: a member reports that the cluster's reads are not ON")
            # A node that holds default lookups may not have noticed yet that its coordinator is gone.
            if any(
                report.has_coordinator and report.endpoint.decode() not in probed_endpoints
                for report in reports
            ):
                return None
            snapshots += [report.snapshot for report in reports]
            max_member_count = max(max_member_count, member_count)
            if snapshots and 2 * max(probed_count, len(reports)) >= max_member_count:
                return max(snapshots)
        return None

    def _fetch_member_reports(self, pool: ConnectionPool, endpoint: str) -> tuple[int, list[_MemberReport]]:
        """Returns an upper bound of the member count, and the reports of those that the node reaches."""
        reply = pool.send_command(endpoint, ["KNN.NODES", "SURVEY"], self._timeout)
        if len(reply) > 2:  # Release 0.7 returns the routing table, whose live nodes were a majority.
            return 2 * len(reply[1]) - 1, []
        return reply[0], [_MemberReport(*entry[:4]) for entry in reply[1]]

    def _probe_node(self, pool: ConnectionPool, endpoint: str, user_id: int) -> _Probe:
        if time.monotonic() < self._exclusion_end_times.get(endpoint, 0):
            return _Probe(endpoint, _NodeState.UNKNOWN)
        snapshot, start_time = None, time.monotonic()
        try:
            # Without a coordinator, a node reports its fence only to this kind of lookup.
            command: list[Argument] = ["KNN.GET", "MINSNAPSHOT", 0, "COUNT", 1, "USERS", [user_id]]
            snapshot = pool.send_command(endpoint, command, self._timeout)[0]
        except FencedError:
            raise
        except WrongClusterError:
            return _Probe(endpoint, _NodeState.UNKNOWN)
        except TransientError as error:
            if error.is_node_down:
                # Without a routing table, an endpoint may lead to another node next time.
                if self._dispatcher.table.endpoints and not error.is_connection_refused:
                    self._exclusion_end_times[endpoint] = time.monotonic() + _SILENT_NODE_EXCLUSION_TIME
                return _Probe(endpoint, _NodeState.UNKNOWN)
        timeout = _CONFIRMATION_TIMEOUT_FRACTION * self._timeout
        timeout += _CONFIRMATION_DURATION_FACTOR * (time.monotonic() - start_time)
        try:
            pool.send_command(
                endpoint, ["KNN.GET", "COUNT", 1, "USERS", [user_id]], min(timeout, self._timeout)
            )
        except FencedError:
            raise
        except UnconfirmedError:
            return _Probe(endpoint, _NodeState.UNCONFIRMED, snapshot)
        except TransientError as error:
            if snapshot is None:
                return _Probe(endpoint, _NodeState.UNKNOWN)
            if error.is_timeout:
                return _Probe(endpoint, _NodeState.UNCONFIRMED, snapshot)
        return _Probe(endpoint, _NodeState.CURRENT)
