"""Compares snapknn's core-seconds per snapshot with those of Faiss flat search.

    micromamba create -y -p build/faiss -c conda-forge faiss-cpu=1.10 'libblas=*=*openblas'
    build/faiss/bin/python bench/compare_faiss.py --repeats 3 -- --slice 0.01 --nodes 16

Arguments after `--` go to `snapknn bench`, whose scenarios must include `steady`. snapknn is charged for
all of its processes. Faiss is charged for two scans only: new items against all users, and changed users
against all items. Each scan is timed on a sample of the same data and scaled by its pair count.
The ratios use Faiss's time on one core of the idle machine, although snapknn keeps all cores busy.
With several --binaries, each repeat runs all of them in order, and then Faiss.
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

WORKLOADS = ["flat", "isotropic", "overlapping", "separated", "uneven"]
# Candidate (query, database) block sizes; the fastest one is used for each scan.
BLOCK_SIZES = [(128, 512), (256, 256), (256, 512), (256, 1024), (512, 512), (4096, 1024)]
SAMPLE_QUERY_COUNT = 4096
SAMPLE_ITEM_COUNT = 500_000
TUNING_ROW_COUNT = 25_000

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Run:
    """The parts of one `snapknn bench` report that the comparison uses."""

    settings: JsonObject
    load: JsonObject
    steady: JsonObject


def build_data_flags(workload: str) -> list[str]:
    """Returns the `snapknn bench` flags for a generator's name or a data set's directory."""
    if workload == "uneven":
        return ["--workload=uneven", "--metric=inner_product"]
    if workload in WORKLOADS:
        return [f"--workload={workload}"]
    return [f"--{name}-file={Path(workload, name)}.npy" for name in ("users", "items")]


def measure_pair_rate(query_path: Path, database_path: Path, k: int) -> float:
    """Returns the pairs per CPU second of a top-k scan with the fastest of BLOCK_SIZES.

    IndexFlatIP, the fastest flat index, serves `uneven`, and every metric on the others' unit vectors.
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


def measure_faiss(binary: Path, workload: str, settings: JsonObject, process_count: int) -> float:
    """Returns Faiss's core-seconds per snapshot, while `process_count` processes run the same scans."""
    sample_flags = {
        "seed": settings["seed"],
        "dimension": settings["dimension"],
        "users": SAMPLE_QUERY_COUNT,
        "user-updates": SAMPLE_QUERY_COUNT,
        "items": min(settings["item_count"], SAMPLE_ITEM_COUNT),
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
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as directory, context.Pool(process_count) as pool:
        flags = build_data_flags(workload) + [f"--{name}={value}" for name, value in sample_flags.items()]
        subprocess.run([binary, "bench", *flags, "--write-vectors", directory], check=True)
        core_seconds = 0.0
        for query, rows, pair_count in scans:
            scan = (Path(directory, query), Path(directory, rows), settings["k"])
            rates = pool.starmap(measure_pair_rate, [scan] * process_count, chunksize=1)
            core_seconds += pair_count / statistics.mean(rates)
    return core_seconds


def run_bench(binary: Path, workload: str, bench_arguments: list[str], report_path: Path) -> Run:
    command = [str(binary), "bench", f"--output={report_path}", *build_data_flags(workload), *bench_arguments]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    report = json.loads(report_path.read_text())
    steady = next((entry for entry in report["scenarios"] if entry["name"] == "steady"), None)
    if steady is None:
        raise SystemExit("error: --scenario must include steady")
    return Run(report["settings"], report["load"], steady["stages"]["steady"])


def print_row(label: str, values: list[float]) -> None:
    print(f"    {label:<32}" + "".join(f"{value:>10.2f}" for value in values), flush=True)


def print_runs(runs: list[Run], faiss_core_seconds: list[float]) -> None:
    core_seconds = [run.steady["core_seconds"] for run in runs]
    print_row("core-seconds per snapshot", core_seconds)
    print_row(
        "Faiss / snapknn", [peer / own for peer, own in zip(faiss_core_seconds, core_seconds, strict=True)]
    )
    print_row("lag p99 (ms)", [run.steady["lag_p99_ms"] for run in runs])
    print_row("resident memory (GB)", [run.steady["resident_bytes"] / 1e9 for run in runs])
    print_row("initial join (core-seconds)", [run.load["initial_join_core_seconds"] for run in runs])


def compare_workload(workload: str, arguments: argparse.Namespace) -> None:
    """Runs the binaries and Faiss alternately, and prints one column per repeat."""
    runs: dict[Path, list[Run]] = {binary: [] for binary in arguments.binaries}
    faiss_core_seconds = []
    busy_core_seconds = []
    for repeat in range(arguments.repeats):
        for index, binary in enumerate(runs):
            report_path = arguments.output_directory / f"{Path(workload).name}-{index}-{repeat}.json"
            run = run_bench(binary, workload, arguments.bench_arguments, report_path)
            runs[binary].append(run)
        faiss_core_seconds.append(measure_faiss(binary, workload, run.settings, 1))
        busy_core_seconds.append(measure_faiss(binary, workload, run.settings, len(os.sched_getaffinity(0))))
    print(f"{workload}\n  Faiss")
    print_row("core-seconds per snapshot", faiss_core_seconds)
    print_row("the same, with all cores busy", busy_core_seconds)
    for binary, binary_runs in runs.items():
        print(f"  {binary}")
        print_runs(binary_runs, faiss_core_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--binaries",
        nargs="+",
        type=Path,
        default=[Path("build/release/snapknn")],
        help="versions to compare (default: build/release/snapknn)",
    )
    parser.add_argument(
        "--workloads",
        nargs="+",
        default=WORKLOADS,
        help="generators (default: all three), or directories written by download_datasets.py",
    )
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs per workload (default: 3)")
    parser.add_argument(
        "--output-directory",
        type=Path,
        default=Path("build/reports"),
        help="receives each run's report as WORKLOAD-BINARY_INDEX-REPEAT.json (default: build/reports)",
    )
    parser.add_argument("bench_arguments", nargs="*", help="arguments for `snapknn bench`, after --")
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats is {arguments.repeats}; it must be at least 1")
    for workload in arguments.workloads:
        if workload not in WORKLOADS and not Path(workload).is_dir():
            parser.error(f"--workloads has {workload!r}, which is neither a directory nor one of {WORKLOADS}")
    try:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        for workload in arguments.workloads:
            compare_workload(workload, arguments)
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(f"error: {error}") from error


if __name__ == "__main__":
    main()
