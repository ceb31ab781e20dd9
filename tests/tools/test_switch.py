"""`snapknn switch` under checked readers, with refusals, interruptions and failed coordinators."""

import concurrent.futures
import contextlib
import itertools
import json
import re
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import snapknn
from tests.fault.shim import Shim
from tests.support.client import Client, wait_until
from tests.support.cluster import BINARY, run_snapknn
from tests.tools.switch_readers import ITEM_COUNT, USER_COUNT, K, embed_item, embed_user, run_readers


class Side:
    """A cluster, and the consumer of a log whose entry i takes down item i. An entry is added every 20 ms."""

    def __init__(self, cluster, model, start_time, item_count):
        self.cluster, self.model, self.start_time = cluster, model, start_time
        self.item_count = item_count
        self.client = snapknn.Client(cluster.endpoints, model=model)
        self.client.upsert_items(range(item_count), [embed_item(model, index) for index in range(item_count)])
        self.client.upsert_users(range(USER_COUNT), [embed_user(model)] * USER_COUNT)
        self.client.wait_until_visible(
            self.client.write_atomically(expired_item_ids=[0], source=("log", 0, 1))
        )

    def consume_log(self, stop):
        offset = 1
        while not stop.wait(0.02):
            end = min(int((time.monotonic() - self.start_time) / 0.02), self.item_count - K)
            if end > offset:
                self.client.write_atomically(expired_item_ids=range(offset, end), source=("log", offset, end))
                offset = end

    def get_reads(self):
        return self.client.get_status()["reads"]

    def kill_coordinator(self):
        name = self.client.get_status()["coordinator"]
        self.cluster.kill(process for process in self.cluster.list_processes() if process.name == name)


@contextlib.contextmanager
def run_sides(start_cluster, directory, node_count, item_count=ITEM_COUNT, **reader_options):
    """Yields the serving side, the fenced one and their readers."""
    start_time, stop = time.monotonic(), threading.Event()

    def start_side(model):
        options = {
            "dimension": len(embed_user(model)),
            "k": K,
            "thread_count": 1,
            "flags": ["--model", model],
        }
        return Side(
            start_cluster(node_count=node_count, snapshot_interval_ms=200, **options),
            model,
            start_time,
            item_count,
        )

    with concurrent.futures.ThreadPoolExecutor() as executor:
        old, new = start_side("v1"), start_side("v2")
        run_snapknn("set", "--endpoint", new.cluster.directory, "--reads", "off")
        consumers = [executor.submit(side.consume_log, stop) for side in (old, new)]
        try:
            with run_readers(old.cluster, new.cluster, directory, **reader_options) as readers:
                readers.wait_for_model("v1")
                yield old, new, readers
        finally:
            stop.set()
        for consumer in consumers:
            consumer.result()


@pytest.fixture(scope="module")
def sides(start_module_cluster, tmp_path_factory):
    """Each test leaves the readers on the first side."""
    with run_sides(start_module_cluster, tmp_path_factory.mktemp("haproxy"), node_count=1) as result:
        yield result


def run_switch(source, target, *flags, check=True):
    return run_snapknn(
        "switch", "--from", source.cluster.directory, "--to", target.cluster.directory, *flags, check=check
    )


def complete_switch(source, target, readers):
    output = run_switch(source, target).stdout
    assert (source.get_reads(), target.get_reads()) == ("MOVED", "ON")
    readers.wait_for_model(target.model)
    return output


@contextlib.contextmanager
def intercept_switch(source, target, handle_command, *flags):
    """Yields the tool's process. Proxies call `handle_command` with "source" or "target" and each command.

    They then deliver the command, even if the tool has been killed.
    """
    with contextlib.ExitStack() as stack:

        def start_proxy(role, endpoint):
            class Handler(socketserver.BaseRequestHandler):
                def handle(self):
                    with contextlib.suppress(OSError), socket.create_connection(endpoint.split(":")) as node:
                        peers = {self.request: node, node: self.request}
                        while data := (sender := select.select(peers, [], [])[0][0]).recv(1 << 16):
                            if sender is self.request:
                                handle_command(role + " " + b" ".join(data.split(b"\r\n")[2::2]).decode())
                            peers[sender].sendall(data)
                            if sender is self.request:  # A node refuses the action of a client that has left.
                                select.select([node], [], [])

            proxy = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
            stack.callback(proxy.shutdown)
            return f"127.0.0.1:{proxy.server_address[1]}"

        source_proxies, target_proxies = (
            ",".join(start_proxy(role, endpoint) for endpoint in side.cluster.endpoints)
            for role, side in (("source", source), ("target", target))
        )
        command = [BINARY, "switch", "--from", source_proxies, "--to", target_proxies, *flags]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        yield process


