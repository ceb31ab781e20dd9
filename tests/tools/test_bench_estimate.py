"""`snapknn bench --estimate` sizes a cluster from vector files. No assertion depends on a measured time."""

import json
import re

import numpy as np
import pytest

from tests.support.cluster import run_snapknn

TARGET_FLAGS = ("--users", 1_000_000, "--items", 10_000_000, "--inserts", 2000, "--user-updates", 400)


def run_estimate(directory, users, items, *flags, **options):
    np.save(directory / "users.npy", users)
    np.save(directory / "items.npy", items)
    return run_snapknn(
        *("bench", "--estimate", "--threads", 2, *TARGET_FLAGS, *flags),
        *("--users-file", directory / "users.npy", "--items-file", directory / "items.npy"),
        **options,
    )


def draw_vectors(row_count, dimension=8):
    return np.random.default_rng(row_count).standard_normal((row_count, dimension))


def test_files_determine_the_slices_and_the_text_separates_the_extrapolation(tmp_path):
    output_file = tmp_path / "report.json"
    flags = ("--output", output_file, "--machine-memory", "512MiB", "--machine-cores", 4096)
    result = run_estimate(tmp_path, draw_vectors(5000), draw_vectors(30_000), *flags)
    assert [block.split()[0] for block in result.stdout.strip().split("\n\n")] == [
        *("settings", "measured", "largest", "extrapolated")
    ]
    report = json.loads(output_file.read_text())
    assert report["settings"]["dimension"] == 8
    assert [row["item_count"] for row in report["measurements"]] == [1000, 3000, 9000, 27_000]
    assert [row["user_count"] for row in report["measurements"]] == [100, 300, 900, 2700]
    assert report["validation"]["size_ratio"] == pytest.approx(3)
    fitted = report["extrapolation"]["fitted"]
    assert fitted["size_ratio"] == pytest.approx(10_000_000 / 27_000)
    assert fitted["limiting_resource"] == "memory"
    assert fitted["machine_count"] * 2**29 > fitted["required_memory_bytes"]


def test_exclusions_add_searches_and_storage(tmp_path):
    flags = ("--json", "--exclusions", 33_600, "--consumers", 200_000, "--estimate-slices", 0.0025)
    result = run_estimate(tmp_path, draw_vectors(5000), draw_vectors(30_000), *flags)
    fitted = json.loads(result.stdout)["extrapolation"]["fitted"]
    assert fitted["refill_count"] == pytest.approx(100)
    assert fitted["core_seconds"] > fitted["exclusion_core_seconds"] > 0
    assert fitted["disk_bytes"] > 3 * fitted["exclusion_bytes"] == 3 * 200_000 * 4096 * 8


def test_a_slice_is_spread_over_the_whole_file(tmp_path):
    """A slice of 25,000 items meets the NaN rows at the end of the file, which a prefix would not."""
    items = draw_vectors(60_000)
    items[59_000:] = np.nan
    result = run_estimate(tmp_path, draw_vectors(5000), items, "--estimate-slices", 0.0025, check=False)
    assert result.returncode > 0
    assert re.search(r"items\.npy.*row 59\d{3}", result.stderr)


@pytest.mark.parametrize("metric", ["l2", "inner_product", "cosine"])
def test_one_slice_of_identical_vectors_is_extrapolated_linearly(tmp_path, metric):
    flags = ("--json", "--metric", metric, "--k", 1, "--estimate-slices", 0.002)
    result = run_estimate(tmp_path, np.ones((2500, 8)), np.ones((25_000, 8)), *flags)
    report = json.loads(result.stdout)
    assert report["validation"] == {}
    assert report["extrapolation"]["fitted"] == report["extrapolation"]["linear"]


@pytest.mark.parametrize(
    ("users", "flags", "message"),
    [
        (draw_vectors(500), (), "has 500 users and 5000 items, but an estimate needs"),
        (draw_vectors(0), (), "users.npy has no rows"),
        (draw_vectors(5000, 4), (), "users.npy has 4 columns, but"),
        (draw_vectors(5000), ("--estimate-slices", 0.5), "slice 0.5 exceeds 0.0027"),
        (np.zeros((5000, 8)), ("--metric", "cosine"), "is a zero vector"),
        (draw_vectors(5000), ("--scenario", "viral"), "excludes"),
        (draw_vectors(5000), ("--consumers", 10), "--consumers needs --exclusions"),
        (draw_vectors(5000), ("--exclusions", 1, "--consumers", 1_000_001), "--consumers"),
    ],
)
def test_bad_input_is_refused(tmp_path, users, flags, message):
    result = run_estimate(tmp_path, users, draw_vectors(30_000), *flags, check=False)
    assert result.returncode > 0
    assert message in result.stderr
