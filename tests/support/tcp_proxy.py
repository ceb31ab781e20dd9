"""Forwards TCP connections from a loopback port, optionally at a limited rate."""

import contextlib
import math
import select
import socket
import socketserver
import threading
import time
from collections.abc import Callable


def start_tcp_proxy(
    endpoint: str,
    bytes_per_second: float = math.inf,
    setup_delay_s: float = 0,
    inspect_request: Callable[[bytes], None] = lambda data: None,
) -> socketserver.TCPServer:
    """The rate and the setup delay apply to each connection. The caller shuts the server down.

    `inspect_request` gets the bytes of the clients before they are forwarded, and may block.
    """

    class ProxyHandler(socketserver.BaseRequestHandler):
        def handle(self):
            time.sleep(setup_delay_s)
            with socket.create_connection(endpoint.split(":")) as server, contextlib.suppress(OSError):
                peers = {self.request: server, server: self.request}
                while data := (sender := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    time.sleep(len(data) / bytes_per_second)
                    if sender is self.request:
                        inspect_request(data)
                    peers[sender].sendall(data)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return proxy
