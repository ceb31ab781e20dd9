"""Compares a paced bulk refresh with an unpaced one, alternately on one cluster.

With the snapshot interval 0 nothing is paced, and one snapshot at the end does all the work. With an interval
of 1 s, another client also writes one item at a time, and waits until a snapshot shows it. Each refresh ends
with a takedown. The lists are verified after the last one.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(REPOSITORY_DIRECTORY), str(REPOSITORY_DIRECTORY / "clients/python/src")]

import snapknn  # noqa: E402
from tests.support.cluster import Cluster, run_snapknn  # noqa: E402

DIMENSION = 64


def draw_vectors(count: int) -> NDArray[np.float32]:
    return np.random.default_rng().standard_normal((count, DIMENSION), dtype=np.float32)


def get_usage_seconds(client: snapknn.Client) -> NDArray[np.float64]:
    """Returns the nodes' CPU time, and the wall time of the phases "idle" and "search"."""
    status = client.get_status()
    phase_seconds = (status["phase_seconds"][name] for name in ("idle", "search"))
    return np.array([sum(node["cpu_seconds"] for node in status["nodes"]), *phase_seconds])


def measure_refresh(
    client: snapknn.Client, write_rows: Callable[[], int], is_paced: bool
) -> dict[str, float]:
    client.set_snapshot_interval(1000 if is_paced else 0)
    first_snapshot = client.take_snapshot(timeout=3600).snapshot
    start_time, start_usage = time.monotonic(), get_usage_seconds(client)

    def refresh_and_take_down() -> tuple[float, float]:
        write_rows()
        takedown_time = time.monotonic()
        client.wait_until_visible(client.expire_items([0]))
        return time.monotonic() - start_time, time.monotonic() - takedown_time

    acknowledgment_seconds, visibility_seconds = [0.0], [0.0]
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        refresh = pool.submit(refresh_and_take_down)
        end_usage = pool.submit(get_usage_seconds, client)
        while is_paced and not refresh.done():
            write_time = time.monotonic()
            position = client.upsert_items([1], draw_vectors(1))
            acknowledgment_seconds.append(time.monotonic() - write_time)
            client.wait_until_visible(position)
            visibility_seconds.append(time.monotonic() - write_time)
    cpu_seconds, idle_seconds, search_seconds = end_usage.result() - start_usage
    snapshots = range(first_snapshot + 1, client.get_snapshot_record().snapshot + 1)
    records = [client.get_snapshot_record(snapshot).statistics for snapshot in snapshots]
    return {
        "refresh_s": refresh.result()[0],
        "cpu_s": cpu_seconds,
        "idle_s": idle_seconds,
        "search_s": search_seconds,
        "rounds": sum(record["round_count"] for record in records),
        "max_lag_s": max(record["lag_ms"] for record in records) / 1000,
        "takedown_s": refresh.result()[1],
        "max_item_acknowledgment_s": max(acknowledgment_seconds),
        "max_item_visibility_s": max(visibility_seconds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=200_000)
    parser.add_argument("--items", type=int, default=400_000)
    parser.add_argument("--metric", default="inner_product")
    parser.add_argument(
        "--refresh",
        choices=["users", "items", "decay"],
        default="users",
        help="decay shortens the item vectors, which causes refills under inner_product",
    )
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory, dimension=DIMENSION, k=50, metric=options.metric)
        stack.callback(cluster.close)
        cluster.start()
        client = stack.enter_context(snapknn.Client(cluster.endpoints))
        writers: dict[str, Callable[[], int]] = {
            "items": lambda: client.upsert_items(np.arange(options.items), draw_vectors(options.items)),
            "users": lambda: client.upsert_users(np.arange(options.users), draw_vectors(options.users)),
        }
        for write_rows in writers.values():
            write_rows()
        scales = (0.7**exponent for exponent in itertools.count(1))
        writers["decay"] = lambda: client.update_items(
            np.arange(options.items), next(scales) * draw_vectors(options.items)
        )
        for is_paced in [False, True] * options.runs:
            client.upsert_items([0], draw_vectors(1))
            figures = measure_refresh(client, writers[options.refresh], is_paced)
            print(
                f"paced={is_paced}",
                *(f"{name}={round(value, 2)}" for name, value in figures.items()),
                f"load={os.getloadavg()[0]:.0f}",
                flush=True,
            )
        print(run_snapknn("verify", "--endpoint", cluster.endpoints[0]).stdout, end="")


if __name__ == "__main__":
    main()
