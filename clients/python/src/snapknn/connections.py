"""Pooled redis-py connections, and the translation of their exceptions."""

import codecs
import collections
import contextlib
import os
import re
import selectors
import socket
import ssl
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import redis

from snapknn.errors import (
    AccessDeniedError,
    ConflictError,
    GoneError,
    InvalidError,
    MovedError,
    SnapknnError,
    WrongClusterError,
)
from snapknn.routing import split_endpoint
from snapknn.sockets import connect_socket, register_socket
from snapknn.threads import STATE_LOCK, TLS_LOCK

Argument = bytes | memoryview | str | int | list[int]
"""A list may only be last. Each of its IDs is an argument."""

_MAX_CONNECT_TIMEOUT = 5.0
_MAX_BUFFER_REFUSAL_COUNT = 3


# The first connection would import this codec, and a fork during an import leaves its lock held.
codecs.lookup("idna")


class TransientError(Exception):
    """A failed attempt that may be repeated."""

    def __init__(self, message: str, *, is_node_down: bool = False, is_outcome_unknown: bool = False) -> None:
        super().__init__(message)
        self.is_node_down = is_node_down
        self.is_outcome_unknown = is_outcome_unknown
        self.is_connection_kept = False
        self.is_connection_refused = False
        self.is_timeout = False


class UnconfirmedError(TransientError):
    """The node refuses default lookups, since no coordinator or metadata member confirms its snapshot."""


class FencedError(TransientError):
    """The cluster's reads are OFF."""


class UnpublishedError(TransientError):
    """The coordinator has answered that the snapshot or the position `number` is not published yet."""

    def __init__(self, message: str, number: int) -> None:
        super().__init__(message)
        self.number = number


class _Connection(redis.Connection):  # type: ignore[misc]
    """Uses TLS with `tls_context`. redis.SSLConnection would always trust the system's authorities too."""

    def __init__(self, tls_context: ssl.SSLContext | None, **options: Any) -> None:
        super().__init__(**options)
        self._tls_context = tls_context
        self.buffer_refusal_count = 0  # Since the last successful command.

    def __del__(self) -> None:
        # A finalizer may run under a lock that a fork needs next, so it must not wait for STATE_LOCK.
        try:  # noqa: SIM105 (contextlib may be unloaded while the interpreter exits)
            super().disconnect()
        except Exception:
            pass

    def record_buffer_refusal(self, error: Exception) -> bool:
        """Returns whether to keep the connection, whose next large request inherits its queue position."""
        if not str(error).startswith("BUSY the node buffers "):
            return False
        self.buffer_refusal_count += 1
        return self.buffer_refusal_count <= _MAX_BUFFER_REFUSAL_COUNT

    def set_timeout(self, timeout: float) -> None:
        if timeout != self._socket.gettimeout():
            self._socket.settimeout(timeout)

    def disconnect(self, *arguments: Any, **options: Any) -> None:
        with STATE_LOCK:  # A socket forgets its descriptor before it closes it, so a fork must wait.
            super().disconnect(*arguments, **options)

    def _connect(self) -> socket.socket:
        self._socket: socket.socket = connect_socket(self.host, self.port, self.socket_connect_timeout)
        self._socket.settimeout(self.socket_timeout)
        if self._tls_context is not None:
            self._socket = _start_tls(self._socket, self._tls_context, self.host)
        return self._socket


def _create_tls_context(ca_file: str | None) -> ssl.SSLContext:
    with TLS_LOCK:
        context = ssl.create_default_context(cafile=ca_file)
        # Otherwise only a self-signed certificate is a trust anchor. Python 3.13 sets this flag by default.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        return context


