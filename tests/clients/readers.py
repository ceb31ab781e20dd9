"""Runs stock cluster clients as processes, and checks every value that they read.

A reader takes a line of keys, sends GET for each until it succeeds, and prints a JSON object with the values
in hexadecimal and the errors that its library raised.
"""

import contextlib
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

from tests.clients.values import ABSENT_USER_ID, USER_IDS, compute_value, decode_value
from tests.support.cluster import REPOSITORY_DIRECTORY

NODE_DIRECTORY = REPOSITORY_DIRECTORY / "examples/node"
# npm writes this file last, so an installation that is still running does not count.
HAS_NODE_CLIENTS = (NODE_DIRECTORY / "node_modules/.package-lock.json").exists()
LIBRARIES = [
    "redis-py",
    *(["resp3"] if redis.VERSION >= (5,) else []),
    *(["ioredis", "node-redis"] if HAS_NODE_CLIENTS else []),
]
READ_USER_IDS = [*USER_IDS, ABSENT_USER_ID]
COUNT = 3


def build_node_command(source):
    """The command must run in NODE_DIRECTORY, where it finds the libraries."""
    return ["node", "--input-type=module", "--eval", source]


class Readers(contextlib.ExitStack):
    """One reader of each library. `get_first_item_id` gives the argument of load_rows for a snapshot."""

    def __init__(self, endpoint, ca_file, password, get_first_item_id=lambda snapshot: 0):
        super().__init__()
        self.errors = {library: [] for library in LIBRARIES}
        self.longest_pass_s = dict.fromkeys(LIBRARIES, 0.0)
        self.newest_snapshot = 0
        self._get_first_item_id = get_first_item_id
        self._lock = threading.Lock()
        self._processes = {}
        directory = Path(__file__).parent
        for library in LIBRARIES:
            command = (
                build_node_command((directory / "reader.js").read_text())
                if library in ("ioredis", "node-redis")
                else [sys.executable, directory / "reader.py"]
            )
            process = subprocess.Popen(
                [*command, endpoint, ca_file, password, library],
                cwd=NODE_DIRECTORY,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            self._processes[library] = self.enter_context(process)
            self.callback(process.kill)

    def read_users(self, library):
        """Reads every user once. No value may be older than one that any reader had before."""
        process, min_snapshot, start_time = self._processes[library], self.newest_snapshot, time.monotonic()
        keys = [f"{{{user_id}}}:count={COUNT}:scores" for user_id in READ_USER_IDS]
        print(*keys, file=process.stdin, flush=True)
        reply = json.loads(process.stdout.readline())
        self.errors[library] += reply["errors"]
        self.longest_pass_s[library] = max(self.longest_pass_s[library], time.monotonic() - start_time)
        for user_id, text in zip(READ_USER_IDS, reply["values"], strict=True):
            value = decode_value(bytes.fromhex(text))
            assert value.snapshot >= min_snapshot, library
            min_snapshot, first_item_id = value.snapshot, self._get_first_item_id(value.snapshot)
            expected = compute_value(
                value.snapshot, user_id, COUNT, with_scores=True, first_item_id=first_item_id
            )
            assert value == expected, library
        with self._lock:
            self.newest_snapshot = max(self.newest_snapshot, min_snapshot)

    @contextlib.contextmanager
    def read_continuously(self):
        """Each reader also completes a pass that starts after the block."""
        stop = threading.Event()

        def read_until_stop(library):
            while not stop.is_set():
                self.read_users(library)
            self.read_users(library)

        with ThreadPoolExecutor(len(LIBRARIES)) as executor:
            futures = [executor.submit(read_until_stop, library) for library in LIBRARIES]
            try:
                yield
                stop.set()
                for future in futures:
                    future.result(timeout=120)
            except BaseException:
                self.close()
                raise
