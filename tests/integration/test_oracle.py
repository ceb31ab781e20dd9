"""Compares the vectorized oracle with a literal transcription of the data model."""

import math

import numpy as np
import pytest

from tests.support.oracle import METRICS, Oracle, compute_scores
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
