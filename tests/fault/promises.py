"""One check per promise of the public interface. Each yields a message per violation in a history."""

import binascii
import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from tests.fault.facts import Facts, Timeline
from tests.fault.feed_promises import FEED_CHECKS
from tests.fault.history import NO_REPLY, NOT_SENT, Call
from tests.fault.recording_client import encode_entry
from tests.support.oracle import LANE_COUNT, Oracle

# A correct cutoff time may be sampled a little before the request arrives. A wrong clock is further off.
MAX_CUTOFF_AGE_MS = 60_000
# A window may start 500 ms, plus the delay of a heartbeat, before its write was sent.
WINDOW_TOLERANCE_MS = 1000
SNAPSHOTS_PER_ORACLE_BATCH = 32
HASH_SLOT_COUNT = 16384
SELECTORS = {"snapshot", "min_snapshot", "position"}

ALLOWED_ERRORS = {
    "write": {"BUSY", "UNKNOWN", "TRYAGAIN", "CONFLICT"},
    "conflict_write": {"BUSY", "UNKNOWN", "TRYAGAIN", "INVALID"},
    "lookup": {"TRYAGAIN", "GONE", "MOVED"},  # check_key_commands restricts MOVED.
    "snapshot": {"BUSY", "TRYAGAIN"},
    "info": {"TRYAGAIN"},
    "status": {"TRYAGAIN"},
    "search": {"BUSY", "TRYAGAIN"},
    "changes": {"TRYAGAIN", "GONE"},
    "offset": {"TRYAGAIN"},
    "set_interval": {"BUSY", "UNKNOWN", "TRYAGAIN"},
    "get_interval": {"TRYAGAIN"},
}


def check_error_codes(facts: Facts) -> Iterator[str]:
    """A valid request gets an answer or one of the documented transient errors."""
    for call in facts.calls:
        if call.error and call.error_code not in ALLOWED_ERRORS[call.operation] | {NOT_SENT, NO_REPLY}:
            yield f"unexpected error: {call}"


def check_tokens(facts: Facts) -> Iterator[str]:
    """A retry returns the original position, and a token with other contents is refused."""
    for outcome in facts.applied.values():
        for call in outcome.acknowledgments:
            if call.reply != outcome.position:
                yield f"{call}, but {outcome.acknowledgments[0]}"
    for call in facts.calls:
        if call.operation == "conflict_write" and call.error is None:
            yield f"accepted other contents: {call}"


def check_positions(facts: Facts) -> Iterator[str]:
    """Positions are unique and positive, and follow the order of acknowledgment and sending."""
    tokens_by_position: dict[int, str] = {}
    for token, outcome in facts.applied.items():
        call = outcome.acknowledgments[0]
        if (other_token := tokens_by_position.setdefault(outcome.position, token)) != token:
            yield f"{call}, which is also the position of token {other_token}"
        earlier_position = facts.get_position_before(outcome.first_attempt.start_ms)
        if not earlier_position < outcome.position < 2**53:
            yield f"{call}, but position {earlier_position} was acknowledged before it was first sent"


def check_records(facts: Facts) -> Iterator[str]:
    """A snapshot has one record, cutoffs never decrease, and KNN.INFO returns the requested record."""
    for call in facts.record_calls:
        if call.reply != (record := facts.records[call.snapshot]):
            yield f"{call} has the record {call.reply}, but another reply has {record}"
        if call.request.get("snapshot", call.snapshot) != call.snapshot:
            yield f"wrong snapshot: {call}"
        if position := call.request.get("position"):
            previous_cutoff = facts.records.get(call.snapshot - 1, {}).get("cutoff_position", 0)
            if not previous_cutoff < position <= call.reply["cutoff_position"]:
                yield f"not the first snapshot that contains the position: {call}"
    for previous, current in itertools.pairwise(record for _, record in sorted(facts.records.items())):
        if any(current[name] < previous[name] for name in ("cutoff_position", "cutoff_time_ms")):
            yield f"a cutoff decreases from {previous} to {current}"


def check_acknowledged_writes_precede_cutoffs(facts: Facts) -> Iterator[str]:
    """A write is in every snapshot whose cutoff follows its acknowledgment."""
    for record in facts.records.values():
        position = facts.get_position_before(record["cutoff_time_ms"] - facts.clock_tolerance_ms)
        if position > record["cutoff_position"]:
            yield f"position {position} was acknowledged before the cutoff time of {record}"
    for call in facts.record_calls:
        if call.operation == "snapshot":
            position = facts.get_position_before(call.start_ms)
            if position > call.reply["cutoff_position"]:
                yield f"position {position} was acknowledged before, but is not contained in, {call}"
            earlier = facts.snapshot_timeline.find_maximum_before(call.start_ms)
            if earlier and earlier.snapshot >= call.snapshot:
                yield f"{call} took no new cutoff after {earlier}"


