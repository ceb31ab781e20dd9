"""Wrong replies, file modes and delays that affect no list."""

import contextlib
import functools
import http.client
import signal
import stat

import pytest
import redis

import snapknn
from tests.known_issues.expected_failure import check_promise, check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import run_snapknn
from tests.support.processes import LONG_FAILURE_TIMEOUT, find_coordinator


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(node_count=1, flags=LONG_FAILURE_TIMEOUT)


@expect_failure("the router takes the whole target for a path", is_deterministic=True)
def test_http_target_in_absolute_form(cluster):
    endpoint = cluster.list_processes("node")[0].http_endpoint

    def get_status_code(target):
        with contextlib.closing(http.client.HTTPConnection(endpoint, timeout=60)) as connection:
            connection.request("GET", target)
            return connection.getresponse().status

    assert get_status_code("/livez") == 200
    status_code = get_status_code(f"http://{endpoint}/livez")
    check_promise(status_code == 200, f"the status code is {status_code}")


# A umask of 077 hides the issue.
@expect_failure("some files of a member get the default mode", is_deterministic=False)
def test_files_of_a_metadata_member_have_mode_600(cluster):
    modes = {}
    for path in cluster.list_processes("metadata")[0].data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISREG(mode := path.stat().st_mode):
                modes[path.name] = stat.filemode(mode)
    assert modes
    check_promise(set(modes.values()) == {"-rw-------"}, modes)


@expect_failure("the parser accepts the value that stands for auto", is_deterministic=True)
def test_hot_item_limit_above_the_maximum_is_refused(tmp_path):
    """`node` fails in either case, since its configuration is incomplete."""

    def is_refused(limit):
        result = run_snapknn("node", "--hot-item-limit", limit, check=False)
        return "decimal integer from 0 to 4294967294" in result.stderr

    assert is_refused(2**32)
    check_promise(is_refused(2**32 - 1), "--hot-item-limit 4294967295 is accepted")


@expect_failure("every number below the oldest retained one gets the same error", is_deterministic=False)
def test_number_that_a_switch_skipped_is_not_reported_as_dropped(start_cluster):
    source, target = (start_cluster(node_count=1, flags=LONG_FAILURE_TIMEOUT) for _ in range(2))
    client = target.connect()
    call_with_retries(source.connect().take_snapshot)
    call_with_retries(client.take_snapshot)
    run_snapknn("switch", "--from", source.directory, "--to", target.directory, "--ignore-offsets")
    assert call_with_retries(client.get_record)["snapshot"] >= 2**20
    with pytest.raises(redis.ResponseError) as error:
        call_with_retries(lambda: client.get_lists([1], snapshot=1000))
    check_promise("no longer retained" not in str(error.value), error.value)


@pytest.mark.slow
@expect_failure("the handover takes longer with a longer failure timeout", is_deterministic=False)
def test_idle_node_stops_quickly_with_a_long_failure_timeout(start_cluster):
    cluster = start_cluster(node_count=4, thread_count=1, flags=["--failure-timeout", "600s"])
    call_with_retries(cluster.connect().take_snapshot)
    coordinator = find_coordinator(cluster)
    node = next(node for node in cluster.list_processes("node") if node != coordinator)
    node.send_signal(signal.SIGTERM)
    check_promise_within(30, lambda: not node.is_running(), f"{node.name} exits")


@pytest.mark.slow
@expect_failure("a node finds no holder of a change segment during a handover", is_deterministic=False)
def test_changes_stay_readable_during_a_handover(start_cluster):
    cluster = start_cluster(node_count=4, thread_count=1)
    generator = TopicGenerator(cluster.dimension)

    def read_changes_until_exit(node, connections, commands):
        replies = [reply for connection in connections for reply in connection.execute_pipeline(commands)]
        errors = [reply for reply in replies if isinstance(reply, redis.ResponseError)]
        check_promise("no live node holds" not in str(errors), errors[:1])
        return not node.is_running()

    for node_index in range(4):  # Only some handovers show the issue.
        with snapknn.Client(cluster.endpoints) as client:
            generator.load_rows(client, item_count=1000, user_count=1000)
            snapshot, shard_count = client.get_snapshot_record().snapshot, client.get_status()["shard_count"]
        commands = [("KNN.CHANGES", "SNAPSHOT", snapshot, "SHARD", shard) for shard in range(shard_count)]
        node = cluster.list_processes("node")[node_index]
        connections = [cluster.connect(node_index + offset) for offset in (1, 2, 3)]
        node.send_signal(signal.SIGTERM)
        predicate = functools.partial(read_changes_until_exit, node, connections, commands)
        wait_until(predicate, f"{node.name} exits", timeout_s=330)
        cluster.start()
        cluster.wait_until_healthy()
