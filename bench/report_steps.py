"""Prints where the time of a cluster's rounds went, from the step traces of all of its nodes.

DIRECTORY has a subdirectory per node, with its --step-trace as steps.csv, and optionally with the
machine.csv of sample_machine.py. docs/benchmarks.md describes the report.
"""

import argparse
import collections
from collections.abc import Iterable
from pathlib import Path

import numpy as np
from step_trace import Array, Columns, Step, read_lines, read_steps

# The last node had more work than the median node if it received or scanned this many times as much.
MIN_WORK_RATIO = 1.5
ACTIVITIES = ("user", "kernel", "other_cpu", "stolen", "disk", "network", "dispatch", "barrier")
CAUSES = ("more_work", "slower_cpu", "kernel", "other_cpu", "stolen", "disk", "network", "dispatch")
VOLUMES = ("sent_kb", "read_kb", "written_kb", "scanned_kilopairs", "page_faults")

Totals = collections.defaultdict[str, float]
Window = tuple[float, float]


def split_node_times(step: Step) -> Columns:
    """Returns each node's milliseconds by activity, which add up to the time at which it finished."""
    columns = step.columns
    times = {
        "user": columns["user_ms"],
        "kernel": columns["system_ms"],
        "other_cpu": columns["machine_busy_ms"] - columns["user_ms"] - columns["system_ms"],
        "stolen": columns["machine_stolen_ms"],
        "disk": columns["machine_disk_wait_ms"],
    }
    times["network"] = columns["duration_ms"] - sum(times.values())
    times["dispatch"] = columns["start_ms"] - step.start_ms
    return times


def add_activities(totals: Totals, step: Step, limit_ms: float, node_count: int) -> None:
    """Adds the mean node's activities in the step's first `limit_ms`. A node without the step waits."""
    times = split_node_times(step)
    dispatch_ms = np.minimum(times.pop("dispatch"), limit_ms)
    duration_ms = step.columns["duration_ms"]
    active_ms = np.minimum(duration_ms, limit_ms - dispatch_ms)
    for name, values in times.items():
        totals[name] += (values * active_ms / np.maximum(duration_ms, 1)).sum() / node_count
    totals["dispatch"] += dispatch_ms.sum() / node_count
    totals["barrier"] += limit_ms - (dispatch_ms + active_ms).sum() / node_count


def add_tail_causes(totals: Totals, step: Step, last_row: int, tail_ms: float) -> None:
    """Divides `tail_ms` in proportion to the last node's excess over the median node in each activity."""
    excesses = {
        name: max(0.0, float(values[last_row] - np.median(values)))
        for name, values in split_node_times(step).items()
    }
    has_more_work = any(
        values[last_row] > MIN_WORK_RATIO * max(float(np.median(values)), 1)
        for values in (step.columns["received_kb"], step.columns["scanned_kilopairs"])
    )
    excesses["more_work" if has_more_work else "slower_cpu"] = excesses.pop("user")
    for name, excess_ms in excesses.items():
        totals[f"tail_{name}"] += tail_ms * excess_ms / max(sum(excesses.values()), 1)


def measure_step(step: Step, node_count: int) -> tuple[Totals, int]:
    """Returns the step's milliseconds and volumes, and the index of its last node."""
    totals: Totals = collections.defaultdict(float, count=1)
    finish_ms = step.columns["end_ms"] - step.start_ms
    totals["p50"], totals["p90"], totals["last"] = np.quantile(finish_ms, [0.5, 0.9, 1])
    last_row = int(finish_ms.argmax())
    add_activities(totals, step, totals["p90"], node_count)
    totals["tail"] = totals["last"] - totals["p90"]
    add_tail_causes(totals, step, last_row, totals["tail"])
    for name in *VOLUMES, "user_ms", "system_ms":
        totals[name] = step.columns[name].sum() / node_count
    return totals, int(step.columns["node"][last_row])


def label_steps(steps: list[Step]) -> list[str]:
    """A relay step is named after the step whose rows it forwards. The second search is the remote one."""
    labels: list[str] = []
    previous_label = ""
    for step in steps:
        if step.name != "relay":
            is_remote = step.name == "search" and previous_label == "search_remote_regions"
            previous_label = "remote search" if is_remote else step.name
        labels.append(f"{previous_label}, relay" if step.name == "relay" else previous_label)
    return labels


