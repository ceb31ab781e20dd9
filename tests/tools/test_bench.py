"""`snapknn bench` runs its storms on small clusters. A run fails unless its sampled lists are exact."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import run_snapknn
from tests.support.write import Write

USER_COUNT = 3000
VIRAL_ITEM_COUNT = 1000
SIZE_FLAGS = (
    *("--users", USER_COUNT, "--items", 20_000, "--viral-items", VIRAL_ITEM_COUNT),
    *("--snapshots", 2, "--sample-size", 200, "--threads", 2),
)


def run_bench(node_count, scenarios, *flags):
    """Returns the figures of each (scenario, stage)."""
    result = run_snapknn(
        *("bench", "--json", "--nodes", node_count, "--scenario", ",".join(scenarios)),
        *(*SIZE_FLAGS, "--dimension", 16, "--k", 10, *flags),
    )
    return {
        (scenario["name"], stage): figures
        for scenario in json.loads(result.stdout)["scenarios"]
        for stage, figures in scenario["stages"].items()
    }


def test_remedies_save_the_searches_of_a_takedown_and_an_edge():
    scenarios = ["viral", "edge"]
    default = run_bench(4, scenarios)
    plain = run_bench(4, scenarios, "--hot-item-limit", 0, "--reserve", 0)
    assert default["viral", "burst"]["hot_item_count"] >= 0.9 * VIRAL_ITEM_COUNT
    assert plain["viral", "burst"]["hot_item_count"] == 0
    for stage in [("viral", "takedown"), ("edge", "edge")]:
        assert default[stage]["refill_count"] <= 0.005 * USER_COUNT < plain[stage]["refill_count"]


def test_remaining_scenarios_are_verified():
    scenarios = [
        *("steady", "viral-duplicates", "viral-sustained", "viral-partial", "viral-expiry", "sparse"),
        *("edge-concentrated", "turnover", "drift", "all-storms", "kill-node", "kill-coordinator"),
    ]
    stages = run_bench(4, scenarios)
    assert {scenario for scenario, _ in stages} == set(scenarios)
    assert all(figures["verified_user_count"] == 200 for figures in stages.values())


def test_skewed_and_bulk_scenarios_are_verified():
    scenarios = [
        *("viral-slow-burst", "viral-copies", "viral-over-limit", "viral-hourly", "zero-users"),
        *("rewrite-users", "identical-users", "refresh-takedown", "one-hot"),
    ]
    flags = ("--hot-item-limit", 2000, "--viral-topics", 3, "--identical-users", 500, "--verify-every", 10)
    stages = run_bench(3, scenarios, "--metric", "inner_product", *flags)
    assert {scenario for scenario, _ in stages} == set(scenarios)
    for (_, stage), figures in stages.items():
        assert stage == "steady" or figures["verified_user_count"] == 200
        assert figures["core_seconds_over_steady"] > 0
        assert figures["end_to_end_max_ms"] > figures["write_p50_ms"]
        assert figures["peak_resident_bytes"] > figures["peak_node_resident_bytes"] > 0
    assert stages["viral-hourly", "full-window"]["viral_user_share"] > 0.1


def test_consumed_lists_are_verified_beyond_the_exclusion_limit():
    figures = run_bench(3, ["consume"], "--exclusions", 500, "--exclusion-limit", 15)["consume", "consume"]
    assert (figures["exclusion_count"], figures["verified_user_count"]) == (500, 200)
    assert {"core_microseconds_per_exclusion", "memory_per_exclusion"} <= figures.keys()


def test_refresh_runs_beside_scheduled_steps():
    stages = run_bench(3, ["refresh-takedown"], "--snapshot-interval", "1s", "--user-updates", 0)
    assert stages["refresh-takedown", "refresh"]["user_writes_per_second"] > 0
    assert stages["refresh-takedown", "steady"]["user_writes_per_second"] == 0


@pytest.mark.parametrize(
    ("flag", "argument"), [("--write-vectors", "."), ("--output", "items.npy"), ("--record-samples", ".")]
)
def test_outputs_never_overwrite_a_file(tmp_path, flag, argument):
    (path := tmp_path / "items.npy").write_text("the user's data")
    result = run_snapknn("bench", *SIZE_FLAGS, "--nodes", 1, flag, tmp_path / argument, check=False)
    assert result.returncode != 0
    assert str(tmp_path) in result.stderr
    assert "exists" in result.stderr
    assert (list(tmp_path.iterdir()), path.read_text()) == ([path], "the user's data")


def test_load_in_parts_then_resume_and_verify_later(cluster, tmp_path):
    command = ("bench", "--endpoint", cluster.endpoints[0], "--keep-roles", *SIZE_FLAGS)
    for rows, part in [("items", 0), ("items", 1), ("users", 1), ("users", 0)]:
        run_snapknn(*command, "--load-only", rows, "--part", part, "--parts", 2)
    lookup_flags = ("--json", "--lookup-rate", 4000, "--parts", 4)
    report = json.loads(run_snapknn(*command, "--resume", "--scenario", "viral", *lookup_flags).stdout)
    assert report["settings"]["lookup_rate"] == 1000
    report = json.loads(run_snapknn(*command, "--lookups-only", "1s", "--part", 3, *lookup_flags).stdout)
    assert report["lookups"]["lookup_count"] > 0
    assert "positive" in run_snapknn(*command, "--lookups-only", 0, check=False).stderr
    # The scenario "edge" stands for one that was interrupted before its first write.
    run_snapknn(
        *command, "--resume", "--resume-after", "viral,edge", "--record-samples", tmp_path / "samples"
    )
    assert "same workload" in run_snapknn(*command, "--resume", "--seed", 2, check=False).stderr
    cluster.kill()

    paths = sorted((tmp_path / "samples").iterdir())
    assert run_snapknn("bench", "--verify-samples", *paths).stdout.count("200 users equal brute force") == 2
    # The samples share one pass over the items, and an error in either one fails it.
    for path in paths:
        text = path.read_text()
        sample = json.loads(text)
        sample["users"][7]["score_bits"][0] += 1
        path.write_text(json.dumps(sample))
        result = run_snapknn("bench", "--verify-samples", *paths, check=False)
        assert result.returncode != 0
        assert f"snapshot {sample['snapshot']} are wrong: user {sample['users'][7]['id']}" in result.stderr
        path.write_text(text)


def test_status_recording_reports_the_periods_of_a_run(cluster, tmp_path):
    script = (sys.executable, Path(__file__).parents[2] / "bench/record_status.py")
    endpoints = [node["http_endpoint"] for node in cluster.connect().get_status()["nodes"]]
    flags = ("--period", "0.05", "--endpoints", *endpoints)
    path = tmp_path / "status.gz"
    with subprocess.Popen([*script, "record", path, *flags]) as recorder:
        try:
            run_snapknn("bench", "--endpoint", cluster.endpoints[0], *SIZE_FLAGS)
            subprocess.run([*script, "wait", "--users", str(USER_COUNT), *flags], check=True)
        finally:
            recorder.terminate()
    report = subprocess.check_output([*script, "report", path], text=True)
    assert f"{USER_COUNT} users, 20000 items" in report
    assert re.search(r"^snapshots: .*\n  busy cores per node", report, re.MULTILINE)


@pytest.mark.parametrize("flags", [(), ("--resume",), ("--load-only", "items")], ids=str)
def test_cluster_with_other_rows_is_refused(cluster, flags):
    position = cluster.connect().send_write(Write(item_ids=[1], item_vectors=[1] * 8))
    result = run_snapknn("bench", "--endpoint", cluster.endpoints[0], *SIZE_FLAGS, *flags, check=False)
    assert "bench needs" in result.stderr
    assert cluster.connect().get_status()["last_position"] == position


def test_relays_bound_the_fan_out_and_survive_a_kill_during_all_storms():
    """Above 64 nodes, steps and parcels pass through relays."""
    node_count = 70
    stages = run_bench(node_count, ["steady", "all-storms-kill"], "--failure-timeout", "10s")
    assert stages["steady", "steady"]["item_fan_out"] <= 1.25 * node_count**0.5 + 8
    assert stages["steady", "steady"]["ball_copies_per_user"] <= 1.25 * node_count**0.5
    assert stages["all-storms-kill", "storms"]["phase_recover_ms"] > 0
    assert all(figures["verified_user_count"] == 200 for figures in stages.values())


def test_a_change_of_the_nodes_moves_about_one_share():
    result = run_snapknn(
        *("bench", "--json", "--nodes", 12, "--scenario", "lose-node,drain-node,add-node"),
        *(*SIZE_FLAGS, "--dimension", 16, "--k", 10, "--workload", "isotropic", "--failure-timeout", "10s"),
    )
    scenarios = json.loads(result.stdout)["scenarios"]
    for scenario, node_count in zip(scenarios, [11, 11, 12], strict=True):
        figures = scenario["stages"]["settled"]
        assert figures["live_node_count"] == node_count
        assert figures["verified_user_count"] == 200
        assert 0 < scenario["movement"]["moved_node_shares"] <= 3


def test_lookups_can_ask_for_scores():
    """The run fails if a reply lacks a score."""
    figures = run_bench(2, ["steady"], "--lookup-scores", "--lookup-rate", 2000, "--snapshot-interval", "1s")
    assert sum(stage["lookup_count"] for stage in figures.values()) > 0


def test_prints_a_text_report():
    report = run_snapknn("bench", "--nodes", 1, *SIZE_FLAGS, "--dimension", 16, "--k", 10).stdout
    rows = [line.split() for line in report.splitlines()]
    assert ["lookup_scores", "false"] in rows
    assert ["scenario", "steady", "steady"] in rows
