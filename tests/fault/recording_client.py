"""A client that appends each of its calls to a history."""

import itertools
import time
from collections.abc import Callable
from typing import Any

import redis

from tests.fault.history import NO_REPLY, NOT_SENT, Call, HistoryWriter
from tests.support.client import CONNECTION_ERRORS, Client
from tests.support.oracle import Neighbors
from tests.support.write import Write

_CLOCK_OFFSET_S = time.time() - time.monotonic()
_connection_numbers = itertools.count()


def get_time_ms() -> float:
    return (time.monotonic() + _CLOCK_OFFSET_S) * 1000


def encode_entry(entry: Neighbors | None) -> list[str] | None:
    if entry is None:
        return None
    return [array.tobytes().hex() for array in (entry.ids, entry.scores) if array is not None]


class RecordingClient:
    """For one thread. Errors are returned in the Call, never raised."""

    def __init__(self, client: Client, history: HistoryWriter) -> None:
        self._client = client
        self._history = history
        self._connection: int | None = None

    def send_write(self, token: str, write: Write, operation: str = "write") -> Call:
        return self._record_call(operation, {"token": token}, lambda: self._client.send_write(write, token))

    def get_lists(self, **request: Any) -> Call:
        def send_lookup() -> dict[str, Any]:
            lookup = self._client.get_lists(**request)
            return {"snapshot": lookup.snapshot, "entries": list(map(encode_entry, lookup.entries))}

        return self._record_call("lookup", request, send_lookup)

    def take_snapshot(self, **request: int) -> Call:
        return self._record_call("snapshot", request, lambda: self._client.take_snapshot(**request))

    def get_record(self, **request: int) -> Call:
        return self._record_call("info", request, lambda: self._client.get_record(**request))

    def get_status(self) -> Call:
        return self._record_call("status", {}, lambda: self._client.get_status().get("snapshot"))

    def _record_call(self, operation: str, request: dict[str, Any], send_request: Callable[[], Any]) -> Call:
        call = Call(operation, self._client.endpoint, -1, get_time_ms(), 0, request)
        try:
            if self._connection is None:
                self._client.connection.connect()
                self._connection = next(_connection_numbers)
            call.connection = self._connection
            call.start_ms = get_time_ms()
            call.reply = send_request()
        except redis.ResponseError as error:
            call.error = str(error)
        except CONNECTION_ERRORS as error:
            call.error = f"{NOT_SENT if self._connection is None else NO_REPLY} {error}"
            self._client.close()
            self._connection = None
        call.end_ms = get_time_ms()
        self._history.append_call(call)
        return call
