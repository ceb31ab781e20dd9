"""Compares snapknn's core-seconds per snapshot with those of Faiss flat search.

    micromamba create -y -p build/faiss -c conda-forge faiss-cpu=1.10 'libblas=*=*openblas'
    build/faiss/bin/python bench/compare_faiss.py --repeats 3 -- --slice 0.01 --nodes 16

Arguments after `--` go to `snapknn bench`, whose scenarios must include `steady`. snapknn is charged for
all of its processes. Faiss is charged for two scans only: new items against all users, and changed users
against all items. Each scan is timed on a sample of the same generator and scaled by its pair count.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import faiss
import numpy as np

WORKLOADS = ["isotropic", "overlapping", "separated"]
# Candidate (query, database) block sizes; the fastest one is used for each scan.
BLOCK_SIZES = [(128, 512), (256, 256), (256, 512), (256, 1024), (512, 512), (4096, 1024)]
SAMPLE_QUERY_COUNT = 4096
SAMPLE_ITEM_COUNT = 500_000
TUNING_ROW_COUNT = 25_000

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Run:
    """The measurements of one `snapknn bench` run and of the Faiss run that followed it."""

    steady: JsonObject
    load: JsonObject
    faiss_core_seconds: float
    faiss_pair_rate: float


def measure_pair_rate(query_path: Path, database_path: Path, k: int) -> float:
    """Returns the pairs per CPU second of a top-k scan with the fastest of BLOCK_SIZES.

    The generators produce unit vectors, for which IndexFlatIP, the fastest flat index, serves every metric.
    """
    queries, database = np.load(query_path), np.load(database_path)

    def time_scan(block_sizes: tuple[int, int], row_count: int) -> float:
        faiss.cvar.distance_compute_blas_query_bs, faiss.cvar.distance_compute_blas_database_bs = block_sizes
        index = faiss.IndexFlatIP(database.shape[1])
        index.add(database[:row_count])
        start_time = time.process_time()
        index.search(queries, k)
        return time.process_time() - start_time

    best_sizes = min(BLOCK_SIZES, key=lambda block_sizes: time_scan(block_sizes, TUNING_ROW_COUNT))
    return len(queries) * len(database) / time_scan(best_sizes, len(database))


def measure_faiss(binary: Path, settings: JsonObject) -> tuple[float, float]:
    """Returns Faiss's core-seconds per snapshot and pairs per second for a bench report's `settings`."""
    sample_flags = {
        "workload": settings["workload"],
        "seed": settings["seed"],
        "dimension": settings["dimension"],
        "users": SAMPLE_QUERY_COUNT,
        "user-updates": SAMPLE_QUERY_COUNT,
        "items": SAMPLE_ITEM_COUNT,
        "inserts": min(max(settings["insert_count"], TUNING_ROW_COUNT), SAMPLE_ITEM_COUNT),
    }
    scans = [
        ("users.npy", "new_items.npy", settings["user_count"] * settings["insert_count"]),
        ("changed_users.npy", "items.npy", settings["user_update_count"] * settings["item_count"]),
    ]
    # OpenBLAS reads these when it is loaded, so the scans run in a new process. Forced CPU parameters
    # select slower kernels, and idle threads spin, which inflates CPU time.
    os.environ.pop("OPENBLAS_CORETYPE", None)
    os.environ.pop("OPENBLAS_L2_SIZE", None)
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    with tempfile.TemporaryDirectory() as directory, multiprocessing.get_context("spawn").Pool(1) as pool:
        flags = [f"--{name}={value}" for name, value in sample_flags.items()]
        subprocess.run([binary, "bench", *flags, "--write-vectors", directory], check=True)
        core_seconds = sum(
            pair_count
            / pool.apply(measure_pair_rate, (Path(directory, query), Path(directory, rows), settings["k"]))
            for query, rows, pair_count in scans
        )
    return core_seconds, sum(pair_count for _, _, pair_count in scans) / core_seconds


def run_comparison(binary: Path, workload: str, bench_arguments: list[str]) -> Run:
    command = [str(binary), "bench", "--json", "--workload", workload, *bench_arguments]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    steady = next((entry for entry in report["scenarios"] if entry["name"] == "steady"), None)
    if steady is None:
        raise SystemExit("error: --scenario must include steady")
    return Run(steady["stages"]["steady"], report["load"], *measure_faiss(binary, report["settings"]))


def print_summary(workload: str, runs: list[Run]) -> None:
    rows = {
        "snapknn core-seconds, mean": statistics.mean(run.steady["core_seconds"] for run in runs),
        "snapknn core-seconds, worst snapshot": max(run.steady["core_seconds_max"] for run in runs),
        "Faiss core-seconds, mean (scaled sample)": statistics.mean(run.faiss_core_seconds for run in runs),
        "Faiss billion pairs/s, mean": statistics.mean(run.faiss_pair_rate for run in runs) / 1e9,
        "Faiss / snapknn, worst run": min(
            run.faiss_core_seconds / run.steady["core_seconds"] for run in runs
        ),
        "lag p99 (ms), worst run": max(run.steady["lag_p99_ms"] for run in runs),
        "resident memory (GB), worst run": max(run.steady["resident_bytes"] for run in runs) / 1e9,
        "initial join (s), worst run": max(run.load["initial_join_seconds"] for run in runs),
    }
    print(f"{workload} (runs: {len(runs)})")
    for label, value in rows.items():
        print(f"  {label:<42}{value:>10.3f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs per workload (default: 3)")
    parser.add_argument("bench_arguments", nargs="*", help="arguments for `snapknn bench`, after --")
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats is {arguments.repeats}; it must be at least 1")
    for workload in arguments.workloads:
        try:
            runs = [
                run_comparison(arguments.binary, workload, arguments.bench_arguments)
                for _ in range(arguments.repeats)
            ]
        except (OSError, subprocess.CalledProcessError) as error:
            raise SystemExit(f"error: {error}") from error
        print_summary(workload, runs)


if __name__ == "__main__":
    main()
