"""Runs everything in examples/. `make test-clients` installs what the skipped tests need."""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import sys

import pytest

from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY

EXAMPLES = REPOSITORY_DIRECTORY / "examples"


def run_example(*command) -> str:
    environment = os.environ | {
        "PYTHONPATH": str(REPOSITORY_DIRECTORY / "clients/python/src"),
        "SNAPKNN_BINARY": str(BINARY),
    }
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_demo():
    assert "the best items of user 0 are [9999999 " in run_example(
        sys.executable, EXAMPLES / "demo.py", "--items=3000"
    )


def test_redis_cli(start_cluster):
    output = run_example(EXAMPLES / "redis-cli.sh", start_cluster(node_count=1, dimension=2).endpoints[0])
    assert json.loads(output)[:2] == [1, [[["1"], ["1"]]]]


@pytest.mark.skipif(not (EXAMPLES / "node/node_modules").exists(), reason="needs npm ci in examples/node")
@pytest.mark.parametrize("script", ["ioredis.js", "node-redis.js"])
def test_node_client(start_cluster, script):
    output = run_example(
        "node", EXAMPLES / "node" / script, start_cluster(node_count=1, dimension=2).endpoints[0]
    )
    assert output == "snapshot 1: 1 18446744073709551615\n"


# SIGUSR2 stands for the passage of 10 minutes, the lifetime of a token: it fires every long timer below that.
TIMER_MODULE = """
const callbacks = [], setRealTimeout = setTimeout;
globalThis.setTimeout = (callback, delay, ...rest) => {
  if (delay >= 60_000 && delay < 600_000) callbacks.push(callback);
  return setRealTimeout(callback, delay, ...rest);
};
process.on("SIGUSR2", () => { callbacks.forEach((callback) => callback()); console.log("fired"); });
"""


@pytest.mark.skipif(not (EXAMPLES / "node/node_modules").exists(), reason="needs npm ci in examples/node")
@pytest.mark.parametrize("has_token_expired", [False, True])
def test_ioredis_resends_only_while_its_token_is_valid(start_cluster, tmp_path, has_token_expired):
    host, port = start_cluster(node_count=1, dimension=2).endpoints[0].rsplit(":", 1)
    (tmp_path / "timers.mjs").write_text(TIMER_MODULE)

    def forward_until_write(listener):
        """Returns the client's connection once it has sent KNN.WRITE, which is not forwarded."""
        client = listener.accept()[0]
        with socket.create_connection((host, int(port))) as server:
            while True:
                source = select.select([client, server], [], [])[0][0]
                data = source.recv(1 << 16)
                assert data
                if source is client and b"KNN.WRITE" in data:
                    return client
                (server if source is client else client).sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        script, endpoint = EXAMPLES / "node/ioredis.js", f"127.0.0.1:{listener.getsockname()[1]}"
        command = ["node", "--import", tmp_path / "timers.mjs", script, endpoint]
        with (
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
            contextlib.ExitStack() as stack,
        ):
            stack.callback(process.kill)
            with forward_until_write(listener):
                if has_token_expired:
                    process.send_signal(signal.SIGUSR2)
                    assert process.stdout.readline() == "fired\n"
            # The standard output becomes readable when the process exits.
            is_reconnecting = listener in select.select([listener, process.stdout], [], [])[0]
            assert is_reconnecting != has_token_expired
            if is_reconnecting:
                forward_until_write(listener).close()
            else:
                assert process.wait() != 0
