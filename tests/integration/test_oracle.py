"""Compares the vectorized oracle with a literal transcription of the data model."""

import math

import numpy as np
import pytest

from tests.support.oracle import METRICS, Oracle, compute_scores
from tests.support.search import Search
from tests.support.write import MAX_ID, NEVER, Write


def sum_terms(terms):
    sums = [0.0] * 8
    for index, term in enumerate(terms):
        sums[index % 8] += term
    return ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]))


def compute_dot_product(left, right):
    return sum_terms(x * y for x, y in zip(left, right, strict=True))


def compute_literal_score(metric, user, item):
    if metric == "l2":
        return sum_terms((x - y) * (x - y) for x, y in zip(user, item, strict=True))
    if metric == "inner_product":
        return compute_dot_product(user, item)
    norm_product = math.sqrt(compute_dot_product(user, user)) * math.sqrt(compute_dot_product(item, item))
    return compute_dot_product(user, item) / norm_product


@pytest.mark.parametrize("metric", METRICS)
def test_scores_equal_the_literal_definition(metric):
    generator = np.random.default_rng(1)
    for dimension in (1, 7, 8, 9, 67):
        shape = (50, dimension)
        vectors = (generator.normal(size=shape) * 10.0 ** generator.integers(-4, 4, shape)).astype(np.float32)
        expected = [compute_literal_score(metric, vectors[0].tolist(), item) for item in vectors.tolist()]
        assert compute_scores(metric, vectors[0], vectors).tobytes() == np.array(expected).tobytes()


def test_oracle_follows_ties_expiry_window_and_user_changes():
    oracle = Oracle(dimension=1, k=2, metric="l2", window_ms=10)
    oracle.apply_write(
        Write(item_ids=[MAX_ID, 5, 9], item_vectors=[1, -1, 3], user_ids=[7], user_vectors=[0])
    )
    oracle.apply_write(Write(item_ids=[1, 2], item_vectors=[8, 0], expire_times=[NEVER, 100]))
    first_record = oracle.take_snapshot(100)
    oracle.apply_write(Write(item_ids=[9], item_vectors=[0.5], expired_item_ids=[5, 404]))
    second_record = oracle.take_snapshot(109)
    oracle.take_snapshot(110)
    oracle.apply_write(Write(deleted_user_ids=[7]))
    oracle.take_snapshot(119)

    lists = oracle.compute_lists((snapshot, 7) for snapshot in range(5))
    assert [entry and entry.ids.tolist() for entry in lists.values()] == [
        None,
        [5, MAX_ID],
        [9, MAX_ID],
        [9, 1],
        None,
    ]
    assert (first_record["item_count"], first_record["inserted_item_count"]) == (4, 4)
    assert (second_record["inserted_item_count"], second_record["removed_item_count"]) == (1, 2)
    assert oracle.list_item_ids() == [1]


def create_line_oracle(**options):
    """User 7 is at 0, and item i is at i, for i from 1 to 4."""
    oracle = Oracle(dimension=1, k=2, metric="l2", **options)
    oracle.apply_write(
        Write(item_ids=[1, 2, 3, 4], item_vectors=[1, 2, 3, 4], user_ids=[7], user_vectors=[0])
    )
    return oracle


def test_oracle_keeps_the_newest_exclusions_of_a_present_user():
    oracle = create_line_oracle(exclusion_limit=3)
    steps = [
        (Write(excluded_user_ids=[7, 7, 7, 8], excluded_item_ids=[1, 2, 3, 1]), [4]),
        (Write(excluded_user_ids=[7, 7], excluded_item_ids=[1, 5]), [2, 4]),
        (Write(item_ids=[1, 5], item_vectors=[0, 0], user_ids=[7, 8], user_vectors=[0.5, 0]), [2, 4]),
        (Write(deleted_user_ids=[7], excluded_user_ids=[7], excluded_item_ids=[2]), None),
        (Write(user_ids=[7], user_vectors=[0], excluded_user_ids=[7], excluded_item_ids=[5]), [1, 2]),
    ]
    for write, _ in steps:
        oracle.apply_write(write)
        oracle.take_snapshot(0)

    lists = oracle.compute_lists((snapshot, 7) for snapshot in range(1, 6))
    assert [entry and entry.ids.tolist() for entry in lists.values()] == [expected for _, expected in steps]
    assert oracle.compute_lists([(3, 8)])[3, 8].ids.tolist() == [1, 5]
    assert oracle.compute_changed_users([1, 3, 4]) == {1: [7], 3: [7, 8], 4: [7]}


def test_oracle_updates_only_live_items_and_keeps_their_window():
    oracle = create_line_oracle(window_ms=10)
    oracle.apply_write(Write(expired_item_ids=[1]))
    oracle.take_snapshot(100)
    oracle.apply_write(Write(updated_item_ids=[1, 4, 404], updated_item_vectors=[0, 0, 0]))
    assert [oracle.take_snapshot(time_ms)["item_count"] for time_ms in (109, 110)] == [3, 0]
    assert oracle.compute_lists([(2, 7)])[2, 7].ids.tolist() == [4, 2]


def test_oracle_searches_by_vector_user_and_item():
    oracle = create_line_oracle()
    oracle.apply_write(Write(excluded_user_ids=[7], excluded_item_ids=[1]))
    oracle.take_snapshot(0)
    searches = [
        (Search(vector=[2.5], count=3), [2, 3, 1]),
        (Search(vector=[2.5], after=(0.25, 2), excluded_ids=[1]), [3, 4]),
        (Search(user_id=7, count=9), [2, 3, 4]),
        (Search(item_id=4), [3, 2]),
        (Search(user_id=4), None),
        (Search(item_id=7), None),
    ]
    entries = oracle.search_items(1, [search for search, _ in searches])
    assert [entry and entry.ids.tolist() for entry in entries] == [expected for _, expected in searches]
