"""The checks of the feed commands. check_exactness covers the clauses that change lists, such as FILTERS."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from tests.fault.facts import Facts, Timeline
from tests.fault.history import Call
from tests.fault.recording_client import encode_entry
from tests.support.search import Search

CHANGES_RETENTION_MS = 10 * 60_000


def _group_by_snapshot(calls: list[Call]) -> dict[int, list[Call]]:
    groups = defaultdict(list)
    for call in calls:
        groups[call.snapshot].append(call)
    return groups


def _parse_stored_offset(conflict: Call) -> int:
    return int(conflict.error.split()[1])


def check_searches(facts: Facts) -> Iterator[str]:
    """Each search equals brute force over the snapshot that it states."""
    calls_by_snapshot = _group_by_snapshot(facts.list_answered_calls("search"))
    oracle = facts.create_oracle()
    for _ in itertools.chain([None], facts.replay_snapshots(oracle)):  # The oracle starts at snapshot 0.
        if calls := calls_by_snapshot[oracle.snapshot]:
            entries = oracle.search_items(oracle.snapshot, (Search(**call.request) for call in calls))
            for call, expected in zip(calls, map(encode_entry, entries), strict=True):
                if (actual := call.reply["entries"][0]) != expected:
                    yield f"the entry is {actual}, but brute force gives {expected}: {call}"


def check_changes(facts: Facts) -> Iterator[str]:
    """For 10 minutes, the shards together list each user whose entry changed once, and no other user."""
    calls_by_snapshot = _group_by_snapshot(facts.list_answered_calls("changes"))
    oracle = facts.create_oracle()
    for _ in facts.replay_snapshots(oracle):
        if calls := calls_by_snapshot[oracle.snapshot]:
            expected_ids = set(oracle.compute_changed_users([oracle.snapshot])[oracle.snapshot])
            yield from _compare_changes(calls, expected_ids, facts.history.settings.shard_count)
    for call in facts.calls:
        if call.operation == "changes" and call.error_code == "GONE":
            cutoff_time_ms = facts.records.get(call.request["snapshot"], {}).get("cutoff_time_ms", math.inf)
            if call.end_ms + facts.clock_tolerance_ms < cutoff_time_ms + CHANGES_RETENTION_MS:
                yield f"the changes were not retained for {CHANGES_RETENTION_MS} ms: {call}"


def _compare_changes(calls: list[Call], expected_ids: set[int], shard_count: int) -> Iterator[str]:
    """`calls` are those of one snapshot. A missing user shows only if they cover every shard."""
    ids_by_shard: dict[int, list[int]] = {}
    for call in calls:
        user_ids = sorted(call.reply["user_ids"])
        if ids_by_shard.setdefault(call.request["shard"], user_ids) != user_ids:
            yield f"another reply lists other users than {call}"
        if unchanged_ids := set(user_ids) - expected_ids:
            yield f"the entries of the users {unchanged_ids} did not change: {call}"
    listed_ids = list(itertools.chain.from_iterable(ids_by_shard.values()))
    if len(set(listed_ids)) < len(listed_ids):
        yield f"the changes of snapshot {calls[0].snapshot} list a user twice"
    if len(ids_by_shard) == shard_count and (missing_ids := expected_ids - set(listed_ids)):
        yield f"the changes of snapshot {calls[0].snapshot} omit the users {missing_ids}"


def check_source_writes(facts: Facts) -> Iterator[str]:
    """A write with SOURCE applies only at its expected offset, and a retry of it gets no CONFLICT."""
    offsets: dict[str, int] = defaultdict(int)
    for token, outcome in sorted(facts.applied.items(), key=lambda entry: entry[1].position):
        if source := facts.history.writes[token].source:
            name, expected_offset, next_offset = source
            if offsets[name] != expected_offset:
                yield f"{outcome.acknowledgments[0]} has SOURCE {source}, but the offset was {offsets[name]}"
            offsets[name] = next_offset
    for call in facts.conflicts:
        source = facts.history.writes[call.request["token"]].source
        if not source or source[1] == _parse_stored_offset(call) or call.request["token"] in facts.applied:
            yield f"a write with SOURCE {source} was applied or applicable, but has a conflict: {call}"


def check_offsets(facts: Facts) -> Iterator[str]:
    """The offsets that KNN.OFFSET and CONFLICT state are linearizable with the writes."""

    def get_source_name(call: Call) -> str | None:
        source = [call.request["source"]] if call.operation == "offset" else get_write_source(call)
        return source and source[0]

    def get_write_source(call: Call) -> tuple[str, int, int] | None:
        return facts.history.writes[call.request["token"]].source

    def get_offset(call: Call) -> int:
        if call.operation == "offset":
            return call.reply
        return _parse_stored_offset(call) if call.error else get_write_source(call)[2]

    all_reads = facts.list_answered_calls("offset") + facts.conflicts
    for name in set(filter(None, map(get_source_name, all_reads))):
        reads = [call for call in all_reads if get_source_name(call) == name]
        writes = [
            outcome for outcome in facts.applied.values() if get_source_name(outcome.first_attempt) == name
        ]
        send_times = {0: -math.inf} | {
            get_offset(write.acknowledgments[0]): write.first_attempt.start_ms for write in writes
        }
        timeline = Timeline(reads + [call for write in writes for call in write.acknowledgments], get_offset)
        for call in reads:
            if send_times.get(get_offset(call), math.inf) > call.end_ms:
                yield f"no applied write had stored the offset of {call}"
            if (earlier := timeline.find_maximum_before(call.start_ms)) and get_offset(earlier) > get_offset(
                call
            ):
                yield f"{call} follows {earlier}, which shows the offset {get_offset(earlier)}"


def check_snapshot_interval(facts: Facts) -> Iterator[str]:
    """An acknowledged interval is in force from the next cutoff on, until another request replaces it."""
    requests = [call for call in facts.calls if call.operation == "set_interval" and not call.is_refused]
    timeline = Timeline(facts.list_answered_calls("set_interval"), lambda call: call.start_ms)
    for call in facts.list_answered_calls("get_interval"):
        interval_ms, cutoff_time_ms = call.reply
        if acknowledged := timeline.find_maximum_before(cutoff_time_ms - facts.clock_tolerance_ms):
            # A request with an unknown outcome may apply at any later time.
            possible_intervals = {
                request.request["interval_ms"]
                for request in requests
                if request.start_ms < call.end_ms
                and (request.error or request.end_ms >= acknowledged.start_ms)
            }
            if interval_ms not in possible_intervals:
                yield f"{call} follows {acknowledged}"


FEED_CHECKS = (check_searches, check_changes, check_source_writes, check_offsets, check_snapshot_interval)
