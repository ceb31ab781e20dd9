"""The fault matrix. A scenario is a sequence of steps (see step.py) on one cluster under load."""

from tests.fault.step import PHASES

_MIXED_SCENARIOS = {
    "ci_kill": [
        "kill:node@match",
        "kill:coordinator@publish",
        "quick_restart:node@rebuild",
        "terminate:coordinator",
    ],
    "ci_evacuate": ["evacuate:coordinator+node", "evacuate_beside_kill:node+coordinator"],
    "ci_pause": [
        "pause:coordinator@prepare",
        "pause:node+leader@search",
        "short_pause:node",
        "slow_process:node",
    ],
    "ci_partition": [
        "partition:coordinator+leader",
        "outbound_partition:node@replan",
        "inbound_partition:coordinator",
        "link_cut:node+node",
    ],
    "ci_lost_disk": ["empty_disk:node+follower", "old_disk:coordinator+leader", "quick_empty_disk:node+node"],
    "ci_bad_disk": [
        "full_disk:node",
        "failed_sync:coordinator",
        "corrupt_segments:node+node",
        "slow_disk:node",
    ],
    "ci_power_loss": ["power_loss:nodes+members", "clock_ahead:coordinator", "clock_behind:coordinator"],
    "ci_etcd_rollback": [
        "quorum_empty_disk:leader+follower+follower",
        "quorum_old_disk:follower+leader+follower",
    ],
}

_SINGLE_TARGETS = ("coordinator", "node", "leader", "follower")
_PAIRS = ("coordinator+node", "node+node", "coordinator+leader", "node+follower")
_MAJORITIES = ("coordinator+node+node", "leader+follower", "nodes", "members", "nodes+members")
_PARTITIONS = ("partition", "outbound_partition", "inbound_partition")
_LOST_DISKS = ("empty_disk", "old_disk", "quick_empty_disk", "quick_old_disk")
_STALLS = (
    "hung_disk",
    "very_slow_disk",
    "unreadable_disk",
    "blocked_port",
    "refused_port",
    "unreachable_joiner",
)
_PHASED_FAULTS = ("kill", "pause", *_PARTITIONS, "empty_disk", "old_disk", "power_loss")


def _combine(faults: tuple[str, ...], targets: tuple[str, ...]) -> dict[str, list[str]]:
    return {fault: [f"{fault}:{target}" for target in targets] for fault in faults}


def _build_matrix() -> dict[str, list[str]]:
    matrix = {
        f"{fault}_{target}_by_phase": [f"{fault}:{target}@{phase}" for phase in PHASES]
        for fault in _PHASED_FAULTS
        for target in ("coordinator", "node", "leader")
    }
    stops = ("kill", "quick_restart", "terminate", "pause", "short_pause", "power_loss")
    matrix |= _combine(stops, _SINGLE_TARGETS + _PAIRS + _MAJORITIES)
    matrix |= _combine(("evacuate",), ("coordinator", "node", *_PAIRS[:2], "coordinator+node+node", "nodes"))
    matrix |= _combine(
        ("evacuate_beside_kill",), ("node+node", "node+coordinator", "coordinator+node", "node+leader")
    )
    matrix["evacuate_by_phase"] = [f"evacuate:node@{phase}" for phase in PHASES]
    matrix |= _combine((*_PARTITIONS, "packet_loss"), _SINGLE_TARGETS + _PAIRS + _MAJORITIES[:-1])
    matrix |= _combine((*_LOST_DISKS, "slow_process"), _SINGLE_TARGETS + _PAIRS)
    matrix |= _combine(("full_disk",), _SINGLE_TARGETS + _PAIRS + _MAJORITIES)
    matrix |= _combine(("failed_sync", "slow_disk"), ("coordinator", "node", "coordinator+node", "nodes"))
    matrix |= _combine(("corrupt_segments",), ("coordinator", "node", "coordinator+node", "node+node"))
    matrix |= _combine(("clock_ahead", "clock_behind"), ("coordinator", "node"))
    matrix |= _combine(("metadata_partition", "node_partition"), ("coordinator", "node", "coordinator+node"))
    matrix |= _combine(("link_cut",), (*_PAIRS, "leader+follower", "nodes", "members", "nodes+members"))
    orders = ("leader+follower+follower", "follower+leader+follower", "follower+follower+leader")
    return matrix | _combine(("quorum_empty_disk", "quorum_old_disk"), orders)


