"""Reads with redis-py, ioredis and node-redis in cluster mode over TLS."""

import os
import re
import shutil
import ssl
import subprocess
import sys
from collections import Counter

import pytest
import redis

import snapknn
from snapknn.routing import parse_routing_table
from tests.clients.readers import (
    HAS_NODE_CLIENTS,
    LIBRARIES,
    NODE_DIRECTORY,
    READ_USER_IDS,
    Readers,
    build_node_command,
)
from tests.clients.values import load_rows
from tests.server.http_client import HttpClient
from tests.support.client import Client, call_with_retries, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster, run_snapknn

SETTINGS = {"dimension": 1, "thread_count": 1, "snapshot_interval_ms": 200, "flags": ["--secure"]}


class SecureCluster:
    def __init__(self, cluster, first_item_id=0):
        self.cluster = cluster
        self.security_directory = cluster.directory / "security"
        self.ca_file = self.security_directory / "ca.pem"
        with snapknn.Client(
            self.cluster.endpoints, password=self.read_password("write"), tls_ca_file=self.ca_file
        ) as client:
            load_rows(client, first_item_id)

    def read_password(self, role):
        return (self.security_directory / f"{role}.password").read_text().strip()

    def execute(self, *command):
        """Uses the last node, which no test stops."""
        client = Client(
            self.cluster.endpoints[-1], tls_ca_file=self.ca_file, password=self.read_password("admin")
        )
        try:
            return call_with_retries(lambda: client.execute(*command))
        finally:
            client.close()

    def get_routing_table(self):
        return parse_routing_table(self.execute("KNN.NODES", "WITHHASH"), self.cluster.endpoints)

    def read_counters(self):
        """Returns the users that each node has looked up, and under "MOVED" the redirects of all."""
        counters = Counter()
        context = ssl.create_default_context(cafile=self.ca_file)
        headers = {"Authorization": f"Bearer {self.read_password('read')}"}
        for node in self.cluster.list_processes("node"):
            if node.is_running():
                with HttpClient(node.http_endpoint, context, headers) as client:
                    metrics = client.get_metrics()
                counters[node.endpoint] = metrics["snapknn_lookup_users_total"]
                counters["MOVED"] += metrics['snapknn_errors_total{code="MOVED"}']
        return counters

    def count_requests(self, readers, library):
        earlier_counters = self.read_counters()
        readers.read_users(library)
        return self.read_counters() - earlier_counters

    def wait_for_direct_routing(self, readers):
        """Waits until a pass of each reader has no redirect, and reaches every running node."""
        endpoints = {node.endpoint for node in self.cluster.list_processes("node") if node.is_running()}
        for library in LIBRARIES:
            wait_until(
                lambda library=library: set(self.count_requests(readers, library)) == endpoints,
                f"{library} sends each key to one of its copies",
                timeout_s=60,
            )


@pytest.mark.skipif(
    redis.VERSION < (4, 4), reason="this redis-py cannot refresh its slots after a node is lost"
)
def test_readers_follow_a_killed_and_an_added_node(start_cluster):
    source = SecureCluster(start_cluster(node_count=4, **SETTINGS))
    cluster, table = source.cluster, source.get_routing_table()
    with Readers(cluster.endpoints[0], source.ca_file, source.read_password("read")) as readers:
        expected_counts = Counter(table.get_owners(user_id)[0] for user_id in READ_USER_IDS)
        for library in LIBRARIES:
            assert source.count_requests(readers, library) == expected_counts, library
        assert not any(readers.errors.values())
        first_snapshot = readers.newest_snapshot

        # This is the only node whose address the readers were given.
        with readers.read_continuously():
            cluster.kill(cluster.list_processes("node")[:1])
        source.wait_for_direct_routing(readers)
        print("kill:", readers.longest_pass_s, {name: set(errors) for name, errors in readers.errors.items()})

        error_counts = {library: len(errors) for library, errors in readers.errors.items()}
        with readers.read_continuously():
            run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", 5)
            wait_until(
                lambda: len({owners[0] for owners in source.get_routing_table().shard_owners}) == 5,
                "the restarted and the added node are primaries",
            )
        source.wait_for_direct_routing(readers)
        assert {library: errors[error_counts[library] :] for library, errors in readers.errors.items()} == {
            library: [] for library in LIBRARIES
        }
        assert readers.newest_snapshot > first_snapshot


