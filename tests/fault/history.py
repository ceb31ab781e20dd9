"""The record of every request and reply of a load, stored as JSON Lines."""

import dataclasses
import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.support.write import Write

FORMAT_VERSION = 3

# Outcomes without a reply. They take the place of an error code.
NOT_SENT = "NOTSENT"  # The connection could not be opened.
NO_REPLY = "NOREPLY"  # The connection broke or timed out after the request was sent.


@dataclass(frozen=True)
class Settings:
    dimension: int
    k: int
    metric: str
    window_ms: int
    endpoints: list[str]
    shard_count: int
    exclusion_limit: int
    shard_hash: str = "splitmix64"
    cluster_version: int = 7  # At the start of the load.
    format_version: int = FORMAT_VERSION


@dataclass
class Call:
    """One request and its outcome.

    | operation      | request                                            | reply                   |
    |----------------|----------------------------------------------------|-------------------------|
    | write          | token                                              | position                |
    | conflict_write | token of an acknowledged write with other contents | position                |
    | lookup         | the arguments of build_lookup_command              | snapshot, entries       |
    | snapshot       | timeout_ms                                         | record                  |
    | info           | the arguments of Client.get_record                 | record                  |
    | status         |                                                    | record                  |
    | search         | the fields of Search                               | snapshot, entries       |
    | changes        | snapshot, shard                                    | snapshot, user_ids      |
    | offset         | source                                             | offset                  |
    | set_interval   | interval_ms                                        |                         |
    | get_interval   |                                                    | [interval, cutoff time] |

    An entry is None, or the hexadecimal IDs and scores. A lookup with GET or MGET also has that `command` in
    its request, and the distinct `value_snapshots` in its reply.
    """

    operation: str
    endpoint: str
    connection: int  # Unique per TCP connection.
    start_ms: float  # Unix time on the load's machine, from a monotonic clock. Shared by a pipeline.
    end_ms: float
    request: dict[str, Any]
    reply: Any = None
    error: str | None = None

    @property
    def error_code(self) -> str | None:
        return self.error and self.error.split(" ", 1)[0]

    @property
    def is_refused(self) -> bool:
        """Whether the outcome proves that this call applied nothing."""
        return self.error_code in ("BUSY", "CONFLICT", NOT_SENT)

    @property
    def snapshot(self) -> int | None:
        """The snapshot number that the reply states."""
        return self.reply["snapshot"] if isinstance(self.reply, dict) else None

    def __str__(self) -> str:
        outcome = self.error or (self.reply if self.snapshot is None else f"snapshot {self.snapshot}")
        interval = f"[{self.start_ms:.3f}, {self.end_ms:.3f}]"
        return f"{self.operation} {str(self.request)[:120]} on {self.endpoint} during {interval} -> {outcome}"


@dataclass
class History:
    settings: Settings
    writes: dict[str, Write] = field(default_factory=dict)  # By token.
    calls: list[Call] = field(default_factory=list)


class HistoryWriter:
    """Thread-safe. Lines are flushed, so the history of an interrupted load is readable."""

    def __init__(self, path: Path, settings: Settings) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._append_line({"settings": dataclasses.asdict(settings)})

    def append_write(self, token: str, write: Write) -> None:
        self._append_line({"token": token, "write": vars(write)})

    def append_call(self, call: Call) -> None:
        self._append_line({"call": vars(call)})

    def _append_line(self, value: dict[str, Any]) -> None:
        line = json.dumps(value, default=lambda array: array.tolist(), separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read_history(path: Path) -> History:
    with path.open() as file:
        history = History(Settings(**json.loads(file.readline())["settings"]))
        if (version := history.settings.format_version) != FORMAT_VERSION:
            raise ValueError(f"{path} has format_version {version}, but only {FORMAT_VERSION} is supported")
        for line in map(json.loads, file):
            if "call" in line:
                history.calls.append(Call(**line["call"]))
            else:
                history.writes[line["token"]] = Write(**line["write"])
    return history
