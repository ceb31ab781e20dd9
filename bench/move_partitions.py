"""Measures how a lost node, its return and a replan delay the snapshots of a steady load on a local cluster.

Run it from the repository root with `python3 -m bench.move_partitions`. SNAPKNN_BINARY selects the binary.
It prints one line of JSON per event, and fails if `snapknn bench` finds a wrong list. Unknown flags go to
`snapknn cluster up`, such as --shard-count and --memory-limit.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from tests.support.client import call_with_retries
from tests.support.cluster import BINARY, Cluster, run_snapknn

SNAPSHOT_INTERVAL_MS = 1000
WARMUP_S = 5
POLL_PERIOD_S = 0.1


def measure_event(cluster: Cluster, name: str, start_event: Callable[[], object], duration_s: float) -> None:
    client = cluster.connect()
    status = client.get_status()
    first_epoch, snapshot = status["epoch"], status["snapshot"]["snapshot"]
    start_time = time.monotonic()
    last_epoch, last_epoch_s = first_epoch, 0.0
    lags_ms: list[int] = []
    peak_bytes = 0
    start_event()
    while time.monotonic() - start_time < duration_s:
        time.sleep(POLL_PERIOD_S)
        status = call_with_retries(client.get_status)
        if status["epoch"] != last_epoch:
            last_epoch, last_epoch_s = status["epoch"], time.monotonic() - start_time
        peak_bytes = max(peak_bytes, *(node["resident_bytes"] for node in status["nodes"]))
        while snapshot < status["snapshot"]["snapshot"]:
            snapshot += 1
            lags_ms.append(call_with_retries(lambda: client.get_record(snapshot))["lag_ms"])  # noqa: B023
    report = {
        "event": name,
        "largest_lags_ms": sorted(lags_ms, reverse=True)[:5],
        "epoch_count": last_epoch - first_epoch,
        "last_epoch_s": round(last_epoch_s, 1),
        "peak_node_resident_mb": peak_bytes // 10**6,
    }
    print(json.dumps(report), flush=True)


def measure_events(cluster: Cluster, arguments: argparse.Namespace) -> None:
    bench = ["bench", "--endpoint", cluster.endpoints[0], "--workload", arguments.workload]
    bench += ["--users", arguments.users, "--items", arguments.items, "--retry-timeout", "60m"]
    for kind in ("items", "users"):
        run_snapknn(*bench, "--load-only", kind, timeout_s=3600)
    client = cluster.connect()
    client.execute("KNN.SNAPSHOT", "TIMEOUT", 0)
    client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", SNAPSHOT_INTERVAL_MS)
    coordinator = client.get_status()["coordinator"]
    lost_node = next(node for node in cluster.list_processes("node")[1:] if node.name != coordinator)
    events: dict[str, Callable[[], object]] = {
        "lost node": lambda: cluster.kill([lost_node]),
        "returning node": cluster.start,
        "replan": lambda: client.execute("KNN.ADMIN", "REPLAN"),
    }

    bench += ["--resume", "--inserts", 1000, "--user-updates", 150, "--lookup-rate", 2000]
    bench += ["--snapshots", len(events) * arguments.event_seconds, "--verify-every", arguments.event_seconds]
    with subprocess.Popen([str(BINARY), *map(str, bench), "--json"], stdout=subprocess.PIPE) as load:
        time.sleep(WARMUP_S)
        for name, start_event in events.items():
            measure_event(cluster, name, start_event, arguments.event_seconds)
        output, _ = load.communicate()
    if load.returncode != 0:
        raise SystemExit(f"snapknn bench exited with {load.returncode}")
    snapshots = json.loads(output)["scenarios"][0]["snapshots"]
    print("verified users:", sum(snapshot["figures"].get("verified_user_count", 0) for snapshot in snapshots))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--threads", type=int, default=1, help="compute threads per node")
    parser.add_argument("--workload", default="separated")
    parser.add_argument("--users", type=int, default=300_000)
    parser.add_argument("--items", type=int, default=9_000_000)
    parser.add_argument("--event-seconds", type=int, default=25)
    arguments, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            Path(directory) / "cluster",
            node_count=arguments.nodes,
            dimension=64,
            k=50,
            thread_count=arguments.threads,
            flags=flags,
        )
        try:
            cluster.start()
            measure_events(cluster, arguments)
        finally:
            cluster.close()
        for path in sorted(cluster.directory.rglob("*.log")):
            for line in path.read_text().splitlines():
                if " partitions of " in line:
                    print(line)


if __name__ == "__main__":
    main()