def run_switch_with_fault(source, target, pattern, step_index, inject_fault, *flags):
    """Calls `inject_fault` with the process before a command. Returns whether there was such a command."""
    step_indexes, is_injected = itertools.count(), threading.Event()

    def handle_command(command):
        if re.search(pattern, command) and next(step_indexes) == step_index:
            is_injected.set()
            inject_fault(process)

    with intercept_switch(source, target, handle_command, *flags) as process:
        errors = process.communicate()[1]
    return is_injected.is_set(), process.returncode, errors


# Every command of a switch that changes a cluster, apart from the renewals and the releases of pins.
EVERY_STEP = r'KNN\.(ADMIN (SWITCH \{"action"|ADVANCE)|SNAPSHOT|EXPORT .* OFFSETS)'


def create_step_pattern(action):
    return rf'KNN\.ADMIN SWITCH \{{"action":"{action}"'


def test_a_repeated_switch_changes_nothing_and_the_swapped_one_rolls_back(sides):
    old, new, readers = sides
    complete_switch(old, new, readers)
    change_count = old.client.get_status()["switch_state"]["change_count"]
    assert "already MOVED" in run_switch(old, new).stdout
    assert old.client.get_status()["switch_state"]["change_count"] == change_count
    assert old.client.get_status()["read_destinations"] == new.cluster.endpoints
    complete_switch(new, old, readers)
    assert "both cluster" in run_switch(old, old, check=False).stderr


def test_a_lagging_target_restores_both_settings(start_cluster):
    source, target = (start_cluster(node_count=1, dimension=1) for _ in range(2))
    command = ["switch", "--from", source.directory, "--to", target.directory, "--timeout", "300ms"]

    def assert_refusal(text, target_reads="ON"):
        result = run_snapknn(*command, check=False)
        assert result.returncode == 1
        assert text in result.stderr
        statuses = [cluster.connect().get_status() for cluster in (source, target)]
        assert [status["reads"] for status in statuses] == ["ON", target_reads]
        assert [status["switch_state"]["phase"] for status in statuses] == ["IDLE", "IDLE"]

    rows = {"item_ids": [1], "item_vectors": [[1]], "user_ids": [1], "user_vectors": [[1]]}
    with snapknn.Client(source.endpoints) as source_client, snapknn.Client(target.endpoints) as target_client:
        source_client.write_atomically(**rows)
        source_client.take_snapshot(5000)
        assert_refusal("initial load is not published")
        target_client.write_atomically(**rows)
        assert_refusal("initial load is not published")
        target_client.take_snapshot(1000)
        assert_refusal("--ignore-offsets")
        for index in range(40):
            source_client.write_atomically(source=(f"log/{index}", 0, 5))
            target_client.write_atomically(source=(f"log/{index}", 0, 4 if index == 9 else 5))
        source_client.take_snapshot(6000)
        assert_refusal("has not caught up")
        run_snapknn("set", "--endpoint", target.directory, "--reads", "off")
        source_client.write_atomically(source=("log/0", 5, 6))
        record = source_client.take_snapshot(6000)
        assert_refusal('"log/0" has offset 5, expected at least 6', target_reads="OFF")

        target_client.expire_items([1])  # Both clusters get the writes without SOURCE.
        run_snapknn(*command[:-2], "--ignore-offsets")
        neighbors = target_client.get_neighbors(1)
    assert neighbors.snapshot > record.snapshot
    assert (neighbors.cutoff_time_ms, len(neighbors.item_ids)) == (6000, 0)


