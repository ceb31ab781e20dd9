"""The ARM build, under qemu-user, gives the scores of this build bit for bit. `make test-arm64` runs this."""

import json
import os
import subprocess

import numpy as np
import pytest

from tests.integration.random_writes import RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.cluster import REPOSITORY_DIRECTORY, run_snapknn
from tests.support.oracle import METRICS
from tests.support.processes import stop_process
from tests.tools.rows import format_json_lines
from tests.tools.test_join import load_lists

ARM_BINARY = REPOSITORY_DIRECTORY / "build/arm64/snapknn"
SYSROOT = REPOSITORY_DIRECTORY / "build/arm64-sysroot"
# The second CPU lacks the dot product extension.
KERNEL_CPUS = {"neon": "neoverse-n1", "portable": "cortex-a72"}


def build_arm_command(kernel, *arguments):
    return [
        "qemu-aarch64",
        "-cpu",
        KERNEL_CPUS[kernel],
        "-L",
        str(SYSROOT),
        *map(str, [ARM_BINARY, *arguments]),
    ]


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize(("kernel", "dimension"), [("neon", 64), ("neon", 131), ("portable", 13)])
def test_join_writes_the_same_lists(tmp_path, kernel, dimension, metric):
    """The vectors are text, so the decimal parser is compared too."""
    random = np.random.default_rng(dimension)
    flags = ["--metric", metric, "--k=20"]
    for name, count in (("users", 300), ("items", 3000)):
        vectors = random.standard_normal((count, dimension)) * 10 ** random.uniform(-2, 1, (count, 1))
        (path := tmp_path / f"{name}.jsonl").write_bytes(
            format_json_lines(range(count), vectors.astype(np.float32))
        )
        flags += [f"--{name}", path]
    run_snapknn("join", *flags, "--directory", tmp_path / "x86")
    subprocess.run(build_arm_command(kernel, "join", *flags, "--directory", tmp_path / "arm"), check=True)
    for actual, expected in zip(load_lists(tmp_path / "arm"), load_lists(tmp_path / "x86"), strict=True):
        assert len(actual) == 300
        assert actual.tobytes() == expected.tobytes()


@pytest.mark.parametrize("metric", METRICS)
def test_arm_node_takes_over_a_data_directory_in_a_mixed_cluster(start_cluster, metric):
    cluster = start_cluster(node_count=3, dimension=12, metric=metric, flags=("--region-count", 3))
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=1100, item_count=4000)
    writer.run_snapshots(2, size=100)

    node = cluster.list_processes("node")[1]
    command = build_arm_command("neon", *stop_process(node)[1:])
    log_path = cluster.directory / f"logs/{node.name}.log"
    with log_path.open("ab") as log:
        redirections = [(os.POSIX_SPAWN_DUP2, log.fileno(), descriptor) for descriptor in (1, 2)]
        pid = os.posix_spawnp(command[0], command, os.environ, file_actions=redirections, setsid=True)
    description = json.loads((path := cluster.directory / "cluster.json").read_text())
    next(entry for entry in description["processes"] if entry["name"] == node.name)["pid"] = pid
    path.write_text(json.dumps(description))
    cluster.close_clients()
    cluster.wait_until_healthy()
    assert "neon" in log_path.read_text()

    assert cluster.connect().execute("KNN.ADMIN", "REPLAN") == b"OK"
    writer.run_snapshots(4, size=200)
