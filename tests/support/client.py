"""The public commands over one redis-py connection. Nothing is retried unless the caller asks."""

import json
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import redis

from tests.support.oracle import Neighbors
from tests.support.search import Search
from tests.support.write import Argument, Write

Record = dict[str, int]
Result = TypeVar("Result")

MAX_LOOKUP_USER_COUNT = 10_000
RETRYABLE_CODES = ("BUSY", "UNKNOWN", "TRYAGAIN")
CONNECTION_ERRORS = (redis.ConnectionError, redis.TimeoutError)


def get_error_code(error: Exception) -> str:
    return str(error).split(" ", 1)[0]


def call_with_retries(function: Callable[[], Result], timeout_s: float = 120) -> Result:
    """Repeats `function` while it raises a retryable error, and raises the last one after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return function()
        except (redis.ResponseError, *CONNECTION_ERRORS) as error:
            is_retryable = isinstance(error, CONNECTION_ERRORS) or get_error_code(error) in RETRYABLE_CODES
            if not is_retryable or time.monotonic() > deadline:
                raise
        time.sleep(0.05)


def wait_until(predicate: Callable[[], Result | None], description: str, timeout_s: float = 120) -> Result:
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.05)
    return result


def is_healthy(status: dict[str, Any]) -> bool:
    """Returns whether a KNN.STATUS reply shows every node live and every segment fully replicated."""
    is_live = all(node["state"] == "live" for node in status["nodes"])
    return is_live and status["under_replicated_segment_count"] == 0


@dataclass(frozen=True)
class Lookup:
    snapshot: int
    entries: list[Neighbors | None]


def _build_options(**options: int | None) -> list[Argument]:
    return [word for name, value in options.items() if value is not None for word in (name, value)]


def build_lookup_command(
    user_ids: Iterable[int],
    *,
    min_snapshot: int | None = None,
    snapshot: int | None = None,
    count: int | None = None,
    with_scores: bool = True,
) -> list[Argument]:
    options = _build_options(MINSNAPSHOT=min_snapshot, SNAPSHOT=snapshot, COUNT=count)
    return ["KNN.GET", *options, *(["WITHSCORES"] if with_scores else []), "USERS", *map(int, user_ids)]


def _parse_entry(entry: Any) -> Neighbors | None:
    if entry is None:
        return None
    if isinstance(entry, bytes):
        return Neighbors(np.frombuffer(entry, "<u8"))
    ids, scores = entry
    return Neighbors(np.frombuffer(ids, "<u8"), np.frombuffer(scores, "<f8"))


def parse_lookup(reply: Any) -> Lookup:
    snapshot, entries = reply
    return Lookup(snapshot, [_parse_entry(entry) for entry in entries])


def parse_search(reply: Any) -> Lookup:
    """Returns a Lookup with one entry."""
    snapshot, entry = reply
    return Lookup(snapshot, [_parse_entry(entry)])


def parse_changes(reply: Any) -> tuple[int, list[int]]:
    """Returns the snapshot number and the user IDs."""
    snapshot, user_ids = reply
    return snapshot, np.frombuffer(user_ids, "<u8").tolist()


def parse_record(reply: Any) -> Record:
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2], strict=True)}


class _CodeKeepingParser(redis.connection.DefaultParser):
    """Leaves the code TRYAGAIN in an error's text, from which newer releases of redis-py remove it."""

    def parse_error(self, response: str) -> Exception:
        if response.startswith("TRYAGAIN "):
            return redis.ResponseError(response)
        return super().parse_error(response)


class Client:
    """An error reply raises redis.ResponseError. After a connection error the next call reconnects."""

    def __init__(
        self, endpoint: str, timeout_s: float = 180, tls_ca_file: Path | None = None, password: str = ""
    ) -> None:
        self.endpoint = endpoint
        host, port = endpoint.rsplit(":", 1)
        options = {"host": host, "port": int(port), "socket_timeout": timeout_s, "password": password}
        options["parser_class"] = _CodeKeepingParser
        self.connection = (
            redis.SSLConnection(ssl_ca_certs=tls_ca_file, **options)
            if tls_ca_file
            else redis.Connection(**options)
        )

    def close(self) -> None:
        self.connection.disconnect()

    def execute(self, *command: Argument) -> Any:
        self.connection.send_command(*command)
        return self.connection.read_response()

    def execute_pipeline(self, commands: Sequence[Sequence[Argument]]) -> list[Any]:
        """Sends all of `commands` before reading a reply. An error reply is returned as its exception."""
        self.connection.send_packed_command(self.connection.pack_commands(commands))
        replies = []
        for _ in commands:
            try:
                replies.append(self.connection.read_response())
            except redis.ResponseError as error:
                replies.append(error)
        return replies

    def send_write(self, write: Write, token: bytes | str | None = None) -> int:
        position: int = self.execute(*write.build_command(token))
        return position

    def get_lists(self, user_ids: Iterable[int], **options: Any) -> Lookup:
        """`options` are those of build_lookup_command."""
        return parse_lookup(self.execute(*build_lookup_command(user_ids, **options)))

    def search_items(self, search: Search) -> Lookup:
        return parse_search(self.execute(*search.build_command()))

    def get_changed_users(self, snapshot: int, shard: int) -> list[int]:
        stated_snapshot, user_ids = parse_changes(
            self.execute("KNN.CHANGES", "SNAPSHOT", snapshot, "SHARD", shard)
        )
        assert stated_snapshot == snapshot
        return user_ids

    def get_offset(self, source_name: str) -> int:
        offset: int = self.execute("KNN.OFFSET", source_name)
        return offset

    def take_snapshot(self, time_ms: int | None = None, timeout_ms: int | None = None) -> Record:
        return parse_record(self.execute("KNN.SNAPSHOT", *_build_options(TIME=time_ms, TIMEOUT=timeout_ms)))

    def get_record(
        self, snapshot: int | None = None, position: int | None = None, timeout_ms: int | None = None
    ) -> Record:
        options = _build_options(SNAPSHOT=snapshot, POSITION=position, TIMEOUT=timeout_ms)
        return parse_record(self.execute("KNN.INFO", *options))

    def get_status(self, *options: str) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.execute("KNN.STATUS", *options))
        return status
