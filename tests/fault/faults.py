"""The faults. Each is a generator that injects its fault into `targets`, yields, and heals it.

The caller restarts stopped processes afterwards.
"""

import errno
import itertools
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial

from tests.fault.host import Host
from tests.fault.packet_delay import delay_packets
from tests.fault.testbed import DOMAIN_COUNT, FAILURE_TIMEOUT_S, PEER_PORT, PROGRESS_TIMEOUT_S, Testbed
from tests.support.client import Client, wait_until

Injection = Iterator[None]


def send_signal(hosts: Iterable[Host], signal_number: int) -> None:
    for host in hosts:
        host.send_signal(signal_number)


def kill_together(hosts: list[Host]) -> None:
    send_signal(hosts, signal.SIGKILL)
    for host in hosts:
        host.kill()


def inject_kill(
    _: Testbed, targets: list[Host], change_disk: Callable[[Host], None] | None = None
) -> Injection:
    kill_together(targets)
    yield
    for host in targets if change_disk else ():
        change_disk(host)


def inject_termination(testbed: Testbed, targets: list[Host]) -> Injection:
    """A node leaves at once, without a handover of its shards."""
    for host in targets:
        host.send_signal(signal.SIGINT if host in testbed.nodes else signal.SIGTERM)
    yield
    for host in targets:
        host.kill(signal.SIGCONT)


def inject_evacuation(testbed: Testbed, targets: list[Host], kills_second: bool = False) -> Injection:
    """The targets get SIGTERM. With `kills_second`, the second is killed during the handover instead."""
    counts = {host: host.count_log_matches("handing over this node's shards") for host in targets}
    send_signal(stopped := targets[:1] if kills_second else targets, signal.SIGTERM)
    for host in stopped:
        wait_until(
            lambda host=host: host.count_log_matches("handing over this node's shards") > counts[host],
            f"{host} starts its handover",
        )
    if kills_second:
        targets[1].kill()
    yield
    for host in stopped:
        host.kill(signal.SIGCONT)


def inject_pause(_: Testbed, targets: list[Host]) -> Injection:
    send_signal(targets, signal.SIGSTOP)
    yield
    send_signal(targets, signal.SIGCONT)


def inject_pause_with_request(testbed: Testbed, targets: list[Host]) -> Injection:
    """Needs interval 0. A request for a schedule times out at each paused node, and is then revoked."""
    command = ("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL")
    testbed.wait_for_progress()  # This connects to every node.
    send_signal(targets, signal.SIGSTOP)
    for host in targets:
        testbed.call_node(host, Client.execute, *command, "3600000")
    other_node = next(node for node in testbed.nodes if node not in targets)
    set_interval = partial(testbed.call_node, other_node, Client.execute, *command, "0")
    wait_until(set_interval, "the interval is set again", PROGRESS_TIMEOUT_S)
    yield
    send_signal(targets, signal.SIGCONT)
    testbed.wait_until_healthy()
    status = testbed.wait_for_status(bool, "a node returns the status")
    if status["snapshot_interval_ms"] != 0:
        raise RuntimeError(f"snapshot_interval_ms is {status['snapshot_interval_ms']}, not 0")


def drop_unsynced_writes(host: Host) -> None:
    if host.role == "node":
        host.shim.drop_unsynced_writes()


def inject_corruption(testbed: Testbed, targets: list[Host], pattern: str) -> Injection:
    """Damages each file of the targets that matches `pattern`, and restarts all hosts of their roles."""
    kill_together([host for host in testbed.hosts if host.role in {target.role for target in targets}])
    paths = [path for host in targets for path in host.data_directory.rglob(pattern)]
    if not paths:
        raise RuntimeError(f"{targets} hold no file that matches {pattern}")
    for path in paths:
        contents = bytearray(path.read_bytes())
        # etcd preallocates its files with zeros.
        used_size = len(contents) if path.suffix == ".segment" else len(contents.rstrip(b"\0"))
        offset = testbed.random.randrange(used_size)
        contents[offset] ^= 1 << testbed.random.randrange(8)
        path.write_bytes(contents[:offset] if testbed.random.random() < 0.2 else contents)
    yield


