"""Measures storms one second before scheduled cutoffs, on nodes with the full size's 53,000 fans per core.

Each argument, such as three=viral,edge, names a setup and its scenarios. The arguments run concurrently, each
on a cluster of its own, and all lists that `snapknn bench` samples are verified. For each stage, a line of
the output has its snapshots, their largest lag in seconds, their core-seconds beyond those of as many steady
snapshots, and the write p99 in milliseconds. A cluster that paces a burst finishes it in the stage `hold`,
so the burst's cost is the sum of both stages.
"""

import argparse
import concurrent.futures
import json
import subprocess
import tempfile
from pathlib import Path

DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "build/release/snapknn"

# The flags of the cluster, and those of the workload. `one` has the full size's data per core, and spills.
SETUPS = {
    "one": ("--nodes 1 --memory-limit 4GiB", "--scaled 0.00263"),
    "three": ("--nodes 3 --memory-limit 2GB", "--scaled 0.0012 --fan-share 0.44"),
}
BENCH_FLAGS = "--workload separated --keep-roles --sparse-share 0.001 --snapshots 3 --threads 6 --json"


def run_command(binary: Path, *arguments: str) -> str:
    result = subprocess.run([binary, *arguments], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"snapknn {arguments[0]} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def measure_storms(experiment: str, options: argparse.Namespace) -> list[str]:
    """Returns one line for each scenario of `experiment`."""
    setup, scenarios = experiment.split("=")
    cluster_flags, workload_flags = SETUPS[setup]
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster_flags += f" --threads-per-node 1 --snapshot-interval {options.snapshot_interval}"
        try:
            run_command(
                options.node_binary, "cluster", "up", "--directory", directory, *cluster_flags.split()
            )
            processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
            endpoints = [
                f"--endpoint={process['endpoint']}" for process in processes if process["role"] == "node"
            ]
            flags = f"{BENCH_FLAGS} {workload_flags} --scenario steady,{scenarios}".split()
            steady, *storms = json.loads(run_command(options.binary, "bench", *endpoints, *flags))[
                "scenarios"
            ]
        finally:
            run_command(options.node_binary, "cluster", "down", "--directory", directory)
    steady_core_seconds = steady["stages"]["steady"]["core_seconds"]
    return [
        f"{setup} {scenario['name']}: "
        + "; ".join(
            f"{name} {stage['snapshot_count']:.0f} {stage['lag_max_ms'] / 1000:.2f} "
            f"{stage['snapshot_count'] * (stage['core_seconds'] - steady_core_seconds):.2f} "
            f"{stage['write_p99_ms']:.0f}"
            for name, stage in scenario["stages"].items()
            if name != "after"
        )
        for scenario in storms
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "experiments", nargs="+", metavar="SETUP=SCENARIOS", help=f"SETUP is {' or '.join(SETUPS)}"
    )
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="runs snapknn bench")
    parser.add_argument("--node-binary", type=Path, default=DEFAULT_BINARY, help="runs the clusters")
    parser.add_argument("--directory", type=Path, help="holds the clusters, at about 6 GB each")
    parser.add_argument("--snapshot-interval", default="10s")
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(len(options.experiments)) as pool:
        for lines in pool.map(lambda experiment: measure_storms(experiment, options), options.experiments):
            print(*lines, sep="\n", flush=True)


if __name__ == "__main__":
    main()
