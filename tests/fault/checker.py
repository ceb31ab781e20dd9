"""Checks a history recorded by tests.fault.load against every promise. Exits with 1 on a violation."""

import argparse
from collections import Counter
from pathlib import Path

from tests.fault.coverage import count_covered_snapshots
from tests.fault.facts import Facts
from tests.fault.history import read_history
from tests.fault.promises import CHECKS

MAX_PRINTED_VIOLATION_COUNT = 3


def find_violations(facts: Facts) -> dict[str, list[str]]:
    """Returns the messages of each check that found a violation, by the check's name."""
    return {check.__name__: messages for check in CHECKS if (messages := list(check(facts)))}


def format_summary(facts: Facts) -> str:
    list_count = sum(len(call.reply["entries"]) for call in facts.lookups)
    error_counts = Counter(f"{call.operation} {call.error_code}" for call in facts.calls if call.error)
    answer_counts = Counter(call.operation for call in facts.calls if not call.error)
    return (
        f"{len(facts.calls)} calls, {len(facts.applied)} acknowledged writes, {len(facts.records)} "
        f"snapshots, {list_count} lists\nanswers: {dict(sorted(answer_counts.items()))}\n"
        f"errors: {dict(sorted(error_counts.items()))}"
    )


def check_history_file(path: Path, clock_tolerance_ms: float = 0, requires_coverage: bool = False) -> bool:
    """Prints a report, and returns whether every promise held and any required coverage was reached."""
    facts = Facts(read_history(path), clock_tolerance_ms)
    coverage = count_covered_snapshots(facts)
    print(format_summary(facts), f"snapshots with each event: {coverage}", sep="\n")
    violations = find_violations(facts)
    for name, messages in violations.items():
        print(f"VIOLATED {name}: {len(messages)} times", *messages[:MAX_PRINTED_VIOLATION_COUNT], sep="\n  ")
    print(f"{len(CHECKS) - len(violations)} of {len(CHECKS)} checks passed")
    missing_events = [name for name, count in coverage.items() if requires_coverage and count == 0]
    if missing_events:
        print(f"FAILED: coverage is required, but no snapshot has {missing_events}")
    return not violations and not missing_events


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument(
        "--clock-tolerance-ms", type=float, default=0, help="between the load's clock and the nodes' clocks"
    )
    arguments = parser.parse_args()
    raise SystemExit(0 if check_history_file(arguments.history, arguments.clock_tolerance_ms) else 1)


if __name__ == "__main__":
    main()