def inject_partition(testbed: Testbed, targets: list[Host], direction: str, kind: str = "cut") -> Injection:
    """Impairs the links between the targets and the other hosts. Clients still reach every node."""
    others = [host for host in testbed.hosts if host not in targets]
    outbound, inbound = list(itertools.product(targets, others)), list(itertools.product(others, targets))
    links = {
        "both": outbound + inbound,
        "outbound": outbound,
        "inbound": inbound,
        "between": itertools.permutations(targets, 2),
        "metadata": itertools.product(targets, testbed.members),
        "nodes": itertools.product(targets, (node for node in testbed.nodes if node not in targets)),
    }[direction]
    testbed.network.impair_links(
        ((source.address, destination.address) for source, destination in links), kind
    )
    yield
    testbed.network.heal_links()


def inject_unreachable_port(
    testbed: Testbed, targets: list[Host], kind: str, rejoins: bool = False
) -> Injection:
    """No peer can call the targets, but their own calls succeed. With `rejoins`, they first time out."""
    if rejoins:
        kill_together(targets)
        testbed.wait_for_progress(targets)
    for host in targets:
        testbed.network.close_port(host.address, PEER_PORT, kind)
        host.start()
    yield
    testbed.network.heal_links()


def inject_reboot(testbed: Testbed, targets: list[Host]) -> Injection:
    """A power loss that leaves the peers' connections half-open. Those must not fail any later phase."""

    def count_failed_phases() -> int:
        pattern = r"phase '\w+' failed: .*(reset by peer|cannot reach node-|gave no inventory)"
        return sum(node.count_log_matches(pattern) for node in testbed.nodes)

    # A call would reveal the failure, so the load is paused until the peers have stopped calling.
    testbed.load_process.send_signal(signal.SIGSTOP)
    testbed.wait_for_status(lambda status: status["phase"] == "idle", "the coordinator is idle")
    partition = inject_partition(testbed, targets, "both")
    next(partition)
    kill_together(targets)
    for host in targets:
        host.destroy_sockets()
        drop_unsynced_writes(host)
    time.sleep(3 * FAILURE_TIMEOUT_S)
    testbed.load_process.send_signal(signal.SIGCONT)
    yield
    next(partition, None)
    previous_count = count_failed_phases()
    for host in targets:
        host.start()
    testbed.wait_for_progress()
    if failure_count := count_failed_phases() - previous_count:
        raise RuntimeError(f"half-open connections to {targets} failed {failure_count} phases")


def inject_full_disk(_: Testbed, targets: list[Host]) -> Injection:
    for host in targets:
        host.set_disk_full(True)
    yield
    for host in targets:
        host.set_disk_full(False)


def inject_with_shim(_: Testbed, targets: list[Host], field: str, value: int) -> Injection:
    for host in targets:
        host.shim.control["affected_call_count"] = 0
        host.shim.control[field] = value
    yield
    for host in targets:
        host.shim.control[field] = 0
    if not any(host.shim.control["affected_call_count"] for host in targets):
        raise RuntimeError(f"setting {field} to {value} affected no call of {targets}")


def inject_wrong_clocks_at_start(
    testbed: Testbed, targets: list[Host], offset_s: int, outage_s: float = 0
) -> Injection:
    """Restarts all nodes. The targets' clocks are off by `offset_s`, and outnumber the others at first."""
    kill_together(testbed.nodes)
    time.sleep(outage_s)
    wrong_clocks = inject_with_shim(testbed, targets, "clock_offset_s", offset_s)
    next(wrong_clocks)
    for node in [*targets, next(node for node in testbed.nodes if node not in targets)]:
        node.start()
    time.sleep(8 * FAILURE_TIMEOUT_S)
    for node in testbed.nodes:
        node.start()
    yield
    next(wrong_clocks, None)


def inject_wrong_directory(_: Testbed, targets: list[Host]) -> Injection:
    """Runs the targets on empty directories, and then on their own again."""
    kill_together(targets)
    for host in targets:
        host.detach_data_directory()
        host.start()
    yield
    kill_together(targets)
    for host in targets:
        host.reattach_data_directory()


def inject_foreign_directory(testbed: Testbed, targets: list[Host]) -> Injection:
    """Restarts every host. The targets have the directories of another cluster with the same addresses."""
    testbed.load_process.send_signal(signal.SIGSTOP)  # The load must not write to the other cluster.
    kill_together(testbed.hosts)
    for host in testbed.hosts:
        host.detach_data_directory()
    for _ in range(4):  # Each start raises the Raft term, so that the other cluster's log looks newer.
        for host in testbed.hosts:
            host.start()
        testbed.wait_until_healthy()
        kill_together(testbed.hosts)
    for host in testbed.hosts:
        if host not in targets:
            host.reattach_data_directory()
        host.start()
    testbed.load_process.send_signal(signal.SIGCONT)
    yield
    kill_together(targets)
    for host in targets:
        host.reattach_data_directory()