def check_cutoffs_are_final(facts: Facts) -> Iterator[str]:
    """A write that is sent after a snapshot was reported lies beyond that snapshot's cutoff."""
    for outcome in facts.applied.values():
        report = facts.snapshot_timeline.find_maximum_before(outcome.first_attempt.start_ms)
        if report and outcome.position <= facts.records.get(report.snapshot, {}).get("cutoff_position", 0):
            yield f"{outcome.acknowledgments[0]} is within the cutoff of the earlier {report}"


def check_cutoff_times(facts: Facts) -> Iterator[str]:
    """A minority of wrong clocks does not set a cutoff time."""
    for call in facts.record_calls:
        time_ms = call.reply["cutoff_time_ms"]
        is_too_old = call.operation == "snapshot" and time_ms < call.start_ms - MAX_CUTOFF_AGE_MS
        if is_too_old or time_ms > call.end_ms + facts.clock_tolerance_ms:
            yield f"cutoff_time_ms is {time_ms} in {call}"


def check_windows(facts: Facts) -> Iterator[str]:
    """An item without EXPIREAT stays for the whole window after its write was sent.

    check_exactness proves that it stays for the window after the window_start_ms of its first snapshot.
    """
    records = [record for _, record in sorted(facts.records.items())]
    for record in records:
        if record["window_start_ms"] < record["cutoff_time_ms"]:
            yield f"windows start before the cutoff time in {record}"
    for token, outcome in facts.applied.items():
        write = facts.history.writes[token]
        if not facts.history.settings.window_ms or write.item_ids is None or write.expire_times is not None:
            continue
        index = bisect.bisect_left(records, outcome.position, key=lambda record: record["cutoff_position"])
        min_start_ms = outcome.first_attempt.start_ms - WINDOW_TOLERANCE_MS - facts.clock_tolerance_ms
        if index < len(records) and records[index]["window_start_ms"] < min_start_ms:
            yield f"the window of {outcome.first_attempt} starts before that call, in {records[index]}"


def check_monotonic_snapshots(facts: Facts) -> Iterator[str]:
    """A default lookup, search or KNN.INFO is at least as new as any snapshot reported before the call."""
    for call in facts.reports:
        if call.operation in ("lookup", "search", "info") and not call.request.keys() & SELECTORS:
            earlier = facts.snapshot_timeline.find_maximum_before(call.start_ms)
            if earlier and earlier.snapshot > call.snapshot:
                yield f"{call} follows {earlier}"


def check_snapshot_selectors(facts: Facts) -> Iterator[str]:
    """MINSNAPSHOT n gives at least n and every earlier answer on the connection; SNAPSHOT n gives n."""
    newest_by_connection: dict[int, int] = defaultdict(int)
    for call in (call for call in facts.reports if call.operation != "status"):
        newest = newest_by_connection[call.connection]
        if "min_snapshot" in call.request and call.snapshot < max(call.request["min_snapshot"], newest):
            yield f"{call}; the newest earlier answer on its connection has snapshot {newest}"
        if call.request.get("snapshot", call.snapshot) != call.snapshot:
            yield f"wrong snapshot: {call}"
        newest_by_connection[call.connection] = max(newest, call.snapshot)


def check_key_commands(facts: Facts) -> Iterator[str]:
    """MGET reads one snapshot. Only GET with crc16 is redirected, with its key's slot, to another node."""
    for call in facts.lookups:
        if len(snapshots := call.reply.get("value_snapshots", ())) > 1:
            yield f"the values have the snapshots {snapshots}: {call}"
    for call in (call for call in facts.calls if call.error_code == "MOVED"):
        _, slot, endpoint = str(call.error).split()
        if (call.request.get("command"), facts.history.settings.shard_hash) != ("GET", "crc16"):
            yield f"unexpected redirect: {call}"
        elif int(slot) != binascii.crc_hqx(b"%d" % call.request["user_ids"][0], 0) % HASH_SLOT_COUNT:
            yield f"wrong slot: {call}"
        elif endpoint == call.endpoint or not endpoint.rpartition(":")[0]:
            yield f"wrong destination: {call}"


def check_pipelines(facts: Facts) -> Iterator[str]:
    """The commands of a pipeline take effect in order. A pipeline's writes have new tokens."""
    pipelines = defaultdict(list)
    for call in facts.calls:
        if call.error is None:
            pipelines[call.connection, call.start_ms].append(call)
    for calls in pipelines.values():
        for earlier, later in itertools.combinations(calls, 2):
            if not _is_in_order(earlier, later):
                yield f"{later} took effect before an earlier command of its pipeline: {earlier}"


def _is_in_order(earlier: Call, later: Call) -> bool:
    match earlier.operation, later.operation:
        case "write", "write":
            return earlier.reply < later.reply
        case "write", "snapshot":
            return earlier.reply <= later.reply["cutoff_position"]
        case "snapshot", "write":
            return earlier.reply["cutoff_position"] < later.reply
        case (("lookup" | "snapshot"), "lookup") if not later.request.keys() & SELECTORS:
            return earlier.snapshot <= later.snapshot
    return True


