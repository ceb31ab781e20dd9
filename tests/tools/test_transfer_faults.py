"""`import`, `restore` and `verify` after interruptions, and at the limits of their sizes."""

import re
import subprocess

import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY
from tests.tools.rows import (
    clear_cluster,
    count_acknowledged_requests,
    format_json_lines,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)


def run_keeping_progress(cluster, progress_file, *arguments):
    """Runs a command to its end, and returns the lines of the progress file that it has deleted."""
    command = [BINARY, *arguments, "--endpoint", cluster.endpoints[0], "--progress-file", progress_file]
    with subprocess.Popen(command) as process:
        while not progress_file.exists():
            assert process.poll() is None
        with progress_file.open() as file:
            assert process.wait() == 0
            return file.readlines()


def test_late_resume_does_not_undo_a_removal(empty_cluster, client, tmp_path):
    path, progress_file = save_array(tmp_path / "i.npy", generate_vectors(300)), tmp_path / "progress"
    arguments = ["import", "--items", path, "--batch-size=1", "--connections=1", "--wait"]
    text = "".join(
        run_keeping_progress(empty_cluster, progress_file, *arguments)[:-1]
    )  # The last reply is lost.
    arguments += ["--progress-file", progress_file]
    client.write_atomically(expired_item_ids=[0, 299])

    progress_file.write_text(text)
    run_command(empty_cluster, *arguments)
    assert client.take_snapshot().item_count == 298

    progress_file.write_text(re.sub(r" (\d{13}) ", lambda match: f" {int(match[1]) - 600_000} ", text))
    assert "--resend-unacknowledged" in get_error_output(empty_cluster, *arguments)
    assert "Resuming: 299 rows" in run_command(empty_cluster, *arguments, "--resend-unacknowledged").stdout


@pytest.mark.parametrize("uses_glob", [False, True])
def test_progress_file_in_the_imported_directory_is_no_input(empty_cluster, client, tmp_path, uses_glob):
    (directory := tmp_path / "items").mkdir()
    (tmp_path / "link").symlink_to(directory)
    for name, ids in (("a.jsonl", [0]), ("day2/progress", [1])):
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_bytes(format_json_lines(ids, generate_vectors(1)))
    # An import leaves these files if it is killed before its first request, or while it replaces the first.
    cluster_id, token_prefix = client.get_status()["cluster_id"], f"glob{uses_glob}"
    (directory / "progress").write_text(f"snapknn-progress 4 {cluster_id} 0 {token_prefix} {4 << 20}\n")
    (directory / "progress.0123abcd.partial").touch()
    paths = sorted(directory.iterdir()) if uses_glob else [directory]
    run_command(empty_cluster, "import", "--items", *paths, "--progress-file", tmp_path / "link/progress")
    assert client.take_snapshot().item_count == 2
    assert not (directory / "progress").exists()


def test_resumed_restore_skips_acknowledged_exclusions(empty_cluster, client, tmp_path):
    client.upsert_users(range(100), generate_vectors(100))
    client.upsert_items([7], generate_vectors(1))
    client.write_atomically(excluded_user_ids=range(100), excluded_item_ids=[7] * 100)
    clear_cluster(empty_cluster, client, tmp_path / "backup")
    progress_file = tmp_path / "progress"
    arguments = ["restore", "--directory", tmp_path / "backup", "--batch-size=1", "--connections=1"]
    lines = run_keeping_progress(empty_cluster, progress_file, *arguments)
    progress_file.write_text("".join(lines))
    client.write_atomically(deleted_user_ids=[0])
    client.upsert_users([0], generate_vectors(1))
    run_command(empty_cluster, *arguments, "--progress-file", progress_file)
    assert [len(client.get_neighbors(user_id).item_ids) for user_id in (0, 1)] == [1, 0]


def test_restore_ignores_the_names_of_parent_directories(empty_cluster, client, tmp_path):
    client.upsert_users([1], generate_vectors(1))
    directory = tmp_path / "ttl=30d/_temporary/monday"
    clear_cluster(empty_cluster, client, directory)
    run_command(empty_cluster, "restore", "--directory", directory)
    assert client.get_snapshot_record().user_count == 1


def test_requests_of_short_text_keep_the_batch_size(empty_cluster, client, tmp_path):
    (path := tmp_path / "i.csv").write_text(
        "id,vector\n" + "".join(f"{row},1 0 1 0 1 0 1 0\n" for row in range(100))
    )
    position = client.get_status()["last_position"]
    run_command(empty_cluster, "import", "--items", path, "--batch-size=480")
    assert client.take_snapshot().cutoff_position >= position + 10


def test_truncated_input_is_named(empty_cluster, tmp_path):
    path, progress_file = save_array(tmp_path / "i.npy", generate_vectors(20_000)), tmp_path / "progress"
    command = [BINARY, "import", "--endpoint", empty_cluster.endpoints[0], "--items", path, "--batch-size=1"]
    with subprocess.Popen(
        [*command, "--progress-file", progress_file], stderr=subprocess.PIPE, text=True
    ) as process:
        wait_until(lambda: count_acknowledged_requests(progress_file) >= 1, "one batch")
        path.write_bytes(b"")
        assert f"{path}: the file was truncated" in process.communicate()[1]
    assert process.returncode == 1


def test_verify_completes_its_sample_from_slightly_more_users(start_cluster):
    cluster = start_cluster(node_count=1, thread_count=1)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(500), generate_vectors(500))
        client.upsert_users(range(1100), generate_vectors(1100))
        client.take_snapshot()
    for seed in range(30):
        assert "1000" in run_command(cluster, "verify", "--seed", seed).stdout