def test_a_third_cluster_never_serves_lower_numbers(start_cluster, tmp_path):
    first, second, third = (start_cluster(node_count=1, dimension=1) for _ in range(3))
    run_snapknn("backup", "--endpoint", second.directory, "--directory", tmp_path / "backup")
    run_snapknn("restore", "--endpoint", first.directory, "--directory", tmp_path / "backup")
    for source, target in ((first, second), (second, first)):
        run_snapknn("switch", "--from", source.directory, "--to", target.directory, "--ignore-offsets")
    snapshot = first.connect().get_lists([1]).snapshot
    run_snapknn("set", "--endpoint", third.directory, "--reads", "off")
    command = ["switch", "--from", second.directory, "--to", third.directory, "--ignore-offsets"]
    assert f"MOVED {first.endpoints[0]}, which is not the target" in run_snapknn(*command, check=False).stderr
    assert third.connect().get_status()["reads"] == "OFF"

    # The restore does not know how far the switches have advanced the numbers.
    run_snapknn("set", "--endpoint", third.directory, "--reads", "on")
    run_snapknn("restore", "--endpoint", third.directory, "--directory", tmp_path / "backup")
    assert third.connect().get_lists([1]).snapshot > snapshot


def test_a_target_whose_clock_is_ahead_has_the_last_takedown(start_cluster, tmp_path, monkeypatch):
    source = start_cluster(node_count=1, dimension=1)
    shim = Shim(tmp_path, tmp_path / "none")
    shim.control["clock_offset_s"] = 3
    with monkeypatch.context() as patch:
        for name, value in shim.environment.items():
            patch.setenv(name, value)
        target = start_cluster(node_count=1, dimension=1)
    with snapknn.Client(source.endpoints) as old, snapknn.Client(target.endpoints) as new:
        for client in (old, new):
            client.write_atomically(
                item_ids=[1, 2],
                item_vectors=[[1], [2]],
                user_ids=[1],
                user_vectors=[[1]],
                source=("log", 0, 1),
            )
            client.take_snapshot()

        def take_down_item(_):
            new.expire_items([1])
            old.expire_items([1])
            old.take_snapshot()
            assert list(old.get_neighbors(1).item_ids) == [2]

        sides = [SimpleNamespace(cluster=cluster) for cluster in (source, target)]
        result = run_switch_with_fault(
            *sides, create_step_pattern("PAUSE"), 0, take_down_item, "--unsourced-writes-copied"
        )
        assert result[:2] == (True, 0)
        assert list(new.get_neighbors(1).item_ids) == [2]


def test_a_switch_completes_after_its_only_endpoint_of_the_target_has_failed(start_cluster):
    source, target = (start_cluster(node_count=count, dimension=1, thread_count=1) for count in (1, 4))
    node = target.list_processes("node")[0]
    sides = [
        SimpleNamespace(cluster=cluster) for cluster in (source, SimpleNamespace(endpoints=[node.endpoint]))
    ]
    result = run_switch_with_fault(
        *sides, create_step_pattern("COMMIT"), 0, lambda _: target.kill([node]), "--ignore-offsets"
    )
    assert result[:2] == (True, 0), result
    assert [source.connect().get_status()["reads"], target.connect(1).get_status()["reads"]] == [
        "MOVED",
        "ON",
    ]


