"""Records the status of a cluster during a large run, and reports on the recording afterwards.

The recording survives the loss of any node, so it also has the last memory use of a machine that vanishes.
Only the standard library is needed. docs/benchmarks.md has the procedure.
"""

import argparse
import collections
import gzip
import http.client
import itertools
import json
import statistics
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Status = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 5
NODE_FIELDS = (
    *("state", "cpu_seconds", "resident_bytes", "required_memory_bytes"),
    *("disk_bytes", "spilled_bytes", "ball_copy_count"),
)


def poll_statuses(endpoints: list[str], period_seconds: float) -> Iterator[Status]:
    """Yields a status per period, and moves to the next endpoint whenever one fails."""
    for endpoint in itertools.cycle(endpoints):
        try:
            while True:
                url = f"http://{endpoint}/v1/status"
                with urllib.request.urlopen(url, timeout=REQUEST_TIMEOUT_SECONDS) as response:
                    status = json.load(response)
                yield status
                time.sleep(period_seconds)
        except (OSError, http.client.HTTPException) as error:
            print(f"{time.strftime('%T')} {endpoint}: {error}", flush=True)
            time.sleep(period_seconds)


def record_statuses(arguments: argparse.Namespace) -> None:
    for status in poll_statuses(arguments.endpoints, arguments.period):
        status["time"] = time.time()
        status["nodes"] = {node["name"]: [node[field] for field in NODE_FIELDS] for node in status["nodes"]}
        # Each line is a complete gzip member, so the file can be copied at any time.
        with gzip.open(arguments.file, "at") as output:
            output.write(json.dumps(status) + "\n")


def wait_for_rows(arguments: argparse.Namespace) -> None:
    for status in poll_statuses(arguments.endpoints, arguments.period):
        live_count = sum(node["state"] == "live" for node in status["nodes"])
        record = status["snapshot"]
        if live_count and record["item_count"] >= arguments.items and record["user_count"] >= arguments.users:
            return


def read_statuses(path: Path) -> list[Status]:
    statuses = []
    with gzip.open(path, "rt") as lines:
        try:
            for line in lines:
                status = json.loads(line)
                status["nodes"] = {
                    name: dict(zip(NODE_FIELDS, values, strict=True))
                    for name, values in status["nodes"].items()
                }
                statuses.append(status)
        except EOFError:
            print("the recording ends inside a status")
    return statuses


def get_period_name(status: Status, final_user_count: int) -> str:
    # A snapshot during the load of the users has only a part of them.
    if status["snapshot"]["user_count"] >= max(final_user_count, 1):
        return "snapshots"
    if status["has_users"]:
        return "join"
    return "item load" if status["has_items"] else "start"


def split_periods(statuses: list[Status]) -> dict[str, list[Status]]:
    """A period also has the first status of the next one, so that the periods leave no gap."""
    periods: dict[str, list[Status]] = {}
    name = "start"
    for status in statuses:
        if periods:
            periods[name].append(status)
        if name != "snapshots":
            name = get_period_name(status, statuses[-1]["snapshot"]["user_count"])
        periods.setdefault(name, [status])
    return periods


def sum_increases(counters: list[dict[str, float]]) -> dict[str, float]:
    """Returns the growth of each counter. A counter that decreases was restarted from 0."""
    totals: dict[str, float] = collections.defaultdict(float)
    previous: dict[str, float] = {}
    for index, values in enumerate(counters):
        for name, value in values.items():
            # A new coordinator reports 0 for a node until its first heartbeat.
            if value == 0:
                continue
            old_value = previous.get(name, 0 if index > 0 else value)
            totals[name] += value - old_value if value >= old_value else value
            previous[name] = value
    return totals