# Without a reserve every removal causes refills, and with this interval some rounds do not publish.
_REFILL_OPTIONS = ("--setting=reserve=0", "--setting=snapshot-interval=2s")
# 150 MB of vectors, with as few users and snapshots as brute force allows.
_BULK_OPTIONS = (
    *("--node-count=4", "--setting=dimension=256", "--setting=metric=l2"),
    *("--bulk-item-count=150000", "--load-flag=storm-period-s=8"),
)
_OPTION_SCENARIOS = {
    "ci_secure_refills": [
        *("--secure", *_REFILL_OPTIONS),
        *("kill:node@widen", "partition:coordinator+leader", "power_loss:nodes+members"),
    ],
    "secure": [
        "--secure",
        *(f"{fault}:{pair}" for fault in _PHASED_FAULTS for pair in ("coordinator+leader", "node+follower")),
        "packet_loss:node",
    ],
    **{
        f"refills_{fault}_{target}_by_phase": [
            *_REFILL_OPTIONS,
            *(f"{fault}:{target}@{phase}" for phase in PHASES),
        ]
        for fault, target in (("kill", "node"), ("power_loss", "coordinator"), ("pause", "node"))
    },
    **_combine(("corrupt_database", "corrupt_wal"), ("leader", "follower") * 4),
    "storms": [
        *("--require-coverage", "--secure", *_REFILL_OPTIONS, "--setting=metric=l2"),
        *(f"{fault}:{target}" for fault in _PHASED_FAULTS for target in ("coordinator", "node")),
    ],
    "ci_reboot": ["reboot:node", "reboot:node+node", "reboot:coordinator+leader"],
    **_combine(("clock_ahead_at_start",), ("node+node", "coordinator+node")),
    **_combine(("wrong_directory",), ("nodes", "node", "coordinator+node+node", "follower")),
    **_combine(("foreign_directory",), ("leader", "follower", "node", "coordinator+follower")),
    **_combine(("low_bandwidth",), _SINGLE_TARGETS),
    "ci_metadata_majority": [
        f"restart_beside_loss:{targets}"
        for targets in ("coordinator+leader+follower", "follower+leader", "node+follower+follower")
    ],
    "ci_wrong_start": [
        "clock_ahead_at_start:node+node",
        "wrong_directory:nodes",
        "foreign_directory:node+leader",
    ],
    "clock_behind_at_start": [
        "--setting=window=15s",
        *(f"clock_behind_at_start:{targets}" for targets in ("node+node", "coordinator+node")),
    ],
    "ci_stalls": [
        "hung_disk:coordinator",
        "unreadable_disk:node",
        "refused_port:node",
        "unreachable_joiner:node",
    ],
    **_combine(_STALLS, ("coordinator", "node", "node+node")),
    **{
        f"{fault}_node_by_phase": [
            f"{fault}:node@{phase}" for phase in ("scatter", "finish", "replan", "rebuild")
        ]
        for fault in ("hung_disk", "unreadable_disk", "blocked_port")
    },
    "drain": [
        "--node-count=9",
        "drain:node+node+node+node",
        "drain:coordinator+node+node+node",
        "drain:domain0+domain1",
    ],
    "failure_domains": [
        *("--node-count=9", "set_domains:nodes"),
        *(f"{fault}:domain{index}" for fault in ("empty_disk", "partition") for index in range(3)),
    ],
    "pause_with_request": [
        "--setting=snapshot-interval=0",
        "pause_with_request:node",
        "pause_with_request:coordinator+node",
    ],
    **_combine(("short_packet_delay",), (*_SINGLE_TARGETS, "nodes+members")),
    **_combine(("packet_delay",), _SINGLE_TARGETS),
    # With these limits, the pages of a move have 9.4 MB without lists, and 8.4 MB with them.
    "resumed_move": [
        *(*_BULK_OPTIONS, "--setting=memory-limit=600MB", "--thread-count=1", "--user-count=32"),
        *("--setting=snapshot-interval=0", "--load-flag=toggle-users", *["terminate:node"] * 8),
    ],
    "spilled_rows": [
        *(
            *_BULK_OPTIONS,
            "--setting=memory-limit=150MB",
            "--setting=snapshot-interval=3s",
            "--require-spills",
            "--user-count=8",
        ),
        *(f"{fault}:node" for fault in ("kill", "pause", "unreadable_disk", "full_disk", "partition")),
        *("kill:coordinator", "power_loss:nodes"),
    ],
}

# A scenario's index is its seed, so new scenarios go last.
SCENARIOS = _MIXED_SCENARIOS | _build_matrix() | _OPTION_SCENARIOS
CI_SCENARIOS = [name for name in SCENARIOS if name.startswith("ci_")]
