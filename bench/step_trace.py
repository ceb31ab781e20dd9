"""Reads the files of `snapknn node --step-trace`, and finds the lines that belong to the same step."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[np.float64]
Columns = dict[str, Array]

MACHINE_COLUMNS = ("machine_busy_ms", "machine_idle_ms", "machine_disk_wait_ms", "machine_stolen_ms")
OFFSET_ROUND_COUNT = 11


@dataclass
class Step:
    """One step of the coordinator. `columns` has a row for each node that took part."""

    name: str
    columns: Columns

    @property
    def start_ms(self) -> float:
        return float(self.columns["start_ms"].min())

    @property
    def end_ms(self) -> float:
        return float(self.columns["end_ms"].max())


def select_rows(columns: Columns, rows: npt.NDArray[np.bool_] | npt.NDArray[np.intp]) -> Columns:
    return {name: values[rows] for name, values in columns.items()}


def read_lines(path: Path) -> tuple[list[str], list[str]]:
    """Returns the column names and the complete data lines. A restarted process repeats the header."""
    header, *lines = path.read_text().split("\n")[:-1]
    return header.split(","), [line for line in lines if line != header]


def read_trace(path: Path, step_names: list[str]) -> Columns:
    """The column `step` holds indices into `step_names`, which gains the names that it lacks."""

    def get_step_index(name: str) -> int:
        if name not in step_names:
            step_names.append(name)
        return step_names.index(name)

    names, lines = read_lines(path)
    table = np.empty((0, len(names)))
    if lines:
        table = np.loadtxt(
            lines, delimiter=",", ndmin=2, encoding="ascii", converters={names.index("step"): get_step_index}
        )
    columns = dict(zip(names, table.T, strict=True))
    columns["duration_ms"] = columns["input_ms"] + columns["compute_ms"] + columns["output_ms"]
    # CPU times become means over the machine's cores, so that they add up to the duration.
    machine_ms = sum(columns[name].sum() for name in MACHINE_COLUMNS)
    core_count = max(1, round(machine_ms / max(columns["duration_ms"].sum(), 1)))
    for name in "user_ms", "system_ms", *MACHINE_COLUMNS:
        columns[name] = columns[name] / core_count
    return columns


def split_by_keys(columns: Columns, *key_names: str) -> list[npt.NDArray[np.intp]]:
    """Returns the rows of each combination of keys, in the order of their start."""
    order = np.lexsort([columns[name] for name in ("start_ms", *key_names)])
    is_new_key = np.any([np.diff(columns[name][order]) != 0 for name in key_names], axis=0)
    return np.split(order, np.flatnonzero(is_new_key) + 1)


def align_clocks(columns: Columns, reference_step: int) -> None:
    """All nodes get the reference step at once, so a node that always starts it later has a clock offset."""
    reference = select_rows(columns, columns["step"] == reference_step)
    delays = np.empty_like(reference["start_ms"])
    for rows in split_by_keys(reference, "round"):
        delays[rows] = reference["start_ms"][rows] - np.median(reference["start_ms"][rows])
    # Clocks drift by tens of milliseconds per hour, so each offset comes from the nearest rounds.
    for rows in split_by_keys(reference, "node"):
        padded_delays = np.pad(delays[rows], OFFSET_ROUND_COUNT // 2, mode="reflect")
        windows = np.lib.stride_tricks.sliding_window_view(padded_delays, OFFSET_ROUND_COUNT)
        node_rows = columns["node"] == reference["node"][rows[0]]
        columns["start_ms"][node_rows] -= np.interp(
            columns["start_ms"][node_rows], reference["start_ms"][rows], np.median(windows, axis=1)
        )


def split_repetitions(
    columns: Columns, rows: npt.NDArray[np.intp], other_middles: Array
) -> list[npt.NDArray[np.intp]]:
    """Divides rows of one round and name where a node repeats, or where another step has run between them."""
    starts = columns["start_ms"][rows]
    preceding_counts = np.searchsorted(other_middles, starts).tolist()
    first_indices = []
    seen_nodes: set[float] = set()
    for index, node in enumerate(columns["node"][rows].tolist()):
        if node in seen_nodes or (index > 0 and preceding_counts[index] != preceding_counts[index - 1]):
            first_indices.append(index)
            seen_nodes.clear()
        seen_nodes.add(node)
    return np.split(rows, first_indices)


def read_steps(paths: list[Path]) -> list[Step]:
    """Returns the steps in the order of their start. The column `node` holds indices into `paths`."""
    step_names = ["resolve"]
    traces = [read_trace(path, step_names) for path in paths]
    for index, trace in enumerate(traces):
        trace["node"] = np.full_like(trace["step"], index)
    columns = {name: np.concatenate([trace[name] for trace in traces]) for name in traces[0]}
    if not np.any(columns["step"] == 0):
        raise ValueError("the traces contain no round")
    align_clocks(columns, reference_step=0)
    columns["end_ms"] = columns["start_ms"] + columns["duration_ms"]

    groups = split_by_keys(columns, "step", "round")
    # A node may skip the steps between two relay steps, so the other steps are found first.
    steps: list[Step] = []
    for is_relay in False, True:
        middles = np.sort(
            [np.median(step.columns["start_ms"] + step.columns["duration_ms"] / 2) for step in steps]
        )
        for rows in groups:
            name = step_names[int(columns["step"][rows[0]])]
            if (name == "relay") == is_relay:
                steps += [
                    Step(name, select_rows(columns, part))
                    for part in split_repetitions(columns, rows, middles)
                ]
    return sorted(steps, key=lambda step: step.start_ms)
