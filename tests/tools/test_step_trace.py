"""`snapknn node --step-trace`, and the tools that report on it."""

import csv
import importlib
import subprocess
import sys

import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.processes import start_process, stop_process
from tests.tools.rows import generate_vectors

ROUND_STEPS = ["resolve", "route", "match", "merge", "search", "finish", "prepare", "commit"]
HEADER = (
    "round,step,start_ms,input_ms,compute_ms,output_ms,received_kb,scanned_kilopairs,user_ms,system_ms,"
    "page_faults,read_kb,written_kb,sent_kb,machine_busy_ms,machine_idle_ms,machine_disk_wait_ms,machine_stolen_ms"
)


@pytest.fixture
def report_steps(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_DIRECTORY / "bench")
    return importlib.import_module("report_steps")


def read_rows(path):
    return list(csv.DictReader(path.read_text().split("\n")[:-1])) if path.exists() else []


def restart_with_traces(cluster, paths):
    for node, path in zip(cluster.list_processes("node"), paths, strict=True):
        cluster.expect_exits([node])
        start_process(cluster, node, [*stop_process(node), "--step-trace", str(path)])
        cluster.wait_until_healthy()


def test_report_has_the_steps_of_a_real_round(cluster, tmp_path, report_steps):
    paths = [tmp_path / f"node-{index}/steps.csv" for index in range(cluster.node_count)]
    for path in paths:
        path.parent.mkdir()
    restart_with_traces(cluster, paths)
    machine_path = paths[0].with_name("machine.csv")
    sampler_command = [sys.executable, REPOSITORY_DIRECTORY / "bench/sample_machine.py", machine_path]
    with subprocess.Popen([*sampler_command, "--interface", "lo", "--period", "0.05"]) as sampler:
        try:
            wait_until(lambda: read_rows(machine_path), "the sampler has started")
            with snapknn.Client(cluster.endpoints) as client:
                client.upsert_items(range(3000), generate_vectors(3000))
                client.upsert_users(range(300), generate_vectors(300))
                client.take_snapshot()
            sample_count = len(read_rows(machine_path))
            wait_until(lambda: len(read_rows(machine_path)) > sample_count, "the sampler has seen the round")
        finally:
            sampler.kill()
    wait_until(
        lambda: all({row["step"] for row in read_rows(path)} >= {"commit", "merge"} for path in paths),
        "every node has traced a commit",
    )

    assert paths[0].read_text().startswith(HEADER + "\n")
    steps = report_steps.read_steps(paths)
    assert {step.name for step in steps} >= set(ROUND_STEPS)
    assert all(len(step.columns["node"]) == len(paths) for step in steps if step.name == "resolve")
    # The items are 96 kB, of which two thirds belong to the shards of other nodes.
    assert sum(step.columns["sent_kb"].sum() for step in steps if step.name == "scatter") > 50
    assert sum(step.columns["received_kb"].sum() for step in steps if step.name == "resolve") > 50

    report = subprocess.check_output([sys.executable, report_steps.__file__, tmp_path], text=True)
    labels = {line.split()[0] for line in report.splitlines() if line}
    assert labels >= {*ROUND_STEPS, "all", "snapknn_ms"}


def test_node_continues_when_its_trace_cannot_be_written(start_cluster):
    cluster = start_cluster(node_count=1)
    restart_with_traces(cluster, ["/dev/full"])
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(30), generate_vectors(30))
        assert client.take_snapshot().item_count == 30
    log = (cluster.directory / f"logs/{cluster.list_processes('node')[0].name}.log").read_text()
    assert log.count("--step-trace ends here") == 1


def format_line(step, start_ms, user_ms, stolen_ms=0, received_kb=10, round_number=1):
    row = dict.fromkeys(HEADER.split(","), 0)
    row.update(round=round_number, step=step, start_ms=start_ms, compute_ms=user_ms + stolen_ms)
    row.update(received_kb=received_kb, user_ms=user_ms, machine_busy_ms=user_ms, machine_stolen_ms=stolen_ms)
    return ",".join(map(str, row.values()))


@pytest.mark.parametrize(
    ("last_node", "cause"),
    [
        ({"user_ms": 100, "stolen_ms": 400}, "stolen"),
        ({"user_ms": 500}, "slower_cpu"),
        ({"user_ms": 500, "received_kb": 50}, "more_work"),
    ],
)
def test_report_finds_the_tail_and_its_cause_despite_clock_offsets(tmp_path, report_steps, last_node, cause):
    node_count = 11
    paths = [tmp_path / f"{index}.csv" for index in range(node_count)]
    for index, path in enumerate(paths):
        offset_ms = 10_000 + 300 * index
        lines = [HEADER, format_line("resolve", offset_ms, 100)]
        # The two relay steps have no node in common, and the second follows a step that only one node runs.
        if index < 3:
            lines.append(format_line("relay", offset_ms + 200, 50))
        if index == 0:
            lines.append(format_line("route", offset_ms + 300, 50))
        if index >= 3:
            lines.append(format_line("relay", offset_ms + 400, 50))
        lines.append(
            format_line("match", offset_ms + 1000, **(last_node if index == 7 else {"user_ms": 100}))
        )
        path.write_text("\n".join(lines) + "\n1,merge,12")

    steps = report_steps.read_steps(paths)
    assert report_steps.label_steps(steps) == ["resolve", "resolve, relay", "route", "route, relay", "match"]
    rows, tail_ms = report_steps.sum_steps(steps, [(0, 100_000)], node_count)
    match = rows["match"]
    assert (match["p50"], match["p90"], match["last"]) == (100, 100, 500)
    assert match[f"tail_{cause}"] == tail_ms[7] == tail_ms.sum() == 400
    assert match["user"] + match["stolen"] == pytest.approx(100)
    assert rows["route"]["barrier"] == pytest.approx(50 * (node_count - 1) / node_count)


def test_drifting_clock_is_no_tail(tmp_path, report_steps):
    paths = [tmp_path / f"{index}.csv" for index in range(11)]
    for index, path in enumerate(paths):
        period_ms = 1010 if index == 7 else 1000
        lines = [format_line("resolve", number * period_ms, 100, round_number=number) for number in range(60)]
        path.write_text("\n".join([HEADER, *lines, ""]))
    rows, _ = report_steps.sum_steps(report_steps.read_steps(paths), [(9500, 49_500)], len(paths))
    assert (rows["resolve"]["count"], rows["resolve"]["last"]) == (40, 40 * 100)