def print_period(name: str, statuses: list[Status]) -> None:
    seconds = statuses[-1]["time"] - statuses[0]["time"]
    cpu_seconds = sum_increases(
        [{name: node["cpu_seconds"] for name, node in status["nodes"].items()} for status in statuses]
    )
    if not cpu_seconds or seconds == 0:
        return
    cores = sorted((value / seconds, name) for name, value in cpu_seconds.items())
    print(f"{name}: {seconds:.0f} s, {sum(cpu_seconds.values()):.0f} core-seconds")
    print(
        f"  busy cores per node: mean {statistics.mean(value for value, _ in cores):.2f}, "
        f"median {cores[len(cores) // 2][0]:.2f}, least {cores[0][0]:.2f}, most "
        + ", ".join(f"{value:.2f} ({name})" for value, name in cores[:-5:-1])
    )
    phases = sum_increases([status["phase_seconds"] for status in statuses])
    print("  phases, s: " + ", ".join(f"{phase} {value:.0f}" for phase, value in sorted(phases.items())))
    for field in "resident_bytes", "required_memory_bytes", "disk_bytes", "spilled_bytes":
        peaks: dict[str, int] = collections.defaultdict(int)
        for status in statuses:
            for node_name, node in status["nodes"].items():
                peaks[node_name] = max(peaks[node_name], node[field])
        fullest = max(peaks, key=peaks.__getitem__)
        print(
            f"  peak {field}, MB: median {statistics.median(peaks.values()) / 1e6:.0f}, "
            f"most {peaks[fullest] / 1e6:.0f} ({fullest})"
        )
    memory_used, disk_used = (
        max(status[f"{resource}_capacity_used"] for status in statuses) for resource in ("memory", "disk")
    )
    print(f"  peak capacity used: memory {memory_used:.2f}, disk {disk_used:.2f}")


def describe_snapshot(record: Status) -> str:
    return (
        f"snapshot {record['snapshot']}: lag {record['lag_ms']} ms, {record['round_count']} rounds, "
        f"{record['user_count']} users, {record['item_count']} items, {record['hot_item_count']} hot, "
        f"{record['removed_item_count']} removed, {record['region_count']} regions, fan-out "
        f"{record['item_delivery_count'] / max(record['inserted_item_count'], 1):.1f}, ball copies "
        f"{record['ball_copy_count'] / max(record['user_count'], 1):.2f}"
    )


def list_events(old: Status, new: Status) -> Iterator[str]:
    if new["coordinator"] != old["coordinator"]:
        yield f"the coordinator is {new['coordinator']}"
    for name, node in new["nodes"].items():
        old_node = old["nodes"].get(name, node)
        if node["state"] != old_node["state"] and (old["has_items"] or node["state"] != "live"):
            yield f"{name} is {node['state']}; it had {old_node['resident_bytes'] / 1e6:.0f} MB resident"
    # Most problems contain a count, which changes with each status.
    old_kinds = {"".join(filter(str.isalpha, problem)) for problem in old["problems"]}
    for problem in new["problems"]:
        if "".join(filter(str.isalpha, problem)) not in old_kinds:
            yield f"problem: {problem}"
    if new["snapshot"]["snapshot"] != old["snapshot"]["snapshot"]:
        yield describe_snapshot(new["snapshot"])


def print_report(arguments: argparse.Namespace) -> None:
    statuses = read_statuses(arguments.file)
    for old, new in itertools.pairwise(statuses):
        for event in list_events(old, new):
            print(time.strftime("%T", time.gmtime(new["time"])), event)
    for name, period in split_periods(statuses).items():
        print_period(name, period)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="append the status to a file until the process is stopped")
    record.set_defaults(run=record_statuses)
    wait = commands.add_parser("wait", help="return once a snapshot has at least these counts")
    wait.set_defaults(run=wait_for_rows)
    wait.add_argument("--items", type=int, default=0)
    wait.add_argument("--users", type=int, default=0)
    report = commands.add_parser("report", help="print the events, and the resource use of each period")
    report.set_defaults(run=print_report)
    for command in record, wait:
        command.add_argument("--endpoints", nargs="+", required=True, help="HTTP listeners, as HOST:PORT")
        command.add_argument("--period", type=float, default=2, help="seconds between requests")
    for command in record, report:
        command.add_argument("file", type=Path)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