def test_readers_follow_a_switch_and_its_rollback(start_cluster, request, tmp_path):
    old = SecureCluster(start_cluster(node_count=3, **SETTINGS))
    # The new cluster keeps this authority and these passwords.
    shutil.copytree(old.security_directory, tmp_path / "new/security")
    cluster = Cluster(tmp_path / "new", node_count=4, **SETTINGS)
    request.addfinalizer(cluster.close)
    cluster.start()
    new = SecureCluster(cluster, first_item_id=1000)
    new.execute("KNN.ADMIN", "SET", "READS", "OFF")

    def get_first_item_id(snapshot):
        """Each switch advances the snapshot numbers by at least 2**20."""
        return 1000 if snapshot // 2**20 == 1 else 0

    flags = ["--tls-ca-file", old.ca_file, "--password-file", old.security_directory / "admin.password"]
    with Readers(
        old.cluster.endpoints[0], old.ca_file, old.read_password("read"), get_first_item_id
    ) as readers:
        old.wait_for_direct_routing(readers)
        for switch_count, (source, target) in enumerate([(old, new), (new, old)], start=1):
            with readers.read_continuously():
                endpoints = ["--from", source.cluster.endpoints[0], "--to", target.cluster.endpoints[0]]
                run_snapknn("switch", *endpoints, "--ignore-offsets", *flags)
            assert readers.newest_snapshot // 2**20 == switch_count
            target.wait_for_direct_routing(readers)
        print(
            "switch:", readers.longest_pass_s, {name: set(errors) for name, errors in readers.errors.items()}
        )


@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis"])
def test_examples_of_the_manual(example_cluster, library):
    if library != "redis-py" and not HAS_NODE_CLIENTS:
        pytest.skip("needs npm ci in examples/node")
    page = (REPOSITORY_DIRECTORY / "docs/manual/redis-cluster.md").read_text()
    (python_source,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    decoder, ioredis_source, node_redis_source = re.findall(r"```js\n(.*?)```", page, re.DOTALL)
    # The options for TLS follow `prefix`.
    source, prefix = {
        "redis-py": (python_source, "RedisCluster("),
        "ioredis": (decoder + ioredis_source, "}], {"),
        "node-redis": (decoder + node_redis_source, "createCluster({"),
    }[library]
    if (directory := example_cluster.directory / "security").exists():
        options = re.search(rf"^\| {library} \| `(.*)` \|$", page, re.M)[1]
        source = source.replace(prefix, f"{prefix}{options},").replace("ca.pem", str(directory / "ca.pem"))
        declaration = "" if library == "redis-py" else "const "
        for name, file_name in (("ca", "ca.pem"), ("password", "read.password")):
            source = f"{declaration}{name} = {(directory / file_name).read_text().strip()!r};\n{source}"
    command = [sys.executable, "-c", source] if library == "redis-py" else build_node_command(source)
    host, port = example_cluster.endpoints[0].split(":")
    environment = os.environ | {"HOST": host, "PORT": port}
    output = subprocess.check_output(command, cwd=NODE_DIRECTORY, env=environment, text=True)
    assert re.findall(r"[\d.]+", output) == ["1", "7", "8", "0.0625", "0.5625"]


@pytest.fixture(scope="module", params=["plaintext", "secure"])
def example_cluster(start_module_cluster, request):
    if request.param == "secure":
        return SecureCluster(start_module_cluster(dimension=1, thread_count=1, flags=["--secure"])).cluster
    cluster = start_module_cluster(dimension=1, thread_count=1)
    with snapknn.Client(cluster.endpoints) as client:
        load_rows(client)
    return cluster
