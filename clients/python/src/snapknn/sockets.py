"""TCP sockets that only their own process holds, so that closing one always resets its connection."""

import os
import socket
import struct
import sys
import weakref
from typing import TypeVar

from snapknn.threads import STATE_LOCK

Socket = TypeVar("Socket", bound=socket.socket)

# SO_LINGER with no delay: closing discards unsent bytes, so an abandoned request does not arrive later.
# It applies only to the last descriptor of a socket.
_DISCARD_ON_CLOSE = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)

_registered_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_inherited_sockets() -> None:
    for connection in list(_registered_sockets):
        connection.close()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_close_inherited_sockets)


def register_socket(connection: Socket) -> Socket:
    """Makes forked children close `connection`. Hold a lock of threads.py from its creation to this call."""
    _registered_sockets.add(connection)
    return connection


def connect_socket(host: str, port: int, timeout: float) -> socket.socket:
    """Unlike socket.create_connection, registers the socket before it waits for the peer."""
    candidates = list(socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM))
    while candidates:
        family, socket_type, protocol, _, address = candidates.pop(0)
        connection = None
        try:
            with STATE_LOCK:
                connection = register_socket(socket.socket(family, socket_type, protocol))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _DISCARD_ON_CLOSE)
            connection.settimeout(timeout)
            connection.connect(address)
        except OSError:
            if connection is not None:
                connection.close()
            if not candidates:
                raise
        else:
            return connection
    raise OSError(f"the host {host} has no address")