def _start_tls(connection: socket.socket, context: ssl.SSLContext, host: str) -> ssl.SSLSocket:
    """Holds TLS_LOCK for each step of the handshake, but not while it waits for the peer."""
    timeout = connection.gettimeout()
    with TLS_LOCK:
        connection = context.wrap_socket(connection, server_hostname=host, do_handshake_on_connect=False)
        register_socket(connection)
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(connection).setblocking(False)
        while True:
            try:
                with TLS_LOCK:
                    connection.do_handshake()
                break
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                is_reading = isinstance(error, ssl.SSLWantReadError)
            with selectors.DefaultSelector() as selector:
                selector.register(connection, selectors.EVENT_READ if is_reading else selectors.EVENT_WRITE)
                if not selector.select(timeout):
                    raise TimeoutError("the TLS handshake timed out")
        cleanup.pop_all()
    connection.settimeout(timeout)
    return connection


def check_ca_file(path: str) -> None:
    if not Path(path).is_file():
        raise InvalidError(f"tls_ca_file is {path!r}, which is not a file")
    try:
        _create_tls_context(path)
    except OSError as error:
        raise InvalidError(
            f"tls_ca_file is {path!r}, which has no readable PEM certificate: {error}"
        ) from None


class ConnectionPool:
    """Thread-safe, and usable after a fork. Holds as many connections as there were concurrent commands.

    All connections lead to one cluster: that of `cluster_id`, or else that of the first connection.
    """

    def __init__(
        self, password: str | None, use_tls: bool, tls_ca_file: str | None, cluster_id: str | None
    ) -> None:
        self.cluster_id = cluster_id
        self._cluster_id_origin = "cluster_id is"
        self._password = password
        self._use_tls = use_tls
        self._tls_ca_file = tls_ca_file
        self._has_received = False
        self._process_id = os.getpid()
        self._idle: dict[str, collections.deque[_Connection]] = {}

    def send_command(
        self,
        endpoint: str,
        command: Sequence[Argument],
        timeout: float,
        *,
        reconnects: bool = False,
        before_send: Callable[[], None] | None = None,
    ) -> Any:
        """Makes one attempt, with `reconnects` on a new connection. Raises TransientError or SnapknnError."""
        if self._process_id != os.getpid():
            self._idle, self._process_id = {}, os.getpid()
        idle = self._idle.setdefault(endpoint, collections.deque())
        connection = None
        try:
            with contextlib.suppress(IndexError):
                connection = None if reconnects else idle.pop()
            connection = connection or self._open_connection(endpoint, timeout)
            connection.set_timeout(timeout)
            reply = _exchange_command(connection, command, before_send)
        except (redis.ResponseError, redis.AuthenticationError) as error:
            failure = _translate_error_reply(error, endpoint)
            if (
                connection is not None
                and type(failure) in (TransientError, UnconfirmedError, FencedError, AccessDeniedError)
                and not connection.record_buffer_refusal(error)
            ):
                connection.disconnect()  # Behind a load balancer, only a new connection reaches another node.
            elif connection is not None:
                idle.append(connection)
                if isinstance(failure, TransientError):
                    failure.is_connection_kept = True
            raise failure from None
        except redis.DataError as error:  # redis-py encodes the whole command before it sends any of it.
            raise InvalidError(f"an argument of {command[0]!s} cannot be sent: {error}") from None
        except redis.RedisError as error:
            # A restart closes a node's other connections too. After a timeout, they may lead to other nodes.
            if not isinstance(error, redis.TimeoutError):
                idle.clear()
            may_need_tls = not (self._use_tls or self._has_received) and "closed by server" in str(error)
            hint = " (a secured cluster needs tls_ca_file)" if may_need_tls else ""
            node_failure = TransientError(
                f"{endpoint}: {error}{hint}", is_node_down=True, is_outcome_unknown=connection is not None
            )
            node_failure.is_connection_refused = isinstance(error.__context__, ConnectionRefusedError)
            node_failure.is_timeout = isinstance(error, redis.TimeoutError)
            raise node_failure from error
        # After any other exception, such as KeyboardInterrupt, a reply may be pending, so the connection is
        # not reused.
        connection.buffer_refusal_count = 0
        idle.append(connection)
        self._has_received = True
        return reply

    def create_empty_copy(self) -> "ConnectionPool":
        return ConnectionPool(self._password, self._use_tls, self._tls_ca_file, self.cluster_id)

    def close_connections(self) -> None:
        idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.disconnect()

    def _open_connection(self, endpoint: str, timeout: float) -> _Connection:
        host, port = split_endpoint(endpoint)
        connection = _Connection(
            _create_tls_context(self._tls_ca_file) if self._use_tls else None,
            host=host,
            port=port,
            password=self._password,
            socket_timeout=timeout,
            socket_connect_timeout=min(timeout, _MAX_CONNECT_TIMEOUT),
        )
        connection.connect()
        try:
            self._check_cluster_id(endpoint, _exchange_command(connection, ["INFO"]).decode())
        except BaseException:
            connection.disconnect()
            raise
        return connection

    def _check_cluster_id(self, endpoint: str, info: str) -> None:
        if "server_name:snapknn" not in info:
            raise WrongClusterError(f"{endpoint} is not a snapknn node")
        if (match := re.search(r"^cluster_id:(\w+)", info, re.MULTILINE)) is None:
            raise TransientError(f"{endpoint}: the node has not joined a cluster yet")
        with STATE_LOCK:
            if self.cluster_id is None:
                self.cluster_id, self._cluster_id_origin = match[1], f"{endpoint} belongs to cluster"
        if match[1] != self.cluster_id:
            raise WrongClusterError(
                f"{endpoint} belongs to cluster {match[1]}, but {self._cluster_id_origin} {self.cluster_id}"
            )


