"""Draws charts from the reports of bench/run_scaling.py.

    micromamba create -y -p build/plot -c conda-forge matplotlib-base
    build/plot/bin/python bench/plot_scaling.py build/scaling build/scaling

A point whose report is missing is left out.
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from run_scaling import NODE_COUNTS, WORKLOADS

Figures = dict[str, float]

PLAN_STYLES = {
    "planner": {"label": "Planner", "color": "#0072b2", "marker": "o", "linewidth": 2.2, "zorder": 3},
    "broadcast": {"label": "G = 1", "color": "#d55e00", "marker": "s", "linestyle": "--"},
    "cells": {"label": "G = P", "color": "#666666", "marker": "^", "linestyle": ":"},
}


@dataclass(frozen=True)
class Metric:
    title: str
    figure_name: str
    unit: float = 1

    def get_value(self, figures: Figures) -> float:
        return figures[self.figure_name] / self.unit


ITEM_FAN_OUT = Metric("Nodes per new item", "item_fan_out")
BALL_COPIES = Metric("Copies per ball", "ball_copies_per_user")
NETWORK = Metric("Network, MB per snapshot", "network_bytes", 1e6)
LOOPBACK = Metric("Network, MB per snapshot", "loopback_bytes", 1e6)
LAG = Metric("Median lag, s", "lag_p50_ms", 1e3)
SEARCHES = Metric("Full searches", "search_count")


@dataclass(frozen=True)
class Storm:
    title: str
    experiments: dict[str, str]  # By legend label: with the remedy, then without.
    stages: dict[str, tuple[str, str]]  # The scenario and its stage, by axis label.
    metrics: list[Metric]


STORMS = [
    Storm(
        "Viral topic, 64 nodes",
        {"Hot items": "storm-viral", "--hot-item-limit 0": "storm-viral-off"},
        {"steady": ("steady", "steady"), "burst": ("viral", "burst"), "takedown": ("viral", "takedown")},
        [LAG, Metric("Busiest node, core-seconds", "busiest_node_core_seconds"), SEARCHES],
    ),
    Storm(
        "Sparse users, 500 nodes",
        {"Planner": "sparse-mix", "G = P": "sparse-mix-off"},
        {"none": ("steady", "steady"), "7.5% sparse": ("sparse", "sparse")},
        [LOOPBACK, BALL_COPIES, Metric("Nodes per search", "search_fan_out")],
    ),
    Storm(
        "Window edge, 64 nodes",
        {"Reserve": "storm-edge", "--reserve 0": "storm-edge-off"},
        {
            "steady": ("steady", "steady"),
            "uniform": ("edge", "edge"),
            "few topics": ("edge-concentrated", "edge"),
        },
        [LAG, Metric("Core-seconds", "core_seconds"), SEARCHES],
    ),
]


def read_figures(report_path: Path, scenario_name: str, stage: str) -> Figures:
    scenarios = json.loads(report_path.read_text())["scenarios"]
    figures: Figures = next(entry for entry in scenarios if entry["name"] == scenario_name)["stages"][stage]
    return figures


def plot_scaling(report_directory: Path) -> Any:
    metrics = [ITEM_FAN_OUT, BALL_COPIES, NETWORK, LAG]
    figure, grid = plt.subplots(len(WORKLOADS), len(metrics), figsize=(11, 5.2), layout="constrained")
    for workload, row in zip(WORKLOADS, grid, strict=True):
        row[0].set_ylabel(workload, fontweight="bold")
        for plan, style in PLAN_STYLES.items():
            paths = {
                count: report_directory / f"scale-{workload}-{plan}-{count}.json" for count in NODE_COUNTS
            }
            points = {
                count: read_figures(path, "steady", "steady")
                for count, path in paths.items()
                if path.exists()
            }
            for metric, axes in zip(metrics, row, strict=True):
                axes.plot(list(points), [metric.get_value(point) for point in points.values()], **style)
        for metric, axes in zip(metrics, row, strict=True):
            axes.set(title=metric.title, xscale="log", xlabel="Nodes")
            axes.set_xticks(NODE_COUNTS, map(str, NODE_COUNTS))
            axes.set(ylim=0) if metric is LAG else axes.set(yscale="log")
            if metric is NETWORK:
                axes.set_yticks([100, 300, 1000, 3000, 10_000])
            axes.yaxis.set_major_formatter("{x:g}")
            axes.minorticks_off()
            axes.grid(alpha=0.3)
    grid[0][0].legend()
    return figure


def plot_storms(report_directory: Path) -> Any:
    bar_width = 0.4
    figure, grid = plt.subplots(len(STORMS), 3, figsize=(11, 7), layout="constrained")
    for storm, row in zip(STORMS, grid, strict=True):
        row[0].set_ylabel(storm.title, fontweight="bold")
        for metric, axes in zip(storm.metrics, row, strict=True):
            for rank, (label, experiment) in enumerate(storm.experiments.items()):
                path = report_directory / f"{experiment}.json"
                if not path.exists():
                    continue
                values = [metric.get_value(read_figures(path, *stage)) for stage in storm.stages.values()]
                positions = [index + (rank - 0.5) * bar_width for index in range(len(values))]
                bars = axes.bar(positions, values, bar_width, label=label, color=["#0072b2", "#d55e00"][rank])
                axes.bar_label(bars, [f"{value:,.0f}" if value >= 10 else f"{value:.2g}" for value in values])
            axes.set_xticks(range(len(storm.stages)), storm.stages)
            axes.set(title=metric.title, yticks=[])
            axes.margins(y=0.15)
        row[0].legend(loc="upper left")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("report_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    plt.rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    plot_scaling(arguments.report_directory).savefig(arguments.output_directory / "scaling.png", dpi=90)
    plot_storms(arguments.report_directory).savefig(arguments.output_directory / "storms.png", dpi=90)


if __name__ == "__main__":
    main()
