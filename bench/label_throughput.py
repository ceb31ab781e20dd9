"""Times each way to load items, and a backup, with and without labels. Needs psutil and pyarrow.

The first python3 on PATH needs pyarrow too.
Every measurement has a new cluster of one node, and ends once a snapshot shows the rows.
"""

import argparse
import csv
import gc
import http.client
import itertools
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow.parquet
import redis

import snapknn

DIMENSION = 64
ROWS_PER_REQUEST = 10_000
BINARY = os.environ.get("SNAPKNN_BINARY", "build/release/snapknn")


class Input:
    """Each item has a language, a rating and one of a million creators, or no label."""

    def __init__(self, directory: Path, row_count: int, has_labels: bool) -> None:
        generator = np.random.default_rng(0)
        self.directory, self.ids = directory, np.arange(row_count, dtype="<u8")
        self.vectors = generator.standard_normal((row_count, DIMENSION), np.float32)
        numbers = generator.integers(0, (50, 4, 1_000_000), (row_count, 3)).tolist()
        self.labels = (
            [[f"lang:{a}", f"rating:{b}", f"creator:{c}"] for a, b, c in numbers] if has_labels else None
        )
        self.flags = ["--labels-column", "labels"] if has_labels else []
        columns: dict[str, Any] = {"id": self.ids, "vector": list(self.vectors)}
        table = pyarrow.table(columns | ({"labels": self.labels} if has_labels else {}))
        directory.mkdir()
        pyarrow.parquet.write_table(table, directory / "items.parquet", row_group_size=50_000)
        self.commands, self.bodies = [], []
        with (directory / "items.jsonl").open("w") as lines, (directory / "items.csv").open("w") as csv_file:
            writer = csv.writer(csv_file)
            writer.writerow(table.column_names)
            for start in range(0, row_count, ROWS_PER_REQUEST):
                rows = table.slice(start, ROWS_PER_REQUEST).to_pylist()
                texts = list(map(json.dumps, rows))
                lines.writelines(text + "\n" for text in texts)
                writer.writerows(map(json.dumps, row.values()) for row in rows)
                self.bodies.append(f'{{"items": [{",".join(texts)}]}}'.encode())
                self.commands.append(self._build_command(slice(start, start + ROWS_PER_REQUEST)))

    def _build_command(self, rows: slice) -> list[Any]:
        labels = ["LABELS", json.dumps(self.labels[rows])] if self.labels else []
        return [
            "KNN.WRITE",
            "FORMAT",
            "BLOB",
            "ITEMS",
            self.ids[rows].tobytes(),
            self.vectors[rows].tobytes(),
            *labels,
        ]


def run_tool(node: dict[str, Any], *arguments: object) -> None:
    command = [BINARY, *map(str, arguments), "--endpoint", node["endpoint"]]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(result.stderr)


def write_with_resp(rows: Input, node: dict[str, Any]) -> None:
    with redis.Redis.from_url(f"redis://{node['endpoint']}") as connection:
        for command in rows.commands:
            connection.execute_command(*command)


def write_with_http(rows: Input, node: dict[str, Any]) -> None:
    connection = http.client.HTTPConnection(node["http_endpoint"])
    for body in rows.bodies:
        connection.request("POST", "/v1/write", body, {"Content-Type": "application/json"})
        if b"position" not in (reply := connection.getresponse().read()):
            raise RuntimeError(reply)


def write_with_python(rows: Input, node: dict[str, Any]) -> None:
    with snapknn.Client(node["endpoint"]) as client:
        client.upsert_items(rows.ids, rows.vectors, labels=rows.labels)


def import_file(name: str, rows: Input, node: dict[str, Any]) -> None:
    run_tool(node, "import", "--items", rows.directory / name, *rows.flags)


LOADS: dict[str, Callable[[Input, dict[str, Any]], None]] = {
    "RESP": write_with_resp,
    "HTTP": write_with_http,
    "Python": write_with_python,
    **{
        f"import {name}": partial(import_file, name) for name in ("items.parquet", "items.jsonl", "items.csv")
    },
    "restore": lambda rows, node: run_tool(node, "restore", "--directory", rows.directory / "backup"),
}


def measure_call(client: snapknn.Client, node: dict[str, Any], call: Callable[[], None]) -> list[float]:
    """Returns the wall time, the CPU time of the client and its children, and that of the node."""

    def read_clocks() -> list[float]:
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        client_seconds = time.process_time() + children.ru_utime + children.ru_stime
        return [time.monotonic(), client_seconds, sum(psutil.Process(node["pid"]).cpu_times()[:2])]

    start = read_clocks()
    call()
    client.take_snapshot()
    return [after - before for before, after in zip(start, read_clocks(), strict=True)]


def measure_load(name: str, rows: Input) -> dict[str, list[float]]:
    """The load over RESP is followed by the backup that `restore` reads."""
    with (
        tempfile.TemporaryDirectory() as directory,
        snapknn.start_local_cluster(directory, node_count=1, dimension=DIMENSION, binary=BINARY) as client,
    ):
        processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
        node = next(process for process in processes if process["role"] == "node")
        results = {name: measure_call(client, node, partial(LOADS[name], rows, node))}
        last_item = client.get_item(rows.ids[-1])
        if last_item is None or list(last_item.labels) != sorted(rows.labels[-1] if rows.labels else []):
            raise RuntimeError(f"{name} has stored {last_item} as the last item")
        if name == "RESP":
            backup_directory = rows.directory / "backup"
            shutil.rmtree(backup_directory, ignore_errors=True)
            results["backup"] = measure_call(
                client, node, partial(run_tool, node, "backup", "--directory", backup_directory)
            )
        return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    results: dict[tuple[str, bool], list[list[float]]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        inputs = [Input(Path(directory, str(flag)), arguments.rows, flag) for flag in (False, True)]
        gc.freeze()  # The collector would otherwise scan the inputs during the measurements.
        for _, name, rows in itertools.product(range(arguments.repeats), LOADS, inputs):
            for measured_name, seconds in measure_load(name, rows).items():
                results[measured_name, rows.labels is not None].append(seconds)
    print("Medians in seconds, with the slowest run: wall time, CPU time of the client, CPU time of the node")
    for (name, has_labels), runs in sorted(results.items()):
        figures = (
            f"{statistics.median(values):6.3f} ({max(values):6.3f})" for values in zip(*runs, strict=True)
        )
        print(f"{name:22}{'labels' if has_labels else '':8}", *figures)


if __name__ == "__main__":
    main()
