"""`snapknn bench` runs its storms on small clusters. A run fails unless its sampled lists are exact."""

import json

from tests.support.cluster import run_snapknn

USER_COUNT = 3000
VIRAL_ITEM_COUNT = 1000


def run_bench(node_count, scenarios, *flags):
    """Returns the figures of each (scenario, stage)."""
    result = run_snapknn(
        *("bench", "--json", "--nodes", node_count, "--scenario", ",".join(scenarios), "--snapshots", 2),
        *("--users", USER_COUNT, "--items", 20_000, "--viral-items", VIRAL_ITEM_COUNT),
        *("--dimension", 16, "--k", 10, "--sample-size", 200, "--threads", 2, *flags),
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


def test_relays_bound_the_fan_out_and_survive_a_kill_during_all_storms():
    """Above 64 nodes, steps and parcels pass through relays."""
    node_count = 70
    stages = run_bench(node_count, ["steady", "all-storms-kill"], "--failure-timeout", "10s")
    assert stages["steady", "steady"]["item_fan_out"] <= 1.25 * node_count**0.5 + 8
    assert stages["steady", "steady"]["ball_copies_per_user"] <= 1.25 * node_count**0.5
    assert stages["all-storms-kill", "storms"]["phase_recover_ms"] > 0
    assert all(figures["verified_user_count"] == 200 for figures in stages.values())
