"""Stock Redis clients fail in cases that the manual describes as working."""

import os
import re
import shutil
import signal
import subprocess

import pytest
import redis

import snapknn
from tests.clients.readers import HAS_NODE_CLIENTS, NODE_DIRECTORY, build_node_command
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.processes import LONG_FAILURE_TIMEOUT, find_coordinator

USER_COUNT = 100

# It connects, waits for a line, and prints the number of failed lookups in its last pass.
JAVASCRIPT_READER = """
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
async function countFailures() {
  const lookups = Array.from({ length: 100 }, (_, userId) =>
    Promise.race([getValue(`${userId}`).then(() => 0, () => 1), sleep(4000).then(() => 1)]));
  return (await Promise.all(lookups)).reduce((sum, value) => sum + value);
}
while (await countFailures()) await sleep(100);
console.log("connected");
await new Promise((resolve) => process.stdin.once("data", resolve));
const deadline = Date.now() + 30_000;
let failureCount;
while ((failureCount = await countFailures()) && Date.now() < deadline) await sleep(100);
console.log(failureCount);
process.exit();
"""


def load_rows(cluster):
    with snapknn.Client(cluster.endpoints) as client:
        TopicGenerator(cluster.dimension).load_rows(client, item_count=100, user_count=USER_COUNT)
    return cluster


@expect_failure("GET is redirected, also for a standalone client", is_deterministic=False)
def test_any_node_answers_get(start_cluster):
    cluster = load_rows(start_cluster(node_count=4, thread_count=1, flags=LONG_FAILURE_TIMEOUT))
    commands = [("GET", user_id) for user_id in range(USER_COUNT)]
    replies = [reply for index in range(4) for reply in cluster.connect(index).execute_pipeline(commands)]
    errors = [reply for reply in replies if isinstance(reply, redis.ResponseError)]
    check_promise(not errors, f"{len(errors)} of {len(replies)} lookups failed: {errors[:1]}")


@pytest.mark.slow
@pytest.mark.skipif(not (HAS_NODE_CLIENTS and shutil.which("node")), reason="needs npm ci in examples/node")
@pytest.mark.parametrize(
    ("library", "method"), [("ioredis", "cluster.getBuffer"), ("redis", "binaryCluster.get")]
)
@expect_failure("the examples have no timeout that makes them reload the slots", is_deterministic=False)
def test_javascript_example_leaves_a_silent_node(start_cluster, library, method):
    cluster = load_rows(start_cluster(node_count=4, thread_count=1))
    page = (REPOSITORY_DIRECTORY / "docs/manual/redis-cluster.md").read_text()
    (example,) = (
        text for text in re.findall(r"```js\n(.*?)```", page, re.DOTALL) if f'from "{library}"' in text
    )
    setup = example.partition("console.log(decodeList")[0]
    coordinator = find_coordinator(cluster)
    silent_node = next(node for node in cluster.list_processes("node") if node != coordinator)
    host, port = coordinator.endpoint.split(":")
    with subprocess.Popen(
        build_node_command(f"{setup}const getValue = (key) => {method}(key);{JAVASCRIPT_READER}"),
        cwd=NODE_DIRECTORY,
        env=os.environ | {"HOST": host, "PORT": port},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as reader:
        try:
            assert reader.stdout.readline() == "connected\n"
            silent_node.send_signal(signal.SIGSTOP)
            failure_count = int(reader.communicate("\n", timeout=180)[0])
        finally:
            reader.kill()
    check_promise(failure_count == 0, f"{failure_count} of {USER_COUNT} lookups still fail after 30 s")
