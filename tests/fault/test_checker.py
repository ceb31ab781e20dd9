"""The checker accepts a correct history, and names the broken promise in each doctored one."""

import dataclasses

import numpy as np
import pytest

from tests.fault.checker import find_violations
from tests.fault.coverage import count_covered_snapshots
from tests.fault.facts import Facts
from tests.fault.history import NO_REPLY, Call, History, HistoryWriter, Settings, read_history
from tests.fault.promises import CHECKS
from tests.support.write import Write

SETTINGS = Settings(1, 2, "l2", 3_600_000, ["a:1"], shard_count=2, exclusion_limit=1, shard_hash="crc16")
WRITES = {
    "first": Write(item_ids=[1, 2, 3], item_vectors=[1, -1, 3], user_ids=[7], user_vectors=[0]),
    "refused": Write(item_ids=[4], item_vectors=[0]),
    "retried": Write(item_ids=[5], item_vectors=[2], expire_times=[100_030], expired_item_ids=[1]),
    "exclusion": Write(excluded_user_ids=[7], excluded_item_ids=[2], source=("topic", 0, 5)),
    "redelivered": Write(expired_item_ids=[404], source=("topic", 0, 6)),
}


def create_record(snapshot, position, time_ms, item_count, inserted_count, removed_count):
    return {
        "snapshot": snapshot,
        "cutoff_position": position,
        "cutoff_time_ms": time_ms,
        "window_start_ms": time_ms,
        "user_count": min(snapshot, 1),
        "item_count": item_count,
        "inserted_item_count": inserted_count,
        "removed_item_count": removed_count,
    }


def create_reply(snapshot, ids, scores):
    entry = [np.array(ids, "<u8").tobytes().hex(), np.array(scores, "<f8").tobytes().hex()]
    return {"snapshot": snapshot, "entries": [entry]}


def create_calls():
    """Returns a correct history's calls by name. Call i lasts from 100,000 + 2i to 100,001 + 2i ms."""
    user = {"user_ids": [7]}
    rows = {
        "record_0": ("info", {"snapshot": 0}, create_record(0, 0, 0, 0, 0, 0)),
        "write": ("write", {"token": "first"}, 10),
        "snapshot_1": ("snapshot", {}, create_record(1, 15, 100_004, 3, 3, 0)),
        "lookup_1": ("lookup", user, create_reply(1, [1, 2], [1, 1])),
        "refused_write": ("write", {"token": "refused"}, "BUSY backlog"),
        "unknown_write": ("write", {"token": "retried"}, f"{NO_REPLY} timeout"),
        "snapshot_2": ("snapshot", {}, create_record(2, 25, 100_012, 3, 1, 1)),
        "retry": ("write", {"token": "retried"}, 20),
        "second_retry": ("write", {"token": "retried"}, 20),
        "conflict": ("conflict_write", {"token": "first"}, "INVALID token"),
        "lookup_2": ("lookup", user, create_reply(2, [2, 5], [1, 4])),
        "exact_lookup": ("lookup", user | {"snapshot": 1}, create_reply(1, [1, 2], [1, 1])),
        "min_lookup": ("lookup", user | {"min_snapshot": 1}, create_reply(2, [2, 5], [1, 4])),
        "gone_lookup": ("lookup", user | {"snapshot": 0}, "GONE snapshot 0"),
        "position_info": ("info", {"position": 20}, create_record(2, 25, 100_012, 3, 1, 1)),
        "snapshot_3": ("snapshot", {}, create_record(3, 26, 100_030, 2, 0, 1)),
        "lookup_3": ("lookup", user, create_reply(3, [2, 3], [1, 9])),
        "offset_0": ("offset", {"source": "topic"}, 0),
        "source_write": ("write", {"token": "exclusion"}, 30),
        "redelivery": ("write", {"token": "redelivered"}, "CONFLICT 5 is the stored offset"),
        "offset_5": ("offset", {"source": "topic"}, 5),
        "set_interval": ("set_interval", {"interval_ms": 500}, None),
        "snapshot_4": ("snapshot", {}, create_record(4, 30, 100_044, 2, 0, 0)),
        "lookup_4": ("lookup", user, create_reply(4, [3], [9])),
        "search": ("search", {"item_id": 3}, create_reply(4, [2], [16])),
        "changes_0": ("changes", {"snapshot": 4, "shard": 0}, {"snapshot": 4, "user_ids": []}),
        "changes_1": ("changes", {"snapshot": 4, "shard": 1}, {"snapshot": 4, "user_ids": [7]}),
        "get_interval": ("get_interval", {}, [500, 100_044]),
        "redirect": ("lookup", user | {"command": "GET"}, "MOVED 1716 b:1"),
    }
    calls = {}
    for index, (name, (operation, request, outcome)) in enumerate(rows.items()):
        field = {"error" if isinstance(outcome, str) else "reply": outcome}
        start_ms = 100_000 + 2 * index
        calls[name] = Call(operation, "a:1", 0, start_ms, start_ms + 1, dict(request), **field)
    return calls


