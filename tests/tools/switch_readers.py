"""Readers that check every answer while their lookups move between two clusters.

Every user is at the origin, and item i is at [i] under the old model and at [i, 1000] under the new one.
Takedowns remove the items in ascending order. So a list shows its model, and how many takedowns it reflects.
"""

import concurrent.futures
import contextlib
import itertools
import re
import socket
import subprocess
import threading
import time
from typing import NamedTuple

import numpy as np
import redis
import redis.cluster

import snapknn
from tests.support.client import CONNECTION_ERRORS, Client, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY

K, USER_COUNT, ITEM_COUNT = 3, 32, 20_000
MANUAL = (REPOSITORY_DIRECTORY / "docs/manual/switching.md").read_text()
_SCORE_OFFSETS = {0: "v1", 1000**2: "v2"}


def embed_item(model, item_id):
    return [item_id] if model == "v1" else [item_id, 1000]


def embed_user(model):
    return [0] if model == "v1" else [0, 0]


class Answer(NamedTuple):
    snapshot: int
    takedown_count: int
    model: str


def parse_answer(snapshot, item_ids, scores):
    """Asserts that all lists are exact for one model and one count of takedowns."""
    item_ids, scores = np.asarray(item_ids, np.int64).reshape(-1, K), np.asarray(scores).reshape(-1, K)
    assert (item_ids == item_ids[0, 0] + np.arange(K)).all(), item_ids
    (offset,) = set((scores - item_ids**2).flat)
    return Answer(snapshot, int(item_ids[0, 0]), _SCORE_OFFSETS[offset])


def create_python_reader(cluster, standby_endpoints):
    client = snapknn.Client(cluster.endpoints, standby_endpoints=standby_endpoints)

    def read_lists():
        batch = client.get_neighbor_batch(range(USER_COUNT), with_scores=True)
        return parse_answer(batch.snapshot, batch.item_ids, batch.scores)

    return read_lists


def create_stock_reader(endpoint):
    """Reconnects after a refusal, as the manual says for a load balancer."""
    client = Client(endpoint)

    def read_lists():
        try:
            lookup = client.get_lists(range(USER_COUNT))
        except (redis.ResponseError, *CONNECTION_ERRORS) as error:
            assert isinstance(error, CONNECTION_ERRORS) or re.match(r"TRYAGAIN|(MOVED )?\d+ \S+$", str(error))
            client.close()
            return None
        return parse_answer(
            lookup.snapshot,
            [entry.ids for entry in lookup.entries],
            [entry.scores for entry in lookup.entries],
        )

    return read_lists


def create_cluster_reader(cluster):
    host, port = cluster.endpoints[0].split(":")
    client, user_ids = redis.cluster.RedisCluster(host, int(port)), itertools.cycle(range(USER_COUNT))

    def read_lists():
        try:
            blob = client.get(f"{{{next(user_ids)}}}:scores")
        except (redis.exceptions.ClusterError, redis.exceptions.TryAgainError, *CONNECTION_ERRORS):
            return None
        words = np.frombuffer(blob, "<u8")
        return parse_answer(int(words[0]), words[2 : 2 + K], words[2 + K :].view("<f8"))

    return read_lists


@contextlib.contextmanager
def run_haproxy(clusters, directory):
    """Runs the manual's configuration with the nodes of `clusters`, and yields its endpoint."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = re.search(r"```haproxy\n(.*?)    server", MANUAL, re.DOTALL)[1]
        config = config.replace("127.0.0.1:7000", f"fd@{listener.fileno()}")
        for index, node in enumerate(node for cluster in clusters for node in cluster.list_processes("node")):
            config += f"    server node-{index} {node.endpoint} port {node.http_endpoint.split(':')[1]}\n"
        (directory / "haproxy.cfg").write_text(config)
        command = ["/usr/sbin/haproxy", "-q", "-n", "100", "-f", directory / "haproxy.cfg"]
        with subprocess.Popen(command, pass_fds=[listener.fileno()]) as process:
            try:
                yield f"127.0.0.1:{listener.getsockname()[1]}"
                assert process.poll() is None
            finally:
                process.kill()


class Readers:
    """Runs each function in a thread. It returns an Answer, or None after an error that allows a retry."""

    def __init__(self, **functions):
        self.answers = dict.fromkeys(functions, Answer(0, 0, ""))
        self.longest_pauses = dict.fromkeys(functions, 0.0)
        self._stop = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(len(functions))
        self._futures = [self._executor.submit(self._run_reader, *item) for item in functions.items()]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stop.set()
        for future in self._futures:
            future.result()
        self._executor.shutdown()

    def _run_reader(self, name, read_lists):
        answer_time = time.monotonic()
        while not self._stop.wait(0.002):
            earlier_answers = list(self.answers.values())  # No reader may fall behind any other.
            if (answer := read_lists()) is None:
                continue
            for earlier in earlier_answers:
                assert answer.snapshot >= earlier.snapshot, (name, earlier, answer)
                assert answer.takedown_count >= earlier.takedown_count, (name, earlier, answer)
                assert answer.snapshot > earlier.snapshot or answer == earlier, (name, earlier, answer)
            self.answers[name] = answer
            pause, answer_time = time.monotonic() - answer_time, time.monotonic()
            self.longest_pauses[name] = max(self.longest_pauses[name], pause)

    def wait_for_model(self, model):
        """Returns once every reader has an answer of `model` with a takedown that none had before."""
        takedown_count = max(answer.takedown_count for answer in self.answers.values())

        def has_answers():
            for future in self._futures:
                if future.done():
                    future.result()
            return all(
                answer.model == model and answer.takedown_count > takedown_count
                for answer in self.answers.values()
            )

        wait_until(has_answers, f"every reader has a new answer of {model}")


@contextlib.contextmanager
def run_readers(old_cluster, new_cluster, directory, kills_nodes=False):
    # The client connects to the standby at its first redirection, so one of these nodes must then be running.
    standby_endpoints = new_cluster.endpoints[: 2 if kills_nodes else 1]
    functions = {"python": create_python_reader(old_cluster, standby_endpoints)}
    # The cluster client of redis-py 4.3 raises a TypeError of its own once a node is lost.
    if redis.VERSION >= (4, 4) or not kills_nodes:
        functions["cluster_client"] = create_cluster_reader(old_cluster)
    with (
        run_haproxy([old_cluster, new_cluster], directory) as endpoint,
        Readers(haproxy=create_stock_reader(endpoint), **functions) as readers,
    ):
        yield readers
