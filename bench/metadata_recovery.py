"""Measures how long a cluster stops when one metadata member restarts while another one is lost.

    PYTHONPATH=clients/python/src python3 bench/metadata_recovery.py build/release/snapknn

Each run uses a new local cluster of four nodes with default timeouts. A lost machine is simulated by pausing
its processes, so that calls to them time out. Times count from the restart.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

import snapknn

ROW_COUNT = 10_000
# Whether the coordinator is lost with the member, and the seconds from the loss to the restart.
CASES = [(False, 5), (True, 5), (True, 0)]


def measure_recovery(binary: str, lost_index: int, loses_coordinator: bool, delay_s: float) -> str:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:

        def run_command(*arguments: str) -> None:
            subprocess.run([binary, *arguments], check=True, capture_output=True)

        stack.callback(run_command, "cluster", "down", f"--directory={directory}")
        run_command("cluster", "up", f"--directory={directory}", "--nodes=4", "--threads-per-node=1")
        entries = json.loads(Path(directory, "cluster.json").read_text())["processes"]
        processes = {entry["name"]: entry for entry in entries}
        vectors = np.random.default_rng(0).random((ROW_COUNT, 64), np.float32)
        with snapknn.Client(processes["node-0"]["endpoint"]) as client:
            ids = range(ROW_COUNT)
            client.write_atomically(item_ids=ids, item_vectors=vectors, user_ids=ids, user_vectors=-vectors)
            client.take_snapshot()
            coordinator = client.get_status()["coordinator"]

        for name in [f"metadata-{lost_index}", *([coordinator] if loses_coordinator else [])]:
            os.killpg(processes[name]["pid"], signal.SIGSTOP)
            stack.callback(os.killpg, processes[name]["pid"], signal.SIGKILL)
        time.sleep(delay_s)

        member = psutil.Process(processes[f"metadata-{(lost_index + 1) % 3}"]["pid"])
        command = member.cmdline()
        start_time = time.monotonic()
        os.killpg(member.pid, signal.SIGKILL)
        restarted = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        stack.callback(stack.enter_context(restarted).terminate)
        endpoint = processes["node-1" if coordinator == "node-0" else "node-0"]["endpoint"]
        with snapknn.Client(endpoint, use_routing=False) as client:
            client.expire_items([0])
            write_s = time.monotonic() - start_time
            client.take_snapshot()
            snapshot_s = time.monotonic() - start_time
        run_command("verify", f"--endpoint={endpoint}")
    return f"write after {write_s:.1f} s, verified snapshot after {snapshot_s:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    binary = parser.parse_args().binary
    for loses_coordinator, delay_s in CASES:
        for lost_index in range(3):
            result = measure_recovery(binary, lost_index, loses_coordinator, delay_s)
            lost = f"member {lost_index}" + (" and the coordinator" if loses_coordinator else "")
            print(f"{lost} lost {delay_s} s earlier: {result}", flush=True)


if __name__ == "__main__":
    main()
