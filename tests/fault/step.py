"""One step of a scenario: choose the targets, wait for a phase, inject a fault, heal it, demand progress."""

import contextlib
import re
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

from tests.fault.faults import FAULTS, send_signal
from tests.fault.host import Host
from tests.fault.testbed import DOMAIN_COUNT, MEMBER_HOST_COUNT, PROGRESS_TIMEOUT_S, Testbed
from tests.support.client import Client

ROUND_PHASES = (
    "scatter",
    "resolve",
    "route",
    "match",
    "merge",
    "search",
    "widen",
    "finish",
    "prepare",
    "publish",
)
PHASES = (*ROUND_PHASES, "replan", "recover", "rebuild")
TRIGGER_PERIOD_S = 3


@dataclass(frozen=True)
class Step:
    """Written FAULT:TARGET[+TARGET...][@PHASE], such as pause:coordinator+leader@publish.

    The targets are coordinator, node (another one), leader and follower (of etcd), nodes and members (all),
    and domain0 to domain2 (every third node).
    """

    fault: str
    targets: tuple[str, ...]
    phase: str = ""

    @classmethod
    def parse_text(cls, text: str) -> "Step":
        action, _, phase = text.partition("@")
        fault, _, targets = action.partition(":")
        if fault not in FAULTS or phase not in ("", *PHASES):
            raise ValueError(f"step is '{text}', but the faults are {list(FAULTS)} and the phases {PHASES}")
        return cls(fault, tuple(targets.split("+")), phase)

    def __str__(self) -> str:
        return f"{self.fault}:{'+'.join(self.targets)}" + (f"@{self.phase}" if self.phase else "")


def choose_hosts(testbed: Testbed, targets: tuple[str, ...], coordinator: Host) -> list[Host]:
    leader = testbed.find_metadata_leader()
    nodes = [node for node in testbed.random.sample(testbed.nodes, len(testbed.nodes)) if node != coordinator]
    followers = [
        member for member in testbed.random.sample(testbed.members, MEMBER_HOST_COUNT) if member != leader
    ]
    choices = {
        "coordinator": lambda: [coordinator],
        "node": lambda: [nodes.pop()],
        "leader": lambda: [leader],
        "follower": lambda: [followers.pop()],
        "nodes": lambda: testbed.nodes,
        "members": lambda: testbed.members,
        **{f"domain{index}": partial(testbed.list_domain_nodes, index) for index in range(DOMAIN_COUNT)},
    }
    return [host for target in targets for host in choices[target]()]


@contextlib.contextmanager
def hold_phase(testbed: Testbed, phase: str, coordinator: Host, hosts: list[Host]) -> Iterator[None]:
    """Enters while the coordinator is in `phase`, and is waiting for a host that this function has paused."""
    other_nodes = [node for node in testbed.nodes if node != coordinator and node not in hosts]
    restarted = other_nodes.pop()
    members = [member for member in testbed.members if member not in hosts]
    blockers = members if phase in ("publish", "recover") else other_nodes[:1]

    def get_phase() -> str | None:
        status = testbed.call_node(coordinator, Client.get_status, "NOPROBE")
        return status and status["phase"]

    def restart_node() -> None:
        # A node that crashes in quarantine causes no recovery. SIGINT ends the quarantine.
        restarted.kill(signal.SIGINT if testbed.count_crashes(restarted) else signal.SIGKILL)
        restarted.start()

    interrupts_recovery = phase == "rebuild"
    deadline, trigger_time = time.monotonic() + PROGRESS_TIMEOUT_S, 0.0
    while (now := time.monotonic()) < deadline:
        if now > trigger_time:
            trigger_time = now + TRIGGER_PERIOD_S
            if phase == "replan":
                testbed.call_node(coordinator, Client.execute, "KNN.ADMIN", "REPLAN")
            elif phase in ("recover", "rebuild"):
                restart_node()
        current_phase = get_phase()
        if current_phase == "recover":  # Periodic restarts would keep it from reaching the rebuild.
            trigger_time = now + TRIGGER_PERIOD_S
            if interrupts_recovery:
                interrupts_recovery = False
                restart_node()
        if current_phase == phase:
            send_signal(blockers, signal.SIGSTOP)
            if get_phase() == phase:
                yield
                send_signal(blockers, signal.SIGCONT)
                return
            send_signal(blockers, signal.SIGCONT)
    raise TimeoutError(f"the phase '{phase}' was not seen within {PROGRESS_TIMEOUT_S} s")


def has_problem(pattern: str, status: dict[str, Any]) -> bool:
    return any(re.match(pattern, problem) for problem in status["problems"])


def run_step(testbed: Testbed, step: Step) -> str:
    """Returns a line for the log. Raises an exception if the cluster does not heal or a process crashes."""
    fault = FAULTS[step.fault]
    coordinator = testbed.find_coordinator()
    hosts = choose_hosts(testbed, step.targets, coordinator)
    if fault.needs_disk_copy:
        for host in hosts:
            host.copy_disk()
        testbed.wait_for_progress()

    injection = fault.inject(testbed, hosts)
    with hold_phase(testbed, step.phase, coordinator, hosts) if step.phase else contextlib.nullcontext():
        next(injection)
    start_time = time.monotonic()
    is_minority = sum(host.role == "node" for host in hosts) <= len(testbed.nodes) // 2
    is_minority &= sum(host.role == "metadata" for host in hosts) <= MEMBER_HOST_COUNT // 2
    if fault.requires_progress and is_minority:
        testbed.wait_for_progress(hosts)
    for host in hosts if fault.quarantine_cause else ():
        pattern = f"{host} is quarantined, because .*{fault.quarantine_cause}"
        testbed.wait_for_status(partial(has_problem, pattern), f"the status reports '{pattern}'")
    time.sleep(max(0, start_time + fault.duration_s - time.monotonic()))
    testbed.check_processes(hosts if fault.may_end_process else ())

    next(injection, None)
    heal_time = time.monotonic()
    for host in testbed.hosts:
        host.start()
    testbed.wait_for_progress()
    testbed.wait_for_probations()
    testbed.wait_until_healthy()
    fault_s, recovery_s = heal_time - start_time, time.monotonic() - heal_time
    return f"{hosts} failed for {fault_s:.1f} s, and the cluster was healthy {recovery_s:.1f} s later"
