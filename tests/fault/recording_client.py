"""A client that appends each of its calls to a history."""

import itertools
import json
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import redis

from tests.clients.values import decode_value
from tests.fault.history import NO_REPLY, NOT_SENT, Call, HistoryWriter
from tests.support.client import (
    CONNECTION_ERRORS,
    Client,
    Lookup,
    build_lookup_command,
    parse_changes,
    parse_lookup,
    parse_record,
    parse_search,
)
from tests.support.oracle import Neighbors
from tests.support.search import Search
from tests.support.write import Argument, Write

_CLOCK_OFFSET_S = time.time() - time.monotonic()
_RECORD_COMMANDS = {"snapshot": "KNN.SNAPSHOT", "info": "KNN.INFO"}
_connection_numbers = itertools.count()


def get_time_ms() -> float:
    return (time.monotonic() + _CLOCK_OFFSET_S) * 1000


def encode_entry(entry: Neighbors | None) -> list[str] | None:
    if entry is None:
        return None
    return [array.tobytes().hex() for array in (entry.ids, entry.scores) if array is not None]


@dataclass(frozen=True)
class Request:
    """`operation`, `arguments` and the result of `parse_reply` are stored in the Call."""

    operation: str
    arguments: dict[str, Any]
    command: Sequence[Argument]
    parse_reply: Callable[[Any], Any]


def build_write_request(token: str, write: Write, operation: str = "write") -> Request:
    return Request(operation, {"token": token}, write.build_command(token), int)


def _encode_lookup(lookup: Lookup) -> dict[str, Any]:
    return {"snapshot": lookup.snapshot, "entries": list(map(encode_entry, lookup.entries))}


def build_lookup_request(**arguments: Any) -> Request:
    command = build_lookup_command(**arguments)
    return Request("lookup", arguments, command, lambda reply: _encode_lookup(parse_lookup(reply)))


def build_key_request(command: str, **arguments: Any) -> Request:
    """`command` is GET or MGET. `arguments` are those of build_lookup_command, without `snapshot`."""
    with_scores = arguments.get("with_scores", True)
    options = {"count": arguments.get("count"), "min": arguments.get("min_snapshot")}
    suffix = "".join(f":{name}={value}" for name, value in options.items() if value is not None)
    suffix += ":scores" if with_scores else ""

    def parse_reply(reply: Any) -> dict[str, Any]:
        values = list(map(decode_value, [reply] if command == "GET" else reply))
        entries = [
            None
            if value.item_ids is None
            else Neighbors(
                np.array(value.item_ids, "<u8"),
                np.array(value.scores) if with_scores or value.scores else None,
            )
            for value in values
        ]
        snapshots = sorted({value.snapshot for value in values})
        return _encode_lookup(Lookup(snapshots[0], entries)) | {"value_snapshots": snapshots}

    keys = [f"{{{user_id}}}{suffix}" for user_id in arguments["user_ids"]]
    return Request("lookup", arguments | {"command": command}, [command, *keys], parse_reply)


def build_changes_request(snapshot: int, shard: int) -> Request:
    def parse_reply(reply: Any) -> dict[str, Any]:
        return dict(zip(("snapshot", "user_ids"), parse_changes(reply), strict=True))

    command = ["KNN.CHANGES", "SNAPSHOT", snapshot, "SHARD", shard]
    return Request("changes", {"snapshot": snapshot, "shard": shard}, command, parse_reply)


def build_record_request(operation: str, **arguments: int) -> Request:
    """`operation` is "snapshot" or "info"."""
    options = [word for name, value in arguments.items() for word in (name.removesuffix("_ms"), value)]
    return Request(operation, arguments, [_RECORD_COMMANDS[operation], *options], parse_record)


class RecordingClient:
    """For one thread. Errors are returned in the Call, never raised."""

    def __init__(self, client: Client, history: HistoryWriter) -> None:
        self._client = client
        self._history = history
        self._connection: int | None = None

    def send_write(self, token: str, write: Write, operation: str = "write") -> Call:
        return self._send_request(build_write_request(token, write, operation))

    def get_lists(self, **arguments: Any) -> Call:
        return self._send_request(build_lookup_request(**arguments))

    def take_snapshot(self, **arguments: int) -> Call:
        return self._send_request(build_record_request("snapshot", **arguments))

    def get_record(self, **arguments: int) -> Call:
        return self._send_request(build_record_request("info", **arguments))

    def get_status(self) -> Call:
        request = Request("status", {}, ["KNN.STATUS"], lambda reply: json.loads(reply).get("snapshot"))
        return self._send_request(request)

    def search_items(self, **arguments: Any) -> Call:
        command = Search(**arguments).build_command()
        return self._send_request(
            Request("search", arguments, command, lambda reply: _encode_lookup(parse_search(reply)))
        )

    def get_offset(self, source_name: str) -> Call:
        return self._send_request(
            Request("offset", {"source": source_name}, ["KNN.OFFSET", source_name], int)
        )

    def set_interval(self, interval_ms: int) -> Call:
        command = ["KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", interval_ms]
        return self._send_request(
            Request("set_interval", {"interval_ms": interval_ms}, command, lambda _: None)
        )

    def get_interval(self) -> Call:
        def parse_reply(reply: Any) -> list[int]:
            status = json.loads(reply)
            return [status["snapshot_interval_ms"], status["snapshot"]["cutoff_time_ms"]]

        return self._send_request(Request("get_interval", {}, ["KNN.STATUS"], parse_reply))

    def send_pipeline(self, requests: Sequence[Request]) -> list[Call]:
        """Sends all of `requests` before reading a reply. Their calls share one `start_ms`."""
        connection = self._client.connection
        calls: list[Call] = []
        start_ms = get_time_ms()

        def append_call(reply: Any = None, error: str | None = None) -> None:
            request, number = requests[len(calls)], -1 if self._connection is None else self._connection
            fields = (self._client.endpoint, number, start_ms, get_time_ms(), request.arguments, reply, error)
            calls.append(Call(request.operation, *fields))
            self._history.append_call(calls[-1])

        try:
            if self._connection is None:
                connection.connect()
                self._connection = next(_connection_numbers)
            packed_commands = connection.pack_commands([request.command for request in requests])
            start_ms = get_time_ms()
            connection.send_packed_command(packed_commands)
            for request in requests:
                try:
                    append_call(request.parse_reply(connection.read_response()))
                except redis.exceptions.MovedError as error:  # Its text lacks the code.
                    append_call(error=f"MOVED {error}")
                except redis.ResponseError as error:
                    append_call(error=str(error))
        except (redis.ResponseError, *CONNECTION_ERRORS) as error:  # AUTH may get an error reply.
            while len(calls) < len(requests):
                append_call(error=f"{NOT_SENT if self._connection is None else NO_REPLY} {error}")
            self._client.close()
            self._connection = None
        return calls

    def _send_request(self, request: Request) -> Call:
        return self.send_pipeline([request])[0]