def list_failed_checks(calls, clock_tolerance_ms=0):
    history = History(SETTINGS, WRITES, list(calls.values()))
    return set(find_violations(Facts(history, clock_tolerance_ms)))


STALE_REPLY = create_reply(1, [1, 2], [1, 1])
NO_ANSWER = {"reply": None, "error": "TRYAGAIN later"}

# Name: (the check that must fail, {call name: its replaced fields}).
DEFECTS = {
    "valid_write_refused": ("error_codes", {"refused_write": {"error": "INVALID request"}}),
    "mixed_mget": (
        "key_commands",
        {"lookup_4": {"reply": create_reply(4, [3], [9]) | {"value_snapshots": [3, 4]}}},
    ),
    "knn_get_redirected": ("key_commands", {"redirect": {"request": {"user_ids": [7]}}}),
    "wrong_slot": ("key_commands", {"redirect": {"error": "MOVED 7 b:1"}}),
    "redirect_to_self": ("key_commands", {"redirect": {"error": "MOVED 1716 a:1"}}),
    "retry_applied_twice": ("tokens", {"second_retry": {"reply": 21}}),
    "conflict_accepted": ("tokens", {"conflict": {"reply": 10, "error": None}}),
    "position_reused": ("positions", {"retry": {"reply": 10}, "unknown_write": {"start_ms": 0}}),
    "position_out_of_order": ("positions", {"retry": {"reply": 9}}),
    "record_changed": ("records", {"position_info": {"reply": create_record(2, 24, 100_012, 3, 1, 1)}}),
    "cutoff_decreased": ("records", {"snapshot_3": {"reply": create_record(3, 24, 100_030, 2, 0, 1)}}),
    "not_first_snapshot": ("records", {"position_info": {"request": {"position": 10}}}),
    "wrong_record": ("records", {"record_0": {"request": {"snapshot": 1}}}),
    "write_after_requested_cutoff": (
        "acknowledged_writes_precede_cutoffs",
        {"snapshot_1": {"reply": create_record(1, 5, 100_000, 0, 0, 0)}},
    ),
    "write_after_scheduled_cutoff": (
        "acknowledged_writes_precede_cutoffs",
        {"snapshot_1": {"operation": "info", "reply": create_record(1, 5, 100_004, 0, 0, 0)}},
    ),
    "no_new_cutoff": (
        "acknowledged_writes_precede_cutoffs",
        {"snapshot_3": {"reply": create_record(2, 25, 100_012, 3, 1, 1)}},
    ),
    "write_inside_published_cutoff": ("cutoffs_are_final", {"retry": {"reply": 12}}),
    "future_cutoff": ("cutoff_times", {"snapshot_3": {"reply": create_record(3, 26, 100_040, 2, 0, 1)}}),
    "old_cutoff": ("cutoff_times", {"snapshot_1": {"reply": create_record(1, 15, 4, 3, 3, 0)}}),
    "window_before_its_write": ("windows", {"snapshot_1": {"reply": create_record(1, 15, 98_000, 3, 3, 0)}}),
    "window_before_its_cutoff": (
        "windows",
        {"snapshot_3": {"reply": create_record(3, 26, 100_030, 2, 0, 1) | {"window_start_ms": 100_029}}},
    ),
    "stale_lookup": ("monotonic_snapshots", {"lookup_2": {"reply": STALE_REPLY, "connection": 1}}),
    "stale_record": ("monotonic_snapshots", {"record_0": {"request": {}, "start_ms": 100_006}}),
    "backward_on_connection": ("snapshot_selectors", {"min_lookup": {"reply": STALE_REPLY}}),
    "backward_after_a_record": (
        "snapshot_selectors",
        {"min_lookup": {"reply": STALE_REPLY, "connection": 1}, "snapshot_2": {"connection": 1}},
    ),
    "below_minimum": (
        "snapshot_selectors",
        {"min_lookup": {"request": {"user_ids": [7], "min_snapshot": 3}}},
    ),
    "other_snapshot": ("snapshot_selectors", {"exact_lookup": {"reply": create_reply(2, [2, 5], [1, 4])}}),
    "pipelined_writes_reordered": ("pipelines", {"second_retry": {"start_ms": 100_014, "reply": 19}}),
    "pipelined_write_after_cutoff": ("pipelines", {"write": {"start_ms": 100_004, "reply": 16}}),
    "pipelined_write_before_cutoff": ("pipelines", {"retry": {"start_ms": 100_012}}),
    "pipelined_lookup_stale": ("pipelines", {"lookup_3": {"start_ms": 100_030, "reply": STALE_REPLY}}),
    "gone_too_early": ("retention", {"gone_lookup": {"request": {"user_ids": [7], "snapshot": 1}}}),
    "gone_before_publication": (
        "retention",
        {
            "gone_lookup": {"request": {"user_ids": [7], "snapshot": 1}, "end_ms": 100_030},
            "position_info": {"request": {}, "start_ms": 100_030.5, "end_ms": 100_031},
        },
    ),
    "gone_before_an_earlier_cutoff": (
        "retention",
        {"gone_lookup": {"request": {"user_ids": [7], "snapshot": 5}}},
    ),
    "gone_without_selector": ("retention", {"gone_lookup": {"request": {"user_ids": [7]}}}),
    "tie_order": ("exactness", {"lookup_1": {"reply": create_reply(1, [2, 1], [1, 1])}}),
    "score_off_by_one_ulp": ("exactness", {"lookup_1": {"reply": create_reply(1, [1, 2], [1, 1 + 2**-52])}}),
    "lost_insert": ("exactness", {"lookup_2": {"reply": create_reply(2, [2, 3], [1, 9])}}),
    "mixed_cutoffs": ("exactness", {"lookup_2": {"reply": create_reply(2, [1, 2], [1, 1])}}),
    "refused_write_applied": ("exactness", {"lookup_2": {"reply": create_reply(2, [4, 2], [0, 1])}}),
    "expired_item_listed": ("exactness", {"lookup_3": {"reply": create_reply(3, [2, 5], [1, 4])}}),
    "missing_user": ("exactness", {"lookup_3": {"reply": {"snapshot": 3, "entries": [None]}}}),
    "missing_entry": ("exactness", {"lookup_3": {"reply": {"snapshot": 3, "entries": []}}}),
    "wrong_count": ("exactness", {"snapshot_3": {"reply": create_record(3, 26, 100_030, 3, 0, 0)}}),
    "unsettled_write": ("progress", {"retry": NO_ANSWER, "second_retry": NO_ANSWER}),
    "snapshot_never_published": ("progress", {"snapshot_3": NO_ANSWER}),
    "node_never_recovers": ("progress", dict.fromkeys(["lookup_2", "min_lookup", "lookup_4"], NO_ANSWER)),
    "excluded_item_listed": ("exactness", {"lookup_4": {"reply": create_reply(4, [2, 3], [1, 9])}}),
    "stale_search": ("monotonic_snapshots", {"search": {"reply": create_reply(3, [2], [16])}}),
    "search_lists_its_item": ("searches", {"search": {"reply": create_reply(4, [3, 2], [0, 16])}}),
    "change_missing": ("changes", {"changes_1": {"reply": {"snapshot": 4, "user_ids": []}}}),
    "change_in_two_shards": ("changes", {"changes_0": {"reply": {"snapshot": 4, "user_ids": [7]}}}),
    "unchanged_user_listed": (
        "changes",
        {"changes_0": {"reply": {"snapshot": 4, "user_ids": [8]}}, "changes_1": NO_ANSWER},
    ),
    "changes_gone_too_early": ("changes", {"changes_0": {"reply": None, "error": "GONE snapshot 4"}}),
    "redelivery_applied": ("source_writes", {"redelivery": {"reply": 31, "error": None}}),
    "retry_conflicts": ("source_writes", {"redelivery": {"request": {"token": "exclusion"}}}),
    "stale_offset": ("offsets", {"offset_5": {"reply": 0}}),
    "offset_before_its_write": ("offsets", {"offset_0": {"reply": 5}}),
    "conflict_with_unknown_offset": ("offsets", {"redelivery": {"error": "CONFLICT 6 is the stored offset"}}),
    "interval_lost": ("snapshot_interval", {"get_interval": {"reply": [400, 100_044]}}),
}


