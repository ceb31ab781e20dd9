"""`cluster up` on a stopped cluster, with other flags than at its creation."""

import json
import subprocess

from tests.fault.network import UNSHARE_COMMAND
from tests.support.client import call_with_retries
from tests.support.cluster import BINARY, run_snapknn


def test_given_interval_replaces_one_that_was_set(start_cluster):
    cluster = start_cluster(node_count=1)
    run_snapknn("set", "--endpoint", cluster.endpoints[0], "--snapshot-interval", "5s")
    for flags, expected_ms in (((), 5000), (("--snapshot-interval", "1s"), 1000)):
        cluster.stop()
        run_snapknn("cluster", "up", "--directory", cluster.directory, *flags)
        assert call_with_retries(cluster.connect().get_status)["snapshot_interval_ms"] == expected_ms


def test_added_nodes_get_no_port_of_the_stopped_cluster(tmp_path):
    """Both launches start at the same port, in namespaces with a /tmp and a network of their own."""
    script = """
        touch "$1/snapknn"
        mount --bind "$0" "$1/snapknn"  # The binary may be under /tmp.
        mount --rbind "$1" /tmp
        ip link set lo up
        for count in 1 2; do
          head --bytes 8 /dev/zero >"/tmp/snapknn-port-cursor-$(id -u)"
          /tmp/snapknn cluster up --directory /tmp --nodes "$count" --threads-per-node 1 --no-wait || true
          /tmp/snapknn cluster down --directory /tmp
        done
    """
    subprocess.run([*UNSHARE_COMMAND, "sh", "-ec", script, BINARY, tmp_path], check=True)
    processes = json.loads((tmp_path / "cluster.json").read_text())["processes"]
    assert (
        len({value for entry in processes for key, value in entry.items() if key.endswith("endpoint")}) == 15
    )
