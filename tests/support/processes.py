"""Finds and restarts single processes of a local cluster."""

import json
import os
import signal

import psutil

from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import BINARY, Cluster, Process

# For tests that inject no fault, so that a loaded machine does not evict a node.
LONG_FAILURE_TIMEOUT = ("--failure-timeout", "20s")


def find_coordinator(cluster: Cluster) -> Process:
    client = cluster.connect()
    name = wait_until(lambda: call_with_retries(client.get_status)["coordinator"], "a coordinator exists")
    return next(node for node in cluster.list_processes("node") if node.name == name)


def stop_process(process: Process) -> list[str]:
    """Stops the process without a handover of its shards. Returns the command line for start_process."""
    command = psutil.Process(process.pid).cmdline()
    os.kill(process.pid, signal.SIGINT)
    wait_until(lambda: not process.is_running(), f"{process.name} exits")
    return command


def start_process(cluster: Cluster, process: Process, command: list[str]) -> None:
    """Records the new process in cluster.json, so that it is killed with the cluster."""
    cluster.check_processes()
    path = cluster.directory / "cluster.json"
    description = json.loads(path.read_text())
    entry = next(entry for entry in description["processes"] if entry["name"] == process.name)
    with (cluster.directory / f"logs/{process.name}.log").open("ab") as log:
        redirections = [(os.POSIX_SPAWN_DUP2, log.fileno(), descriptor) for descriptor in (1, 2)]
        entry["pid"] = os.posix_spawn(BINARY, command, os.environ, file_actions=redirections, setsid=True)
    path.write_text(json.dumps(description))
