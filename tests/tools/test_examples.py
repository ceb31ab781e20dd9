"""Runs everything in examples/. `make test-clients` installs what the skipped tests need."""

import json
import os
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
