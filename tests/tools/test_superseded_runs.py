"""A run of `import` or `restore` that stalls at one command, and continues after its rerun has finished."""

import contextlib

import pytest
import redis

import snapknn
from tests.support.stalled_tool import stall_tool
from tests.tools.rows import assert_contents, generate_vectors, run_command, save_array

ROW_COUNT = 20
USERS, ITEMS = generate_vectors(ROW_COUNT, 1), generate_vectors(ROW_COUNT)
SMALL_REQUESTS = ["--batch-size=1", "--connections=1"]


@pytest.fixture(scope="module")
def backup(start_module_cluster, tmp_path_factory):
    cluster, directory = start_module_cluster(node_count=1), tmp_path_factory.mktemp("backup")
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(ROW_COUNT), ITEMS)
        client.upsert_users(range(ROW_COUNT), USERS)
    run_command(cluster, "backup", "--directory", directory)
    return directory


def check_rerun_supersedes(cluster, arguments, command, occurrence, rerun_arguments=(), restarts=False):
    with stall_tool(cluster, arguments, command, occurrence) as continue_tool:
        run_command(cluster, *arguments, *rerun_arguments)
        if restarts:
            cluster.kill()
            cluster.start()
        with snapknn.Client(cluster.endpoints) as client:
            client.delete_users(range(ROW_COUNT))
            result = continue_tool()
            assert client.take_snapshot().user_count == 0
    assert result.returncode == 1
    assert "has superseded this one" in result.stderr
    assert "again" not in result.stderr


@pytest.mark.parametrize("has_progress_file", [False, True])
@pytest.mark.parametrize(("command", "occurrence"), [("KNN.LOAD", 1), ("KNN.WRITE", 1), ("KNN.WRITE", 5)])
def test_import(start_cluster, tmp_path, has_progress_file, command, occurrence):
    arguments = ["import", "--users", save_array(tmp_path / "users.npy", USERS), "--replace", *SMALL_REQUESTS]
    arguments += ["--progress-file", tmp_path / "progress"] * has_progress_file
    check_rerun_supersedes(start_cluster(node_count=1), arguments, command, occurrence)


@pytest.mark.parametrize(("command", "occurrence"), [("KNN.LOAD", 1), ("KNN.WRITE", 5)])
def test_import_that_resumes_with_another_file(start_cluster, tmp_path, command, occurrence):
    arguments = ["import", "--users", save_array(tmp_path / "users.npy", USERS), *SMALL_REQUESTS]
    arguments += ["--progress-file", tmp_path / "progress"]
    items = ["--items", save_array(tmp_path / "items.npy", ITEMS)]
    check_rerun_supersedes(start_cluster(node_count=1), arguments, command, occurrence, items)


@pytest.mark.parametrize(
    ("command", "occurrence", "restarts"),
    [("KNN.LOAD", 1, False), ("KNN.ADMIN", 1, False), ("KNN.WRITE", ROW_COUNT + 5, True)],
)
def test_restore(start_cluster, backup, tmp_path, command, occurrence, restarts):
    arguments = ["restore", "--directory", backup, "--progress-file", tmp_path / "progress", *SMALL_REQUESTS]
    check_rerun_supersedes(start_cluster(node_count=1), arguments, command, occurrence, restarts=restarts)


def test_imports_of_different_files_run_side_by_side(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    arguments = ["import", "--users", save_array(tmp_path / "users.npy", USERS), "--wait", *SMALL_REQUESTS]
    with stall_tool(cluster, arguments, "KNN.WRITE", 5) as continue_tool:
        run_command(cluster, "import", "--items", save_array(tmp_path / "items.npy", ITEMS))
        assert continue_tool().returncode == 0
    assert_contents(cluster, range(ROW_COUNT), USERS, range(ROW_COUNT), ITEMS)


@pytest.mark.parametrize("snapshot_interval_ms", [0, 50])
def test_interrupted_restore_publishes_nothing(start_cluster, backup, tmp_path, snapshot_interval_ms):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=snapshot_interval_ms)
    arguments = ["restore", "--directory", backup, "--progress-file", tmp_path / "progress", *SMALL_REQUESTS]
    with stall_tool(cluster, arguments, "KNN.WRITE", ROW_COUNT + 5):
        cluster.kill()
    cluster.start()
    client = cluster.connect()
    with pytest.raises(redis.ResponseError, match="until `snapknn restore` has sent all rows"):
        client.execute("KNN.SNAPSHOT", "TIMEOUT", 500)
    status = client.get_status()
    assert (status["snapshot"]["item_count"], status["snapshot"]["user_count"]) == (0, 0)
    assert any("snapknn restore" in problem for problem in status["problems"])
    run_command(cluster, *arguments)
    assert_contents(cluster, range(ROW_COUNT), USERS, range(ROW_COUNT), ITEMS)
    assert not any("snapknn restore" in problem for problem in client.get_status()["problems"])


def test_writer_cannot_stop_the_snapshots_of_a_cluster_with_rows(empty_cluster, client):
    client.upsert_items([1], ITEMS[:1])
    client.take_snapshot()
    with contextlib.closing(empty_cluster.connect()) as connection:
        connection.execute("KNN.LOAD", 7, connection.get_status()["load_run_count"], 1)
        connection.execute("KNN.WRITE", "FORMAT", "TEXT", "LOAD", 7, "PARTIAL", "USERS", 1, "1,2,3,4,5,6,7,8")
    assert client.take_snapshot().user_count == 1
