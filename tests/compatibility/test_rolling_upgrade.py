"""Rolls a loaded cluster to a newer release, back, and forward again, and then finalizes the upgrade.

With SNAPKNN_PREVIOUS_BINARY, that binary is the old release and this build the new one. Otherwise this
build is the old release, and snapknn_next, which supports one more version, the new one.
"""

import os
import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.fault.checker import check_history_file
from tests.support.client import call_with_retries, is_healthy, wait_until
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster

if "SNAPKNN_PREVIOUS_BINARY" in os.environ:
    OLD_BINARY, NEW_BINARY = Path(os.environ["SNAPKNN_PREVIOUS_BINARY"]).resolve(), BINARY
else:
    OLD_BINARY, NEW_BINARY = BINARY, BINARY.with_name("snapknn_next")
TIMEOUT_S = 600


def run_binary(binary, *arguments):
    command = [binary, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


class RollingCluster(Cluster):
    def start_with(self, binary, *flags):
        """Starts whichever processes are not running."""
        result = run_binary(binary, "cluster", "up", "--directory", self.directory, *flags)
        assert result.returncode == 0, result.stderr

    def stop_processes(self, processes):
        self.check_processes()
        for process in processes:
            os.kill(process.pid, signal.SIGTERM)
        wait_until(lambda: not any(process.is_running() for process in processes), "they exit", TIMEOUT_S)

    def get_status(self):
        with closing(self.connect()) as client:
            return call_with_retries(client.get_status)

    def wait_for_snapshots(self):
        """Returns the status once all processes take part, and have published further snapshots."""

        def is_settled():
            status = self.get_status()
            has_members = all(member["state"] == "live" for member in status["metadata_members"])
            return is_healthy(status) and has_members and status["missing_backup_count"] == 0

        wait_until(is_settled, "the cluster is healthy", TIMEOUT_S)
        snapshot = self.get_status()["snapshot"]["snapshot"] + 2
        wait_until(lambda: self.get_status()["snapshot"]["snapshot"] >= snapshot, "two snapshots", TIMEOUT_S)
        return self.get_status()

    def roll_processes(self, binary, batch_size):
        """Yields the status after each batch. The coordinator is the last node, so it leads every mixture."""
        coordinator = self.get_status()["coordinator"]
        nodes = sorted(self.list_processes("node"), key=lambda node: node.name == coordinator)
        batches = [nodes[start : start + batch_size] for start in range(0, len(nodes), batch_size)]
        for batch, member in zip(batches, self.list_processes("metadata"), strict=False):
            batch.append(member)
        for batch in batches:
            self.stop_processes(batch)
            self.start_with(binary, "--no-wait")
            yield self.wait_for_snapshots()

    def finalize_upgrade(self, binary):
        return run_binary(binary, "upgrade", "finalize", "--endpoint", ",".join(self.endpoints))


def run_upgrade(cluster, batch_size):
    old_version = cluster.wait_for_snapshots()["cluster_version"]
    assert f"stays {old_version}" in cluster.finalize_upgrade(NEW_BINARY).stdout
    for binary in (NEW_BINARY, OLD_BINARY, NEW_BINARY):
        mixture_count = 0
        for status in cluster.roll_processes(binary, batch_size):
            assert status["cluster_version"] == old_version
            old_names = [
                node["name"] for node in status["nodes"] if node["max_cluster_version"] == old_version
            ]
            if 0 < len(old_names) < len(status["nodes"]):
                mixture_count += 1
                refusal = cluster.finalize_upgrade(binary)
                assert refusal.returncode != 0 and min(old_names) in refusal.stderr
        assert mixture_count > 0
        assert len(old_names) == (len(status["nodes"]) if binary == OLD_BINARY else 0)

    text = run_binary(OLD_BINARY, "status", "--endpoint", cluster.endpoints[0]).stdout
    assert "`snapknn upgrade finalize` can raise it" in text
    assert f"is now {old_version + 1}" in cluster.finalize_upgrade(NEW_BINARY).stdout
    assert cluster.wait_for_snapshots()["cluster_version"] == old_version + 1

    node = cluster.list_processes("node")[-1]
    cluster.stop_processes([node])
    cluster.start_with(OLD_BINARY, "--no-wait")
    node = cluster.list_processes("node")[-1]
    cluster.expect_exits([node])
    wait_until(lambda: not node.is_running(), "the old release exits")
    log = (cluster.directory / f"logs/{node.name}.log").read_text()
    assert f"the cluster has version {old_version + 1}, but this release supports" in log
    cluster.start_with(NEW_BINARY, "--no-wait")
    cluster.wait_for_snapshots()


# Above 64 nodes, rows and steps travel through relays.
@pytest.mark.parametrize(
    ("node_count", "batch_size", "failure_timeout"),
    [(4, 1, "3s"), pytest.param(66, 11, "20s", marks=pytest.mark.slow)],
)
def test_rolling_upgrade_and_rollback_keep_every_promise(tmp_path, node_count, batch_size, failure_timeout):
    settings = {"nodes": node_count, "threads-per-node": 1, "dimension": 8, "k": 8, "exclusion-limit": 20}
    settings |= {"shard-count": 2 * node_count, "snapshot-interval": 0, "failure-timeout": failure_timeout}
    with closing(RollingCluster(tmp_path / "cluster")) as cluster:
        cluster.start_with(OLD_BINARY, *(f"--{name}={value}" for name, value in settings.items()))
        history_path = tmp_path / "history.jsonl"
        command = [
            sys.executable,
            "-m",
            "tests.fault.load",
            "--history",
            history_path,
            "--duration-s",
            "3600",
        ]
        command += ["--storm-period-s", "2"]
        command += ["--recovery-timeout-s", str(TIMEOUT_S), "--endpoints", *cluster.endpoints[:8]]
        with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY) as load:
            try:
                run_upgrade(cluster, batch_size)
            except BaseException:
                load.kill()
                raise
            load.terminate()
        assert load.returncode == 0
    assert check_history_file(history_path)
