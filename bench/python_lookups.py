"""Times the Python client's default lookups on 4 local nodes, while they are healthy and through faults.

The client is the one on $PYTHONPATH, so two releases of it can be compared on one program.
"""

import argparse
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import snapknn

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tests.support.cluster import Cluster

USER_COUNT = 10_000


def measure_lookups(client: snapknn.Client, label: str, seconds: float) -> None:
    times = [time.perf_counter()]
    while times[-1] - times[0] < seconds:
        client.get_neighbors(len(times) % USER_COUNT)
        times.append(time.perf_counter())
    durations_ms = 1000 * np.diff(times)
    median, p99, maximum = np.quantile(durations_ms, [0.5, 0.99, 1])
    print(
        f"{label}: {len(durations_ms) / (times[-1] - times[0]):.0f} lookups/s, median {median:.3f} ms, "
        f"p99 {p99:.3f} ms, maximum {maximum:.0f} ms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=8, help="the duration of each phase")
    parser.add_argument("--pause", action="store_true", help="pause the metadata instead of killing it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), node_count=4, k=50, snapshot_interval_ms=1000, thread_count=1)
        try:
            cluster.start()
            client = snapknn.Client(cluster.endpoints)
            vectors = np.random.default_rng(0).random((USER_COUNT, cluster.dimension))
            client.upsert_items(range(USER_COUNT), vectors)
            client.wait_until_visible(client.upsert_users(range(USER_COUNT), vectors))
            measure_lookups(client, "healthy", arguments.seconds)
            for process in cluster.list_processes("metadata"):
                process.send_signal(signal.SIGSTOP if arguments.pause else signal.SIGKILL)
            measure_lookups(client, "start of a metadata outage", arguments.seconds)
            measure_lookups(client, "during the outage", arguments.seconds)
        finally:
            cluster.kill()


if __name__ == "__main__":
    main()
