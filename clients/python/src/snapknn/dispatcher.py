"""Chooses the node for each command, and retries on other nodes."""

import collections
import contextlib
import functools
import itertools
import json
import random
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

from snapknn.connections import (
    Argument,
    ConnectionPool,
    FencedError,
    TransientError,
    UnconfirmedError,
    UnpublishedError,
)
from snapknn.errors import (
    AccessDeniedError,
    InvalidError,
    SnapknnError,
    UnavailableError,
    UnknownOutcomeError,
    WrongClusterError,
)
from snapknn.routing import RoutingTable, parse_routing_table, split_endpoint
from snapknn.threads import map_concurrently

_ROUTING_TABLE_LIFETIME = 10.0
_DOWN_NODE_EXCLUSION_TIME = 10.0
_MAX_BACKOFF = 1.0
# A switch pauses the reads for under a second, so this many attempts follow each other within 80 ms.
_SWITCH_ATTEMPT_COUNT = 25
_CONCURRENT_PING_COUNT = 32
# Behind a load balancer, each attempt may reach another node.
_FIRST_CONNECTION_ATTEMPT_COUNT = 3
# After this many nodes in a row were down, the routing table may be stale, so the seeds come first.
_MAX_DOWN_NODE_COUNT = 2
# The cluster remembers a request token for 600 s. A later retry could be applied a second time.
_MAX_WRITE_RETRY_TIME = 500.0


def _check_token_age(start_time: float, unix_start_time: float) -> None:
    """The monotonic clock stops while the machine is suspended, and the wall clock may be set back."""
    if max(time.monotonic() - start_time, time.time() - unix_start_time) >= _MAX_WRITE_RETRY_TIME:
        raise UnknownOutcomeError("KNN.WRITE cannot be retried: the cluster may have forgotten its token")


def wait_before_retry(attempt_index: int) -> None:
    if attempt_index > 0:
        time.sleep(min(_MAX_BACKOFF, 0.005 * 2 ** min(attempt_index, 10)) * random.uniform(0.5, 1))