def test_secured_clusters_may_differ_in_authority_and_password(start_cluster, tmp_path):
    source, target = (start_cluster(node_count=1, dimension=1, flags=["--secure"]) for _ in range(2))
    files = [json.loads((cluster.directory / "cluster.json").read_text()) for cluster in (source, target)]
    (tmp_path / "ca.pem").write_text("".join(Path(entry["tls_ca_file"]).read_text() for entry in files))
    passwords = [Path(entry["password_file"]).read_text() for entry in files]
    options = {"tls_ca_file": tmp_path / "ca.pem", "password": passwords[0], "standby_password": passwords[1]}
    with snapknn.Client(source.endpoints, standby_endpoints=target.directory, **options) as client:
        snapshot = client.get_neighbors(1).snapshot
        command = ["switch", "--from", source.directory, "--to", target.directory, "--ignore-offsets"]
        command += ["--tls-ca-file", tmp_path / "ca.pem", "--password-file", files[0]["password_file"]]
        assert "refused the password" in run_snapknn(*command, check=False).stderr
        run_snapknn(*command, "--to-password-file", files[1]["password_file"])
        assert client.get_neighbors(1).snapshot > snapshot

    # The target of a rollback whose tool is gone has only the authority of its source.
    source_client, target_client = (
        Client(cluster.endpoints[0], tls_ca_file=tmp_path / "ca.pem", password=password.strip())
        for cluster, password in zip((target, source), passwords[::-1], strict=True)
    )
    source_status, target_status = source_client.get_status(), target_client.get_status()
    change_count = source_status["switch_state"]["change_count"]
    step = {
        "switch_id": "rollback",
        "pause_number": 1,
        "pause_limit_ms": 10_000,
        "target_snapshot": 2**50,
        "destinations": source.endpoints,
        "source": {
            "cluster_id": source_status["cluster_id"],
            "change_count": change_count + 1,
            "endpoints": target.endpoints,
            "tls_authority": (tmp_path / "ca.pem").read_text(),
            "received_release_ids": source_status["switch_state"]["received_release_ids"],
        },
    }
    for action in ("BEGIN", "PREPARE", "PAUSE", "COMMIT"):
        client, status = (
            (target_client, target_status) if action == "PREPARE" else (source_client, source_status)
        )
        fields = {"action": action, "expected_change_count": status["switch_state"]["change_count"]}
        client.execute("KNN.ADMIN", "SWITCH", json.dumps(step | fields))
    wait_until(lambda: target_client.get_status()["reads"] == "ON", "the target has learned of the commit")
    source_client.close()
    target_client.close()


def test_the_source_serves_again_if_the_target_stalls_behind_the_fence(sides):
    old, new, readers = sides

    def stall_target(command):
        if re.search(create_step_pattern("PAUSE"), command) and old.client.get_offset("stall") == 0:
            old.client.wait_until_visible(old.client.write_atomically(source=("stall", 0, 1)))

    with intercept_switch(old, new, stall_target) as process:
        assert any("The source serves again" in line for line in process.stderr)
        assert old.get_reads() == "ON" != new.get_reads()
        readers.wait_for_model("v1")
        new.client.write_atomically(source=("stall", 0, 1))
        assert process.wait() == 0
    readers.wait_for_model("v2")
    complete_switch(new, old, readers)


def test_a_concurrent_switch_is_refused_and_a_suspended_one_is_aborted(sides):
    old, new, readers = sides

    def run_other_switches(process):
        for source, target in ((old, new), (new, old)):
            errors.append(run_switch(source, target, check=False).stderr)
        process.send_signal(signal.SIGSTOP)
        try:
            complete_switch(old, new, readers)
            complete_switch(new, old, readers)
        finally:
            process.send_signal(signal.SIGCONT)

    errors = []
    result = run_switch_with_fault(
        old, new, create_step_pattern("COMMIT"), 0, run_other_switches, "--request-timeout", "60s"
    )
    assert ["another switch is running" in error for error in errors] == [True, True]
    assert result[:2] == (True, 1)
    assert "another switch, or SET READS, has intervened" in result[2]
    assert (old.get_reads(), new.get_reads()) == ("ON", "MOVED")


def interrupt_every_step(sides, pattern):
    """Each interruption is followed by a repetition or, in turn, by a switch in the other direction."""
    source, target, readers = sides
    for step_index in itertools.count():
        is_injected, *_ = run_switch_with_fault(
            source, target, pattern, step_index // 2, subprocess.Popen.kill
        )
        if step_index % 2 == 0 or not is_injected:
            source, target = target, source
        complete_switch(target, source, readers)
        if not is_injected:
            break
    complete_switch(sides[1], sides[0], readers)
    return step_index // 2


@pytest.mark.parametrize(("action", "target_reads"), [("PAUSE", "MOVED"), ("ACTIVATE", "ON")])
def test_a_killed_switch_can_be_repeated(sides, action, target_reads):
    old, new, readers = sides
    complete_switch(old, new, readers)
    assert run_switch_with_fault(new, old, create_step_pattern(action), 0, subprocess.Popen.kill)[0]
    assert (new.get_reads(), old.get_reads()) == ("OFF", target_reads)
    complete_switch(new, old, readers)


