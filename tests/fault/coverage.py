"""Counts the snapshots of a history in which each storm and each optional path of the engine occurred."""

import bisect
import itertools
from collections import Counter

from tests.fault.facts import Facts
from tests.support.write import Write

STORM_ITEM_COUNT = 300  # A storm's write has about 700 items, and any other write has up to 11.


def _count_removals(write: Write) -> int:
    """Returns an upper bound on the items that `write` expires or replaces. Storms insert only new IDs."""
    sections = (write.expired_item_ids, write.updated_item_ids, write.relabeled_item_ids, write.item_ids)
    *changed_counts, written_count = (0 if ids is None else len(ids) for ids in sections)
    return sum(changed_counts) + (written_count if written_count < STORM_ITEM_COUNT else 0)


def count_covered_snapshots(facts: Facts) -> dict[str, int]:
    records = [record for _, record in sorted(facts.records.items())]
    cutoffs = [record["cutoff_position"] for record in records]
    removal_counts: Counter[int] = Counter()  # By the index in `records`.
    takedown_indices = set()
    for token, outcome in facts.applied.items():
        index = bisect.bisect_left(cutoffs, outcome.position)
        removal_count = _count_removals(facts.history.writes[token])
        removal_counts[index] += removal_count
        if removal_count >= STORM_ITEM_COUNT:
            takedown_indices.add(index)

    counts: Counter[str] = Counter()
    for index, (previous, record) in enumerate(itertools.pairwise(records), 1):
        hot_item_change = record["hot_item_count"] - previous["hot_item_count"]
        events = {
            "hot_burst": hot_item_change >= STORM_ITEM_COUNT,
            "hot_takedown": hot_item_change <= -STORM_ITEM_COUNT and index in takedown_indices,
            "window_edge": record["removed_item_count"] - removal_counts[index] >= STORM_ITEM_COUNT,
            "balls_in_several_regions": record["ball_copy_count"] > record["user_count"]
            and record["region_count"] > 1,
            "repair": record["repair_count"] > 0,
            "refill": record["refill_count"] > 0,
            "unpublished_round": record["round_count"] > 1,
        }
        counts.update({name: int(has_occurred) for name, has_occurred in events.items()})
    return dict(counts)
