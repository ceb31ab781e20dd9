"""How flags and --config files are read."""

import json
import subprocess

import pytest

import snapknn
from tests.metadata.members import create_hosts
from tests.support.client import wait_until
from tests.support.cluster import BINARY, run_snapknn


def test_config_file_is_toml(start_cluster, tmp_path):
    cluster, (host,) = start_cluster(node_count=1), create_hosts(1)
    lines = [
        'name = "rack#1, left"  # A comment.',
        "metadata = [",
        *(f"  '{member.endpoint}'," for member in cluster.list_processes("metadata")),
        "]",
        f"data-directory = '{tmp_path / 'node'}'",
        *(
            f"{flag} = '{host}:{port}'"
            for flag, port in [("listen", 7001), ("http-listen", 8001), ("peer-listen", 9001)]
        ),
        *(
            "nodes = 1",
            "threads = 1",
            "dimension = 8",
            "k = 99",
            "exclusion-limit = 4_096",
            "insecure = false",
        ),
    ]
    (tmp_path / "node.toml").write_text("\r\n".join(lines), encoding="utf-8-sig")
    command = [BINARY, "node", "--config", tmp_path / "node.toml", "--k", "5"]
    with subprocess.Popen(command) as node, snapknn.Client(cluster.endpoints) as client:
        try:
            wait_until(
                lambda: "rack#1, left" in [entry["name"] for entry in client.get_status()["nodes"]],
                "the node joins",
            )
        finally:
            node.kill()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("k = 1\nk = 2", "node.toml:2: invalid TOML"),
        ("k = 020", "node.toml:1: invalid TOML"),
        ("window = 7d", "node.toml:1: invalid TOML"),
        ("[node]\nk = 1", "'node' is not a flag"),
        ("config = 'other.toml'", "'config' is not a flag"),
        ("name = 1.10", "must be a string"),
        ("metadata = []", "'metadata' is empty"),
        ("k = '0x10'", "not a non-negative decimal number"),
        ("memory-limit = 850", "must be a positive number and a unit"),
    ],
)
def test_invalid_config_file_is_refused(tmp_path, text, message):
    (tmp_path / "node.toml").write_text(text)
    assert message in run_snapknn("node", "--config", tmp_path / "node.toml", check=False).stderr


def test_leading_zeros_are_decimal(start_cluster):
    cluster = start_cluster(node_count=1, flags=["--shard-count=020", "--reserve=09"])
    settings = json.loads((cluster.directory / "cluster.json").read_text())["settings"]
    assert (settings["--shard-count"], settings["--reserve"]) == ("20", "9")


@pytest.mark.parametrize("arguments", ["node --k=0x10", "node --nodes=-1", "bench --scaled=0x1p-30"])
def test_other_number_formats_are_refused(arguments):
    result = run_snapknn(*arguments.split(), check=False)
    assert result.returncode != 0 and "decimal number" in result.stderr