def _exchange_command(
    connection: Any, command: Sequence[Argument], before_send: Callable[[], None] | None = None
) -> Any:
    """Calls `before_send` before the first and the last byte. A node refuses a command that pauses long."""
    chunks = _pack_command(connection, command)
    if before_send is not None:
        try:
            before_send()
            connection.send_packed_command([*chunks[:-1], chunks[-1][:-1]])
            before_send()
        except SnapknnError:
            connection.disconnect()
            raise
        chunks = [chunks[-1][-1:]]
    connection.send_packed_command(chunks)
    return connection.read_response()


def _pack_command(connection: Any, command: Sequence[Argument]) -> Any:
    if not isinstance(ids := command[-1], list):
        return connection.pack_command(*command)
    # With a fixed width, one formatting operation encodes all IDs. redis-py would loop over them.
    _, arguments = b"".join(connection.pack_command(*command[:-1])).split(b"\r\n", 1)
    header = b"*%d\r\n" % (len(command) - 1 + len(ids))
    return [header + arguments + b"$20\r\n%020d\r\n" * len(ids) % tuple(ids)]


def _translate_error_reply(error: Exception, endpoint: str) -> Exception:
    # redis-py removes the codes for which it has an exception class, and the set depends on its version.
    code, _, text = str(error).partition(" ")
    if (
        isinstance(error, redis.AuthenticationError | redis.exceptions.NoPermissionError)
        or code == "WRONGPASS"
    ):
        return AccessDeniedError(f"{endpoint}: {error}")
    if match := re.match(r"(?:TRYAGAIN )?(?:snapshot|position) (\d+) is not published", str(error)):
        return UnpublishedError(f"{endpoint}: {error}", int(match[1]))
    if re.match(r"(?:TRYAGAIN )?the newest snapshot is unknown", str(error)):
        return UnconfirmedError(f"{endpoint}: {error}")
    if re.match(r"(?:TRYAGAIN )?the cluster's reads are OFF", str(error)):
        return FencedError(f"{endpoint}: {error}")
    if isinstance(error, redis.exceptions.TryAgainError) or code in ("BUSY", "TRYAGAIN", "UNKNOWN"):
        return TransientError(f"{endpoint}: {error}", is_outcome_unknown=code == "UNKNOWN")
    if code == "INVALID":
        return InvalidError(text)
    if code == "CONFLICT":
        return ConflictError(text, int(text.partition(" ")[0]))
    if match := re.fullmatch(r"(?:MOVED )?\d+ (\S+:\d+)", str(error)):
        return MovedError(match[1])
    if code == "GONE":
        return GoneError(text)
    return SnapknnError(f"{endpoint}: {error}")