def test_correct_history_passes():
    assert list_failed_checks(create_calls()) == set()


@pytest.mark.parametrize("defect", DEFECTS)
def test_doctored_history_fails(defect):
    check_name, changes = DEFECTS[defect]
    calls = create_calls()
    for call_name, fields in changes.items():
        vars(calls[call_name]).update(fields)
    assert f"check_{check_name}" in list_failed_checks(calls)


def test_missing_record_is_a_lack_of_progress_and_no_fault_of_retention():
    calls = {
        name: call for name, call in create_calls().items() if name not in ("snapshot_2", "position_info")
    }
    failed_checks = list_failed_checks(calls)
    assert "check_progress" in failed_checks
    assert "check_retention" not in failed_checks


def test_every_check_has_a_doctored_history():
    assert {f"check_{name}" for name, _ in DEFECTS.values()} == {check.__name__ for check in CHECKS}


@pytest.mark.parametrize(
    ("fields", "failed_checks"),
    [
        ({"filtered_user_ids": [7], "filters": [{"none_of": ["other"]}]}, set()),
        ({"filtered_user_ids": [7], "filters": [{"none_of": ["a"]}]}, {"check_exactness"}),
        ({"filtered_user_ids": [7], "filters": [{"any_of": [["a"], ["b"]]}]}, {"check_exactness"}),
    ],
)
def test_lists_must_follow_the_filter(fields, failed_checks):
    writes = WRITES | {"first": dataclasses.replace(WRITES["first"], labels=[["a"], ["b"], []], **fields)}
    calls = [call for call in create_calls().values() if call.operation != "changes"]
    assert set(find_violations(Facts(History(SETTINGS, writes, calls)))) == failed_checks


