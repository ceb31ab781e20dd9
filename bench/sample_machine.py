"""Appends a machine's use of its CPU, disks, network and memory to a CSV file, until the process is stopped.

A step trace cannot tell other programs from the kernel, and covers no time between the steps. This file does.
Only the standard library is needed. docs/benchmarks.md has the procedure.
"""

import argparse
import os
import time
from pathlib import Path

TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_COLUMNS = ("user", "nice", "system", "idle", "disk_wait", "interrupt", "soft_interrupt", "stolen")
# Listing the processes costs more than all other reads together, so only every 15th sample does it.
PROCESS_SCAN_PERIOD = 15


def read_cpu_counters() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().partition("\n")[0].split()[1:]
    return {f"{name}_ms": int(value) * TICK_MS for name, value in zip(CPU_COLUMNS, ticks, strict=False)}


def read_disk_counters(disk_names: set[str]) -> dict[str, int]:
    rows = [
        row
        for row in map(str.split, Path("/proc/diskstats").read_text().splitlines())
        if row[2] in disk_names
    ]
    return {
        "read_count": sum(int(row[3]) for row in rows),
        "read_kb": sum(int(row[5]) for row in rows) * SECTOR_BYTES // 1000,
        "written_kb": sum(int(row[9]) for row in rows) * SECTOR_BYTES // 1000,
        "disk_busy_ms": sum(int(row[12]) for row in rows),
    }


def read_network_counters(interface: str) -> dict[str, int]:
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines())
    for row in rows:
        if row[0] == interface:
            return {"sent_kb": int(row[9]) // 1000, "sent_packets": int(row[10])}
    raise SystemExit(f"--interface is {interface}, which /proc/net/dev does not list")


def read_available_mb() -> int:
    fields = Path("/proc/meminfo").read_text().split()
    return int(fields[fields.index("MemAvailable:") + 1]) * 1024 // 1_000_000


def read_processes(paths: list[Path], names: list[str]) -> dict[Path, tuple[str, int]]:
    """Returns the name and the CPU time in ms of each running process of `paths` that has one of `names`."""
    processes = {}
    for path in paths:
        try:
            head, _, tail = path.read_text().rpartition(")")
        except OSError:
            continue
        name = head.partition("(")[2]
        if name in names:
            processes[path] = name, sum(map(int, tail.split()[11:13])) * TICK_MS
    return processes


def record_samples(arguments: argparse.Namespace) -> None:
    disk_names = {path.parent.name for path in Path("/sys/block").glob("*/device")}
    old_counters: dict[str, int] = {}
    old_processes: dict[Path, tuple[str, int]] = {}
    sample_count = 0
    with arguments.file.open("a", buffering=1) as output:
        while True:
            scans_processes = sample_count % PROCESS_SCAN_PERIOD == 0
            paths = list(Path("/proc").glob("[0-9]*/stat") if scans_processes else old_processes)
            processes = read_processes(paths, arguments.processes)
            counters = (
                read_cpu_counters()
                | read_disk_counters(disk_names)
                | read_network_counters(arguments.interface)
            )
            row = {"time_ms": time.time_ns() // 1_000_000, "available_mb": read_available_mb()}
            row |= {name: value - old_counters.get(name, value) for name, value in counters.items()}
            row |= {f"{name}_ms": 0 for name in arguments.processes}
            for path, (name, cpu_ms) in processes.items():
                row[f"{name}_ms"] += cpu_ms - old_processes.get(path, (name, cpu_ms))[1]
            print(*(row.values() if sample_count > 0 else row), sep=",", file=output)
            old_counters, old_processes = counters, processes
            sample_count += 1
            time.sleep(arguments.period)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--interface", required=True, help="the network interface that carries the traffic")
    parser.add_argument("--processes", nargs="+", default=["snapknn"], help="names that get a CPU column")
    parser.add_argument("--period", type=float, default=2, help="seconds between samples")
    record_samples(parser.parse_args())


if __name__ == "__main__":
    main()