class Dispatcher:
    """Thread-safe. Times are in seconds.

    Raises UnavailableError if no seed endpoint answers, and WrongClusterError if they span two clusters.
    """

    def __init__(
        self, pool: ConnectionPool, seed_endpoints: Sequence[str], use_routing: bool, routing_timeout: float
    ) -> None:
        self.pool = pool
        self._seed_endpoints = seed_endpoints
        self._use_routing = use_routing
        self._routing_timeout = routing_timeout
        self.table = RoutingTable()
        self._table_expire_time = 0.0
        self._exclusion_end_times: dict[str, float] = {}
        self._down_node_count = 0

        for _ in range(_FIRST_CONNECTION_ATTEMPT_COUNT):
            failures = list(map_concurrently(self._ping_node, seed_endpoints, _CONCURRENT_PING_COUNT))
            if not all(failures):
                break
        else:
            raise UnavailableError("no node answers: " + "; ".join(failures))
        self._refresh_table(seed_endpoints[failures.index("")])

    def run_command(
        self,
        command: Sequence[Argument],
        attempt_timeout: float,
        retry_timeout: float,
        user_id: int | None = None,
        *,
        wait_deadline: float | None = None,
        on_failure: Callable[[TransientError], None] | None = None,
    ) -> Any:
        """Retries `command` for up to `retry_timeout`. Prefers the nodes that hold `user_id`.

        A `wait_deadline`, in monotonic time, also shortens the attempts, and lets UnpublishedError pass.
        `on_failure` receives the error of each failed attempt, and may raise to end the retries.
        """
        deadline = time.monotonic() + retry_timeout
        is_write_in_doubt = False
        check_token_age = None
        failed_endpoints: collections.deque[str] = collections.deque(maxlen=2)
        is_connection_kept: dict[str, bool] = {}
        for attempt_index in itertools.count():
            endpoint = self._select_endpoint(user_id, failed_endpoints)
            start_time, unix_start_time = time.monotonic(), time.time()
            if wait_deadline is not None:
                attempt_timeout = min(
                    attempt_timeout, max(wait_deadline - start_time, 0) + self._routing_timeout
                )
            try:
                reply = self._send_command(
                    endpoint,
                    command,
                    attempt_timeout,
                    reconnects=endpoint in failed_endpoints and not is_connection_kept[endpoint],
                    before_send=check_token_age,
                )
            except (InvalidError, AccessDeniedError) as error:
                if is_write_in_doubt:
                    raise UnknownOutcomeError(f"KNN.WRITE cannot be retried: {error}") from None
                raise
            except TransientError as error:
                if wait_deadline is not None and isinstance(error, UnpublishedError):
                    raise
                failed_endpoints.append(endpoint)
                is_connection_kept[endpoint] = error.is_connection_kept
                if error.is_node_down:
                    self._exclude_node(endpoint)
                    self._down_node_count += 1
                elif isinstance(error, UnconfirmedError):
                    self._exclude_node(endpoint)
                if on_failure is not None:
                    on_failure(error)
                if error.is_outcome_unknown and command[0] == "KNN.WRITE" and not is_write_in_doubt:
                    check_token_age = functools.partial(_check_token_age, start_time, unix_start_time)
                    is_write_in_doubt = True
                    deadline = min(deadline, start_time + _MAX_WRITE_RETRY_TIME)
                if time.monotonic() >= deadline:
                    error_type = UnknownOutcomeError if is_write_in_doubt else UnavailableError
                    raise error_type(
                        f"{command[0]!s} failed {attempt_index + 1} times, last at {error}"
                    ) from None
                is_switching = isinstance(error, FencedError) and attempt_index < _SWITCH_ATTEMPT_COUNT
                wait_before_retry(min(attempt_index, 4) if is_switching else attempt_index)
            else:
                down_node_count, self._down_node_count = self._down_node_count, 0
                if start_time >= self._table_expire_time or down_node_count >= _MAX_DOWN_NODE_COUNT:
                    self._refresh_table(endpoint)
                return reply

    def fetch_status(self, retry_timeout: float) -> Any:
        return json.loads(self.run_command(["KNN.STATUS", "NOPROBE"], self._routing_timeout, retry_timeout))

    def has_any_endpoint(self, endpoints: Sequence[str], retry_timeout: float) -> bool:
        """Returns whether one of `endpoints` is a seed or a member of this cluster. Connects to none."""
        addresses = set(map(split_endpoint, endpoints))
        if not addresses.isdisjoint(map(split_endpoint, [*self._seed_endpoints, *self.table.endpoints])):
            return True
        nodes = self.fetch_status(retry_timeout)["nodes"]
        return any(split_endpoint(node["endpoint"]) in addresses for node in nodes)

    def list_endpoints(self) -> Sequence[str]:
        """Returns the live nodes, or the seeds without a routing table. Those that have failed come last."""
        return sorted(
            self.table.endpoints or self._seed_endpoints,
            key=lambda endpoint: (self._exclusion_end_times.get(endpoint, 0), random.random()),
        )

    def readmit_nodes(self, endpoints: Sequence[str]) -> None:
        for endpoint in endpoints:
            self._exclusion_end_times.pop(endpoint, None)

    def _ping_node(self, endpoint: str) -> str:
        """Returns why the node does not answer, or an empty string if it does."""
        try:
            self.pool.send_command(endpoint, ["PING"], self._routing_timeout)
        except TransientError as error:
            if error.is_node_down:
                self._exclude_node(endpoint)
                return str(error)
        return ""

    def _send_command(
        self, endpoint: str, command: Sequence[Argument], timeout: float, **options: Any
    ) -> Any:
        try:
            return self.pool.send_command(endpoint, command, timeout, **options)
        except WrongClusterError as error:
            if endpoint in self._seed_endpoints:
                raise
            # The routing table is stale: another cluster has taken the address of a node that has left.
            raise TransientError(str(error), is_node_down=True) from None

    def _select_endpoint(self, user_id: int | None, failed_endpoints: Collection[str]) -> str:
        now = time.monotonic()
        table = self.table
        owners = () if user_id is None else table.get_owners(user_id)
        preferred_seeds = self._seed_endpoints if self._down_node_count >= _MAX_DOWN_NODE_COUNT else ()
        for endpoints in (preferred_seeds, owners, table.endpoints, self._seed_endpoints):
            candidates = [
                endpoint
                for endpoint in endpoints
                if endpoint not in failed_endpoints and self._exclusion_end_times.get(endpoint, 0) <= now
            ]
            if candidates:
                return random.choice(candidates)
        return random.choice([*table.endpoints, *self._seed_endpoints])

    def _exclude_node(self, endpoint: str) -> None:
        self._exclusion_end_times[endpoint] = time.monotonic() + _DOWN_NODE_EXCLUSION_TIME

    def _refresh_table(self, endpoint: str) -> None:
        """Keeps the previous table on a failure, which must not hide the outcome of the caller's command."""
        self._table_expire_time = time.monotonic() + _ROUTING_TABLE_LIFETIME
        if self._use_routing:
            with contextlib.suppress(TransientError, SnapknnError):
                reply = self.pool.send_command(endpoint, ["KNN.NODES", "WITHHASH"], self._routing_timeout)
                table = parse_routing_table(reply, self._seed_endpoints)
                if table.endpoints:
                    self.table = table