def inject_low_bandwidth(_: Testbed, targets: list[Host]) -> Injection:
    for host in targets:
        host.set_send_rate("2mbit")
    yield
    for host in targets:
        host.set_send_rate(None)


def inject_packet_delay(_: Testbed, targets: list[Host], delay_s: float) -> Injection:
    with delay_packets([host.address for host in targets], delay_s):
        yield


def inject_restart_beside_loss(testbed: Testbed, targets: list[Host]) -> Injection:
    """Cuts off all targets but the last one, which restarts. The cluster must resume without the others."""
    *lost_hosts, restarted_host = targets
    partition = inject_partition(testbed, lost_hosts, "both")
    next(partition)
    restarted_host.kill()
    restarted_host.start()
    testbed.wait_for_progress(lost_hosts)
    yield
    next(partition, None)


def inject_slowness(_: Testbed, targets: list[Host]) -> Injection:
    """Lets the targets run a tenth of the time, with pauses below the failure timeout."""
    healed = threading.Event()

    def throttle_targets() -> None:
        while not healed.wait(0.02):
            send_signal(targets, signal.SIGSTOP)
            time.sleep(0.18)
            send_signal(targets, signal.SIGCONT)

    thread = threading.Thread(target=throttle_targets, daemon=True)
    thread.start()
    yield
    healed.set()
    thread.join()


def inject_quorum_rollback(
    testbed: Testbed, targets: list[Host], change_disk: Callable[[Host], None]
) -> Injection:
    """The sequence in which a plain etcd cluster of the three `targets` loses acknowledged writes."""
    intact, rolled_back, lagging = targets
    lagging.kill()
    testbed.wait_for_progress([lagging])
    kill_together([intact, rolled_back])
    change_disk(rolled_back)
    rolled_back.start()
    lagging.start()
    time.sleep(5 * FAILURE_TIMEOUT_S)  # Long enough for the two to elect a leader.
    yield


def inject_drain(testbed: Testbed, targets: list[Host]) -> Injection:
    """Clients keep using the targets after their drains. They return with empty disks."""

    def request_action(action: str, host: Host) -> None:
        command = ("KNN.ADMIN", action, host.name)
        wait_until(
            lambda: testbed.call_node(testbed.find_coordinator(), Client.execute, *command),
            f"{action} {host} is accepted",
            PROGRESS_TIMEOUT_S,
        )

    for host in targets:
        request_action("DRAIN", host)
        testbed.wait_for_status(
            lambda status, host=host: host.name in status["drained_nodes"], f"{host} is drained"
        )
    yield
    for host in targets:
        host.kill(signal.SIGTERM)
        host.erase_disk()
    testbed.wait_for_progress(targets)
    for host in targets:
        host.start()
        request_action("UNDRAIN", host)


def inject_domain_change(testbed: Testbed, targets: list[Host]) -> Injection:
    """Moves the targets into DOMAIN_COUNT failure domains by a rolling restart, for good."""
    for host in targets:
        host.kill(signal.SIGINT)
        domain = f"domain{testbed.nodes.index(host) % DOMAIN_COUNT}"
        host.flags[host.flags.index("--failure-domain") + 1] = domain
        host.start()
        testbed.wait_for_progress()
        testbed.wait_until_healthy()
    yield


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Testbed, list[Host]], Injection]
    # Whether writes and snapshots must continue during the fault, if its targets are a minority.
    requires_progress: bool = True
    # How long the fault lasts at least.
    duration_s: float = 2 * FAILURE_TIMEOUT_S
    needs_disk_copy: bool = False
    may_end_process: bool = False
    # If set, the status must report each target as quarantined, with a cause that contains this pattern.
    quarantine_cause: str = ""


