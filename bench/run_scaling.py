"""Runs scaling and storm experiments on local clusters, and saves one `snapknn bench` report for each.

    python3 bench/run_scaling.py build/scaling 'storm-viral*' 'scale-*-64'

The patterns select experiments by name. Those on 500 or 1,000 nodes take up to 50 GB of memory, and the
`broadcast` and `cells` baselines there may take over 100 GB.

An experiment whose report exists is skipped. Each runs in its own network namespace, so that the kernel's
loopback counter holds only its bytes. bench/plot_scaling.py draws the reports.
"""

import argparse
import fnmatch
import subprocess
from pathlib import Path

NODE_COUNTS = [16, 64, 250, 500, 1000]
WORKLOADS = ["isotropic", "separated"]

SHORT_RUN = "--warmup-snapshots 1 --snapshots 5 --verify-every 5"
# A fifth of the full-size changes.
TARGET_MIX = "--inserts 20000 --user-updates 3000 --lookup-rate 0"
INSERTS_ONLY = "--inserts 20000 --expiries 0 --user-updates 0 --lookup-rate 0"
VIRAL_SCENARIOS = "viral,viral-duplicates,viral-sustained,viral-partial,viral-expiry"


def list_experiments(glove_directory: Path) -> dict[str, str]:
    """Returns the flags of `snapknn bench` by experiment name."""
    experiments = {}
    for node_count in NODE_COUNTS:
        cluster = f"--nodes {node_count} --scaled 0.0002 {SHORT_RUN}"
        plans = {"planner": 0, "broadcast": 1, "cells": node_count}
        for workload in WORKLOADS:
            for plan, region_count in plans.items():
                experiments[f"scale-{workload}-{plan}-{node_count}"] = (
                    f"{cluster} {TARGET_MIX} --workload {workload} --region-count {region_count}"
                )
        if node_count in (64, 500, 1000):
            experiments[f"glove-{node_count}"] = (
                f"{cluster} --inserts 2000 --user-updates 300 --lookup-rate 0"
                f" --users-file {glove_directory}/users.npy --items-file {glove_directory}/items.npy"
            )
    experiments["inserts-500"] = (
        f"--nodes 500 --scaled 0.0002 {SHORT_RUN} {INSERTS_ONLY} --workload isotropic"
    )

    sparse = f"--nodes 500 {SHORT_RUN} --workload separated --scenario steady,sparse"
    viral = "--nodes 64 --snapshots 5 --scenario steady,"
    edge = "--nodes 64 --snapshots 5 --scenario steady,edge,edge-concentrated"
    return experiments | {
        "sparse-scaled": sparse,
        "sparse-inserts": f"{sparse} {INSERTS_ONLY}",
        "sparse-mix": f"{sparse} {TARGET_MIX}",
        "sparse-mix-off": f"{sparse} {TARGET_MIX} --region-count 500",
        "storm-viral": viral + VIRAL_SCENARIOS,
        "storm-viral-off": viral + "viral --hot-item-limit 0",
        "storm-edge": edge,
        "storm-edge-off": edge + " --reserve 0",
        "storm-all": "--nodes 64 --scenario all-storms,all-storms-kill",
        "storm-turnover": "--nodes 64 --verify-every 10 --scenario steady,turnover,drift",
        "storm-slice": "--nodes 16 --slice 0.01 --workload separated --snapshots 3"
        " --scenario steady,viral,viral-expiry,edge,edge-concentrated",
        "capacity-1000": "--nodes 1000 --scaled 0.001 --snapshots 200 --verify-every 50",
        "storm-1000": "--nodes 1000 --verify-every 10 --viral-items 5000 --scenario steady,all-storms-kill",
    }


def run_experiment(binary: Path, flags: str, report_path: Path) -> bool:
    """Returns whether the run succeeded, which includes the verification of its lists."""
    namespace = ["unshare", "--net", "--map-root-user", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command = [str(binary), "bench", "--count-loopback", "--output", str(report_path), *flags.split()]
    with report_path.with_suffix(".log").open("w") as log:
        return subprocess.run(namespace + command, stdout=log, stderr=log, check=False).returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("patterns", nargs="+", help="shell patterns of experiment names")
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--glove-directory", type=Path, default=Path("build/datasets/glove"))
    arguments = parser.parse_args()

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    failed_names = []
    for name, flags in list_experiments(arguments.glove_directory).items():
        report_path = arguments.output_directory / f"{name}.json"
        if report_path.exists() or not any(fnmatch.fnmatch(name, pattern) for pattern in arguments.patterns):
            continue
        print(f"{name}: snapknn bench {flags}", flush=True)
        if not run_experiment(arguments.binary, flags, report_path):
            failed_names.append(name)
    if failed_names:
        raise SystemExit(f"failed: {', '.join(failed_names)}; see the logs in {arguments.output_directory}")


if __name__ == "__main__":
    main()
