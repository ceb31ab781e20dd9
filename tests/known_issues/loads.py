"""Vectors in topics, and clients that send lookups as fast as a node accepts them."""

import contextlib
import socket
import threading
from collections.abc import Iterator

import numpy as np


class TopicGenerator:
    def __init__(self, dimension: int, topic_count: int = 200) -> None:
        self.random = np.random.default_rng(0)
        self.centers = self.random.standard_normal((topic_count, dimension), np.float32)

    def generate_vectors(self, count: int, topic: int | None = None, spread: float = 0.5) -> np.ndarray:
        topics = self.random.integers(len(self.centers), size=count) if topic is None else topic
        noise = self.random.standard_normal((count, self.centers.shape[1]), np.float32)
        return self.centers[topics] + spread * noise

    def load_rows(self, client, item_count: int, user_count: int) -> None:
        client.upsert_items(np.arange(item_count), self.generate_vectors(item_count))
        client.upsert_users(np.arange(user_count), self.generate_vectors(user_count))
        client.take_snapshot()


@contextlib.contextmanager
def pipeline_lookups(endpoint: str, connection_count: int = 32) -> Iterator[None]:
    """Each connection repeats a lookup of 250 users, and reads every reply."""
    requests = f"KNN.GET COUNT 1 FORMAT PACKED USERS {' '.join(map(str, range(250)))}\r\n".encode() * 50

    def send_requests(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                connection.sendall(requests)

    def read_replies(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while connection.recv(1 << 16):
                pass

    connections = [socket.create_connection(endpoint.split(":")) for _ in range(connection_count)]
    threads = [
        threading.Thread(target=function, args=(connection,), daemon=True)
        for connection in connections
        for function in (send_requests, read_replies)
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        for thread in threads:
            thread.join()
        for connection in connections:
            connection.close()