FAULTS = {
    "kill": Fault(inject_kill),
    "quick_restart": Fault(inject_kill, requires_progress=False, duration_s=0),
    "terminate": Fault(inject_termination, may_end_process=True),
    "evacuate": Fault(inject_evacuation, may_end_process=True),
    "evacuate_beside_kill": Fault(partial(inject_evacuation, kills_second=True), may_end_process=True),
    "pause": Fault(inject_pause),
    "pause_with_request": Fault(inject_pause_with_request),
    "short_pause": Fault(inject_pause, requires_progress=False, duration_s=FAILURE_TIMEOUT_S),
    "slow_process": Fault(inject_slowness),
    "partition": Fault(partial(inject_partition, direction="both")),
    "outbound_partition": Fault(partial(inject_partition, direction="outbound")),
    "inbound_partition": Fault(partial(inject_partition, direction="inbound")),
    "metadata_partition": Fault(partial(inject_partition, direction="metadata")),
    "node_partition": Fault(partial(inject_partition, direction="nodes")),
    "link_cut": Fault(partial(inject_partition, direction="between"), requires_progress=False, duration_s=4),
    "packet_loss": Fault(partial(inject_partition, direction="both", kind="lossy"), False, duration_s=4),
    "empty_disk": Fault(partial(inject_kill, change_disk=Host.erase_disk)),
    "quick_empty_disk": Fault(partial(inject_kill, change_disk=Host.erase_disk), False, duration_s=0),
    "old_disk": Fault(partial(inject_kill, change_disk=Host.restore_disk), needs_disk_copy=True),
    "quick_old_disk": Fault(
        partial(inject_kill, change_disk=Host.restore_disk), False, 0, needs_disk_copy=True
    ),
    "power_loss": Fault(partial(inject_kill, change_disk=drop_unsynced_writes), False, duration_s=0),
    "reboot": Fault(inject_reboot, duration_s=5),
    "corrupt_segments": Fault(partial(inject_corruption, pattern="*.segment"), False, 0),
    "corrupt_database": Fault(partial(inject_corruption, pattern="db"), False, 0),
    "corrupt_wal": Fault(partial(inject_corruption, pattern="*.wal"), False, 0),
    "full_disk": Fault(inject_full_disk, may_end_process=True),
    "failed_sync": Fault(
        partial(inject_with_shim, field="sync_errno", value=errno.EIO), may_end_process=True
    ),
    "slow_disk": Fault(partial(inject_with_shim, field="sync_delay_ms", value=300)),
    "very_slow_disk": Fault(
        partial(inject_with_shim, field="sync_delay_ms", value=2000), quarantine_cause="disk is hung or slow"
    ),
    "hung_disk": Fault(
        partial(inject_with_shim, field="is_disk_hung", value=1), quarantine_cause="disk is hung or slow"
    ),
    "unreadable_disk": Fault(
        partial(inject_with_shim, field="read_errno", value=errno.EIO), quarantine_cause="disk fails reads"
    ),
    "blocked_port": Fault(partial(inject_unreachable_port, kind="blocked"), quarantine_cause="reach it"),
    "refused_port": Fault(partial(inject_unreachable_port, kind="refused"), quarantine_cause="reach it"),
    "unreachable_joiner": Fault(
        partial(inject_unreachable_port, kind="blocked", rejoins=True), quarantine_cause="reach it"
    ),
    "clock_ahead": Fault(partial(inject_with_shim, field="clock_offset_s", value=86_400)),
    "clock_behind": Fault(partial(inject_with_shim, field="clock_offset_s", value=-86_400)),
    "clock_ahead_at_start": Fault(partial(inject_wrong_clocks_at_start, offset_s=8 * 86_400)),
    "clock_behind_at_start": Fault(partial(inject_wrong_clocks_at_start, offset_s=-8 * 86_400, outage_s=5)),
    "wrong_directory": Fault(inject_wrong_directory, False, duration_s=8, may_end_process=True),
    "foreign_directory": Fault(inject_foreign_directory, False, duration_s=10, may_end_process=True),
    "low_bandwidth": Fault(inject_low_bandwidth, duration_s=10),
    "short_packet_delay": Fault(partial(inject_packet_delay, delay_s=0.02), duration_s=5),
    "packet_delay": Fault(partial(inject_packet_delay, delay_s=0.3), duration_s=10),
    "drain": Fault(inject_drain, duration_s=10),
    "set_domains": Fault(inject_domain_change, False, duration_s=0),
    "restart_beside_loss": Fault(inject_restart_beside_loss, False, duration_s=0),
    "quorum_empty_disk": Fault(partial(inject_quorum_rollback, change_disk=Host.erase_disk), False, 0),
    "quorum_old_disk": Fault(partial(inject_quorum_rollback, change_disk=Host.restore_disk), False, 0, True),
}