def check_retention(facts: Facts) -> Iterator[str]:
    """Snapshot n is GONE only once snapshot n + 2 is published.

    A missing record proves nothing here, since a load that times out reads few. check_progress reports it.
    """

    def get_min_newest_snapshot(call: Call) -> float:
        return call.request.get("snapshot", math.inf) + 2

    gone_calls = [call for call in facts.calls if call.operation == "lookup" and call.error_code == "GONE"]
    snapshots = sorted(facts.records)
    for call in gone_calls:
        # Cutoff times never decrease, so any record up to n + 2 bounds the publication of n + 2.
        index = bisect.bisect_right(snapshots, get_min_newest_snapshot(call))
        cutoff_time_ms = facts.records[snapshots[index - 1]]["cutoff_time_ms"] if index else 0
        if "snapshot" not in call.request or cutoff_time_ms > call.end_ms + facts.clock_tolerance_ms:
            yield f"one of the two newest snapshots is unreadable: {call}"
    gone_timeline = Timeline(gone_calls, get_min_newest_snapshot)
    for call in facts.record_calls:
        if call.operation == "info" and not call.request.keys() & SELECTORS:
            earlier = gone_timeline.find_maximum_before(call.start_ms)
            if earlier and get_min_newest_snapshot(earlier) > call.snapshot:
                yield f"one of the two newest snapshots is unreadable: {earlier}, and then {call}"


def check_exactness(facts: Facts) -> Iterator[str]:
    """Each record's counts and each list equal brute force over exactly the writes up to the cutoff.

    A lost, repeated, partly applied or refused but applied write shows here. The check ends before the first
    snapshot that has no record or may contain an unsettled write; check_progress reports both.
    """
    oracle = facts.create_oracle()
    lookups_by_snapshot = defaultdict(list)
    for call in facts.lookups:
        lookups_by_snapshot[call.snapshot].append(call)

    lookups = lookups_by_snapshot[0]
    for expected in facts.replay_snapshots(oracle):
        record = facts.records[oracle.snapshot]
        if (actual := {name: record[name] for name in expected}) != expected:
            yield f"the record has {actual}, but the writes give {expected}"
        lookups += lookups_by_snapshot[oracle.snapshot]
        if oracle.snapshot % SNAPSHOTS_PER_ORACLE_BATCH == 0:
            yield from _compare_lists(oracle, lookups)
            lookups = []
    yield from _compare_lists(oracle, lookups)


def _compare_lists(oracle: Oracle, lookups: list[Call]) -> Iterator[str]:
    # NumPy releases the interpreter lock, so threads gain more as the dimension grows.
    thread_count = math.ceil(oracle.dimension / LANE_COUNT)
    queries_by_thread = defaultdict(list)
    for call in lookups:
        for user_id in call.request["user_ids"]:
            queries_by_thread[user_id % thread_count].append((call.snapshot, user_id))
    lists = {}
    with ThreadPoolExecutor(thread_count) as pool:
        for thread_lists in pool.map(oracle.compute_lists, queries_by_thread.values()):
            lists.update(thread_lists)
    for call in lookups:
        user_ids, entries = call.request["user_ids"], call.reply["entries"]
        if len(entries) != len(user_ids):
            yield f"{len(entries)} entries for {len(user_ids)} users: {call}"
        options = call.request.get("count"), call.request.get("with_scores", True)
        for user_id, actual in zip(user_ids, entries, strict=False):
            neighbors = lists[call.snapshot, user_id]
            if actual != (expected := encode_entry(neighbors and neighbors.select(*options))):
                yield f"user {user_id} has {actual}, but brute force gives {expected}: {call}"


def check_progress(facts: Facts) -> Iterator[str]:
    """After healing, every write has a known outcome, and every node serves a snapshot with all of them."""
    for call in facts.unsettled:
        yield f"no retry settled {call}"
    newest_snapshot = max((call.snapshot for call in facts.reports), default=0)
    if missing_snapshots := sorted(set(range(newest_snapshot + 1)) - facts.records.keys()):
        yield f"the snapshots {missing_snapshots} have no record, although {newest_snapshot} was reported"
    last_position = facts.get_position_before(math.inf)
    if last_position == 0:
        yield "no write was acknowledged"
    complete_snapshots = {
        key for key, record in facts.records.items() if record["cutoff_position"] >= last_position
    }
    endpoints = {call.endpoint for call in facts.lookups if call.snapshot in complete_snapshots}
    for endpoint in sorted(set(facts.history.settings.endpoints) - endpoints):
        yield f"{endpoint} never served a snapshot that contains position {last_position}"


CHECKS = (
    check_error_codes,
    check_tokens,
    check_positions,
    check_records,
    check_acknowledged_writes_precede_cutoffs,
    check_cutoffs_are_final,
    check_cutoff_times,
    check_windows,
    check_monotonic_snapshots,
    check_snapshot_selectors,
    check_key_commands,
    check_pipelines,
    check_retention,
    check_exactness,
    check_progress,
    *FEED_CHECKS,
)
