"""AUTH and the three roles, on a cluster started with --secure."""

import json
from pathlib import Path

import pytest
import redis

from tests.support.write import Write

# Each command, by the weakest role that may run it.
COMMANDS = {
    "read": [["KNN.GET", "USERS", 1], ["KNN.INFO"], ["KNN.STATUS"]],
    "write": [Write(expired_item_ids=[1]).build_command(), ["KNN.SNAPSHOT"]],
    "admin": [["KNN.ADMIN", "REPLAN"]],
}
ROLES = list(COMMANDS)


@pytest.fixture
def cluster_file(start_cluster):
    cluster = start_cluster(node_count=1, flags=["--secure"])
    return json.loads((cluster.directory / "cluster.json").read_text())


def connect(cluster_file, password=None):
    endpoint = next(entry["endpoint"] for entry in cluster_file["processes"] if entry["role"] == "node")
    options = {"ssl_ca_certs": cluster_file["tls_ca_file"], "password": password}
    return redis.Redis.from_url(f"rediss://{endpoint}", **options)


def test_commands_need_a_correct_password(cluster_file):
    for commands in COMMANDS.values():
        for command in commands:
            with pytest.raises(redis.AuthenticationError):  # redis-py's class for NOAUTH.
                connect(cluster_file).execute_command(*command)
    # Newer releases of redis-py replace the code WRONGPASS with a class.
    with pytest.raises(redis.RedisError) as raised:
        connect(cluster_file, "x" * 48).ping()
    assert raised.type is redis.AuthenticationError or raised.match(r"^WRONGPASS")
    assert raised.match("invalid username-password pair")


def test_each_role_includes_only_the_weaker_ones(cluster_file):
    for rank, role in enumerate(ROLES):
        password = Path(cluster_file["password_file"]).with_name(f"{role}.password").read_text().strip()
        client = connect(cluster_file, password)
        for required_role, commands in COMMANDS.items():
            for command in commands:
                if ROLES.index(required_role) <= rank:
                    assert client.execute_command(*command)
                else:
                    with pytest.raises(redis.exceptions.NoPermissionError):
                        client.execute_command(*command)
