"""The faults. Each is a generator that injects its fault into `victims`, yields, and heals it.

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
from tests.fault.testbed import FAILURE_TIMEOUT_S, Testbed

Injection = Iterator[None]


def send_signal(hosts: Iterable[Host], signal_number: int) -> None:
    for host in hosts:
        host.send_signal(signal_number)


def kill_together(hosts: list[Host]) -> None:
    send_signal(hosts, signal.SIGKILL)
    for host in hosts:
        host.kill()


def inject_kill(
    _: Testbed, victims: list[Host], change_disk: Callable[[Host], None] | None = None
) -> Injection:
    kill_together(victims)
    yield
    for victim in victims if change_disk else ():
        change_disk(victim)


def inject_termination(_: Testbed, victims: list[Host]) -> Injection:
    send_signal(victims, signal.SIGTERM)
    yield
    for victim in victims:
        victim.kill(signal.SIGCONT)


def inject_pause(_: Testbed, victims: list[Host]) -> Injection:
    send_signal(victims, signal.SIGSTOP)
    yield
    send_signal(victims, signal.SIGCONT)


def drop_unsynced_writes(host: Host) -> None:
    if host.role == "node":
        host.shim.drop_unsynced_writes()


def inject_corruption(testbed: Testbed, victims: list[Host], pattern: str) -> Injection:
    """Damages each file of the victims that matches `pattern`, and restarts all hosts of their roles."""
    kill_together([host for host in testbed.hosts if host.role in {victim.role for victim in victims}])
    paths = [path for victim in victims for path in victim.data_directory.rglob(pattern)]
    if not paths:
        raise RuntimeError(f"{victims} hold no file that matches {pattern}")
    for path in paths:
        contents = bytearray(path.read_bytes())
        # etcd preallocates its files with zeros.
        used_size = len(contents) if path.suffix == ".segment" else len(contents.rstrip(b"\0"))
        offset = testbed.random.randrange(used_size)
        contents[offset] ^= 1 << testbed.random.randrange(8)
        path.write_bytes(contents[:offset] if testbed.random.random() < 0.2 else contents)
    yield


def inject_partition(testbed: Testbed, victims: list[Host], direction: str, kind: str = "cut") -> Injection:
    """Impairs the links between the victims and the other hosts. Clients still reach every node."""
    others = [host for host in testbed.hosts if host not in victims]
    outbound, inbound = list(itertools.product(victims, others)), list(itertools.product(others, victims))
    links = {
        "both": outbound + inbound,
        "outbound": outbound,
        "inbound": inbound,
        "between": itertools.permutations(victims, 2),
        "metadata": itertools.product(victims, testbed.members),
        "nodes": itertools.product(victims, (node for node in testbed.nodes if node not in victims)),
    }[direction]
    testbed.network.impair_links(((source.address, target.address) for source, target in links), kind)
    yield
    testbed.network.heal_links()


def inject_full_disk(_: Testbed, victims: list[Host]) -> Injection:
    for victim in victims:
        victim.set_disk_full(True)
    yield
    for victim in victims:
        victim.set_disk_full(False)


def inject_with_shim(_: Testbed, victims: list[Host], field: str, value: int) -> Injection:
    for victim in victims:
        victim.shim.control["affected_call_count"] = 0
        victim.shim.control[field] = value
    yield
    for victim in victims:
        victim.shim.control[field] = 0
    if not any(victim.shim.control["affected_call_count"] for victim in victims):
        raise RuntimeError(f"setting {field} to {value} affected no call of {victims}")


def inject_slowness(_: Testbed, victims: list[Host]) -> Injection:
    """Lets the victims run a tenth of the time, with pauses below the failure timeout."""
    healed = threading.Event()

    def throttle_victims() -> None:
        while not healed.wait(0.02):
            send_signal(victims, signal.SIGSTOP)
            time.sleep(0.18)
            send_signal(victims, signal.SIGCONT)

    thread = threading.Thread(target=throttle_victims, daemon=True)
    thread.start()
    yield
    healed.set()
    thread.join()


def inject_quorum_rollback(
    testbed: Testbed, victims: list[Host], change_disk: Callable[[Host], None]
) -> Injection:
    """The sequence in which a plain etcd cluster of the three `victims` loses acknowledged writes."""
    only_witness, amnesiac, lagging = victims
    lagging.kill()
    testbed.wait_for_progress([lagging])
    kill_together([only_witness, amnesiac])
    change_disk(amnesiac)
    amnesiac.start()
    lagging.start()
    time.sleep(5 * FAILURE_TIMEOUT_S)  # Long enough for the two to elect a leader.
    yield


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Testbed, list[Host]], Injection]
    # Whether writes and snapshots must continue during the fault, if its victims are a minority.
    requires_progress: bool = True
    # How long the fault lasts at least.
    duration_s: float = 2 * FAILURE_TIMEOUT_S
    needs_disk_copy: bool = False
    may_end_process: bool = False


FAULTS = {
    "kill": Fault(inject_kill),
    "quick_restart": Fault(inject_kill, requires_progress=False, duration_s=0),
    "terminate": Fault(inject_termination, may_end_process=True),
    "pause": Fault(inject_pause),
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
    "corrupt_segments": Fault(partial(inject_corruption, pattern="*.segment"), False, 0),
    "corrupt_database": Fault(partial(inject_corruption, pattern="db"), False, 0),
    "corrupt_wal": Fault(partial(inject_corruption, pattern="*.wal"), False, 0),
    "full_disk": Fault(inject_full_disk, may_end_process=True),
    "failed_sync": Fault(
        partial(inject_with_shim, field="sync_errno", value=errno.EIO), may_end_process=True
    ),
    "slow_disk": Fault(partial(inject_with_shim, field="sync_delay_ms", value=300)),
    "clock_ahead": Fault(partial(inject_with_shim, field="clock_offset_s", value=86_400)),
    "clock_behind": Fault(partial(inject_with_shim, field="clock_offset_s", value=-86_400)),
    "quorum_empty_disk": Fault(partial(inject_quorum_rollback, change_disk=Host.erase_disk), False, 0),
    "quorum_old_disk": Fault(partial(inject_quorum_rollback, change_disk=Host.restore_disk), False, 0, True),
}