def test_permitted_anomalies_pass():
    calls = create_calls()
    calls["lookup_1"].end_ms = 100_040  # A slow reply may be older than replies that overtook it.
    calls["lookup_1"].connection = 1
    vars(calls["min_lookup"]).update(connection=2, reply=STALE_REPLY)
    calls["snapshot_3"].reply |= {"cutoff_time_ms": 100_035, "window_start_ms": 100_035}
    calls["snapshot_1"].reply["cutoff_time_ms"] -= 30_000  # A window may start after a cutoff time that lags.
    assert list_failed_checks(calls, clock_tolerance_ms=5) == set()


def test_coverage_distinguishes_a_takedown_from_a_window_edge():
    writes = {"burst": Write(item_ids=range(800)), "takedown": Write(expired_item_ids=range(400))}
    calls = [Call("write", "a:1", 0, 0, 1, {"token": token}, 1 + i) for i, token in enumerate(writes)]
    constants = {"ball_copy_count": 1, "region_count": 2, "repair_count": 0, "refill_count": 0}
    for snapshot, (hot_count, removed_count) in enumerate([(0, 0), (800, 0), (400, 400), (0, 400)]):
        record = create_record(snapshot, snapshot, 0, hot_count, 0, removed_count) | constants
        record |= {"hot_item_count": hot_count, "round_count": 1}
        calls.append(Call("info", "a:1", 0, 2, 3, {}, record))
    counts = count_covered_snapshots(Facts(History(SETTINGS, writes, calls)))
    assert {name: count for name, count in counts.items() if count} == {
        "hot_burst": 1,
        "hot_takedown": 1,
        "window_edge": 1,
    }


def test_history_file_preserves_calls_and_writes(tmp_path):
    settings, calls = SETTINGS, list(create_calls().values())
    write = Write(item_ids=np.array([2**64 - 1], np.uint64), item_vectors=np.array([[0.1]], np.float32))
    writer = HistoryWriter(tmp_path / "history.jsonl", settings)
    writer.append_write("token", write)
    for call in calls:
        writer.append_call(call)
    history = read_history(tmp_path / "history.jsonl")
    assert (history.settings, history.calls) == (settings, calls)
    assert history.writes["token"].build_command() == write.build_command()