def sum_steps(steps: list[Step], windows: list[Window], node_count: int) -> tuple[dict[str, Totals], Array]:
    """Returns the totals by label of the steps that start in a window, and the tails by their last node."""
    rows: dict[str, Totals] = collections.defaultdict(lambda: collections.defaultdict(float))
    tail_ms = np.zeros(node_count)
    for step, label in zip(steps, label_steps(steps), strict=True):
        if any(start_ms <= step.start_ms < end_ms for start_ms, end_ms in windows):
            totals, last_node = measure_step(step, node_count)
            tail_ms[last_node] += totals["tail"]
            for name, value in totals.items():
                rows[label][name] += value
    rows["all"] = collections.defaultdict(
        float, {name: sum(totals[name] for totals in rows.values()) for name in set().union(*rows.values())}
    )
    return rows, tail_ms


def print_table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> None:
    table = [list(row) for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    for label, *cells in table:
        print(label.ljust(widths[0]), *map(str.rjust, cells, widths[1:]), sep="  ")
    print()


def format_shares(totals: Totals, names: Iterable[str], total: float) -> list[str]:
    return [f"{100 * totals[name] / max(total, 1):.0f}" for name in names]


def print_steps(rows: dict[str, Totals], window_count: int) -> None:
    print("Seconds until half, 90% and all nodes had finished, and % of the time up to the 90%:")
    print_table(
        ["step", "count", "p50", "p90", "last", *ACTIVITIES],
        (
            [label, f"{totals['count'] / window_count:.1f}"]
            + [f"{totals[name] / 1000 / window_count:.2f}" for name in ("p50", "p90", "last")]
            + format_shares(totals, ACTIVITIES, totals["p90"])
            for label, totals in rows.items()
        ),
    )
    print("Seconds from the 90% to the last node, and % of them by that node's excess over the median node:")
    print_table(
        ["step", "tail", *CAUSES],
        (
            [
                label,
                f"{totals['tail'] / 1000 / window_count:.2f}",
                *format_shares(totals, (f"tail_{name}" for name in CAUSES), totals["tail"]),
            ]
            for label, totals in rows.items()
        ),
    )
    print("The mean node's totals during the steps:")
    names = ("user_ms", "system_ms", *VOLUMES)
    print_table(
        ["step", *names],
        (
            [label] + [f"{totals[name] / window_count:.0f}" for name in names]
            for label, totals in rows.items()
        ),
    )


def print_machines(paths: list[Path], windows: list[Window]) -> None:
    rates = []
    for path in paths:
        names, lines = read_lines(path)
        table = np.loadtxt(lines, delimiter=",", ndmin=2)
        ends_ms, periods_ms = table[1:, 0], np.diff(table[:, 0])
        overlaps_ms = np.sum(
            [
                np.clip(np.minimum(ends_ms, end) - np.maximum(ends_ms - periods_ms, start), 0, None)
                for start, end in windows
            ],
            axis=0,
        )
        if overlaps_ms.any():
            rates.append(np.average(table[1:, 2:] * 1000 / periods_ms[:, None], axis=0, weights=overlaps_ms))
    if not rates:
        return
    print("The machines' counters per second, between the steps too:")
    summaries = np.vstack([np.mean(rates, axis=0), np.quantile(rates, [0.5, 0.9, 1], axis=0)]).T
    print_table(
        ["counter", "mean", "p50", "p90", "most"],
        (
            [name] + [f"{value:.0f}" for value in summary]
            for name, summary in zip(names[2:], summaries, strict=True)
        ),
    )


def print_report(steps: list[Step], paths: list[Path], windows: list[Window]) -> None:
    rows, tail_ms = sum_steps(steps, windows, len(paths))
    seconds = sum(end_ms - start_ms for start_ms, end_ms in windows) / 1000 / len(windows)
    step_seconds = rows["all"]["last"] / 1000 / len(windows)
    print(f"{len(paths)} nodes, {seconds:.2f} s per window, {seconds - step_seconds:.2f} s between steps\n")
    print_steps(rows, len(windows))
    last_nodes = (
        f"{paths[node].parent.name} {100 * tail_ms[node] / max(tail_ms.sum(), 1):.0f}%"
        for node in np.argsort(-tail_ms)[:10]
    )
    print(f"The nodes with the largest shares of the tail: {', '.join(last_nodes)}\n")
    machine_paths = (path.with_name("machine.csv") for path in paths)
    print_machines([path for path in machine_paths if path.exists()], windows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--window",
        nargs=2,
        type=float,
        action="append",
        metavar=("START_MS", "END_MS"),
        help="Unix times; with several windows, the report has their mean (default: the whole trace)",
    )
    arguments = parser.parse_args()
    paths = sorted(arguments.directory.glob("*/steps.csv"))
    if not paths:
        parser.error(f"{arguments.directory} has no subdirectory with a steps.csv")
    steps = read_steps(paths)
    print_report(steps, paths, arguments.window or [(steps[0].start_ms, steps[-1].end_ms + 1)])


if __name__ == "__main__":
    main()