@pytest.mark.parametrize(("action", "serving_index"), [("PAUSE", 0), ("COMMIT", 1)])
def test_the_clusters_end_a_killed_switch(sides, action, serving_index):
    old, new, readers = sides
    assert run_switch_with_fault(old, new, create_step_pattern(action), 0, subprocess.Popen.kill)[0]
    wait_until(
        lambda: all(side.client.get_status()["switch_state"]["phase"] == "IDLE" for side in (old, new)),
        "both clusters have ended the switch",
        timeout_s=30,
    )
    assert [side.get_reads() == "ON" for side in (old, new)] == [serving_index == 0, serving_index == 1]
    readers.wait_for_model(sides[serving_index].model)
    if serving_index == 1:
        complete_switch(new, old, readers)


def test_set_reads_during_the_pause_leaves_only_the_source_on(sides):
    old, new, readers = sides
    results = []

    def turn_both_on(_):
        for side in (new, old):
            results.append(
                run_snapknn("set", "--endpoint", side.cluster.directory, "--reads", "on", check=False)
            )

    _, exit_code, errors = run_switch_with_fault(old, new, create_step_pattern("COMMIT"), 0, turn_both_on)
    assert [result.returncode for result in results] == [1, 0]
    assert exit_code == 1
    assert "has intervened" in errors
    assert old.get_reads() == "ON" != new.get_reads()
    readers.wait_for_model("v1")


def test_a_rollback_continues_after_its_target_has_changed_its_destinations(sides):
    old, new, readers = sides
    complete_switch(old, new, readers)
    setting = f"moved {new.cluster.endpoints[0]},{new.cluster.endpoints[0]}"
    result = run_switch_with_fault(
        new,
        old,
        create_step_pattern("PREPARE"),
        0,
        lambda _: run_snapknn("set", "--endpoint", old.cluster.directory, "--reads", setting),
    )
    assert result[:2] == (True, 0)
    readers.wait_for_model("v1")


@pytest.mark.slow
def test_the_tool_is_killed_at_every_step(start_cluster, tmp_path):
    """Most kills cost 5 s, so the log of the module's clusters would run out of takedowns."""
    with run_sides(start_cluster, tmp_path, node_count=1) as own_sides:
        assert interrupt_every_step(own_sides, EVERY_STEP) >= 10


@pytest.mark.slow
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("failing_side", ["source", "target"])
def test_a_coordinator_is_killed_at_every_step(start_cluster, tmp_path, failing_side):
    item_count = 90_000  # The log of takedowns must last for the test's timeout.
    with run_sides(start_cluster, tmp_path, node_count=4, item_count=item_count, kills_nodes=True) as (
        source,
        target,
        readers,
    ):
        for step_index in itertools.count():
            side = source if failing_side == "source" else target
            is_injected, exit_code, errors = run_switch_with_fault(
                source, target, EVERY_STEP, step_index, lambda _, side=side: side.kill_coordinator()
            )
            assert exit_code == 0, errors
            assert (source.get_reads(), target.get_reads()) == ("MOVED", "ON")
            readers.wait_for_model(target.model)
            side.cluster.start()
            side.cluster.wait_until_healthy()
            source, target = target, source
            if not is_injected:
                break
    assert step_index >= 10


@pytest.mark.slow
def test_many_switches_and_report_the_pauses(start_cluster, tmp_path):
    with run_sides(start_cluster, tmp_path, node_count=3) as (source, target, readers):
        pauses_ms = {"tool": [], **{name: [] for name in readers.longest_pauses}}
        for _ in range(40):
            readers.longest_pauses = dict.fromkeys(readers.longest_pauses, 0.0)
            output = complete_switch(source, target, readers)
            pauses_ms["tool"].append(int(re.search(r"paused for (\d+) ms", output)[1]))
            for name, pause in readers.longest_pauses.items():
                pauses_ms[name].append(round(1000 * pause))
            source, target = target, source
    for name, values in pauses_ms.items():
        print(f"{name}: median {sorted(values)[len(values) // 2]} ms, maximum {max(values)} ms")
