"""Filtered lists, searches and changes equal the oracle through random writes, a storm and a restart."""

import pytest

from tests.integration.random_writes import RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.labels import LabelSource
from tests.support.oracle import METRICS
from tests.support.search import Search
from tests.support.write import Write


class LabelWriter(RandomWriter):
    """The inherited writes have no labels, so they remove those of replaced items and keep the filters."""

    def __init__(self, checked, item_count):
        super().__init__(checked)
        self.labels = LabelSource(self.generator)
        self.insert_items(self.source.draw_vectors(item_count))
        # Rows with one vector differ only in their labels or filters.
        self.insert_items(self.source.draw_vectors(2).repeat(50, axis=0))
        for vectors in (self.source.draw_vectors(400), self.source.draw_viral_users(2).repeat(50, axis=0)):
            ids, filters = self.draw_new_ids(len(vectors)), self.labels.draw_filters(len(vectors))
            checked.send_write(
                Write(user_ids=ids, user_vectors=vectors, filtered_user_ids=ids, filters=filters)
            )
        self.check_next_snapshot()

    def insert_items(self, vectors):
        ids = self.draw_new_ids(len(vectors))
        self.checked.send_write(Write(ids, vectors, labels=self.labels.draw_labels(len(ids))))
        return ids

    def send_changes(self, size):
        super().send_changes(size)
        self.insert_items(self.source.draw_vectors(size))
        oracle = self.checked.oracle
        item_ids = self.draw_existing_ids(oracle.list_item_ids(), 2 * size) + self.draw_new_ids(1)
        user_ids = self.draw_existing_ids(oracle.list_user_ids(with_deleted=True), size)
        lists = oracle.compute_lists((oracle.snapshot, user_id) for user_id in user_ids[::2])
        pairs = [(key[1], item_id) for key, entry in lists.items() if entry for item_id in entry.ids.tolist()]
        write = Write(
            updated_item_ids=item_ids[:size],
            updated_item_vectors=self.source.draw_vectors(size),
            relabeled_item_ids=item_ids[size:],
            relabeled_labels=self.labels.draw_labels(size + 1),
            filtered_user_ids=user_ids,
            filters=self.labels.draw_filters(size),
            excluded_user_ids=[user_id for user_id, _ in pairs],
            excluded_item_ids=[item_id for _, item_id in pairs],
        )
        self.checked.send_write(write)

    def check_next_snapshot(self):
        record = super().check_next_snapshot()
        self.checked.check_changes(record["snapshot"])
        oracle = self.checked.oracle
        subjects = [
            *({"user_id": user_id} for user_id in self.draw_existing_ids(oracle.list_user_ids(), 12)),
            *({"item_id": item_id} for item_id in self.draw_existing_ids(oracle.list_item_ids(), 4)),
            *({"vector": vector} for vector in self.source.draw_viral_users(4)),
        ]
        self.checked.check_searches(
            [Search(**subject, count=30, filter=self.labels.draw_filter()) for subject in subjects]
        )
        return record


@pytest.mark.parametrize(
    ("metric", "category_prefix"), [*((metric, "") for metric in METRICS), ("l2", "lang:")]
)
def test_filtered_lists_equal_brute_force(start_cluster, monkeypatch, metric, category_prefix):
    """A label needs 256 items on one node to become a category. One of the languages lacks the prefix."""
    if category_prefix:
        monkeypatch.setenv("SNAPKNN_CATEGORY_PREFIX", category_prefix)
    cluster = start_cluster(metric=metric, exclusion_limit=3)
    writer = LabelWriter(CheckedCluster(cluster), item_count=6000 if category_prefix else 2500)
    writer.run_snapshots(3, size=60)
    burst_ids = writer.insert_items(writer.source.draw_viral_items(400))
    writer.run_snapshots(1, size=20)
    writer.send_changes(20)
    cluster.kill(cluster.list_processes("node"))
    cluster.start()
    cluster.close_clients()
    writer.check_next_snapshot()
    writer.checked.send_write(Write(relabeled_item_ids=burst_ids[:200], relabeled_labels=[["rare"]] * 200))
    writer.check_next_snapshot()
    writer.checked.send_write(Write(expired_item_ids=burst_ids))
    writer.run_snapshots(2, size=20)
