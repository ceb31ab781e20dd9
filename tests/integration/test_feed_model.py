"""The feed commands equal the oracle through random writes, storms, restarts and lost nodes."""

import dataclasses
import shutil

import pytest

from tests.integration.errors import expect_error
from tests.integration.random_writes import TICK_MS, RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import Client, wait_until
from tests.support.oracle import METRICS
from tests.support.search import Search
from tests.support.write import Write

SOURCE_NAME = "clips-0"


class FeedWriter(RandomWriter):
    """Adds the feed commands to the random writes, and checks searches and changes at each snapshot."""

    def __init__(self, checked):
        super().__init__(checked)
        self.fan_ids = self.draw_new_ids(100)
        self.insert_rows(user_count=500, item_count=2500)
        checked.send_write(Write(user_ids=self.fan_ids, user_vectors=self.source.draw_viral_users(100)))
        self.check_next_snapshot()

    def send_changes(self, size):
        """Users exclude their best items, and some of those items get new vectors, exactly once."""
        super().send_changes(size)
        oracle = self.checked.oracle
        user_ids = self.fan_ids[:10] + self.draw_existing_ids(oracle.list_user_ids(with_deleted=True), size)
        lists = oracle.compute_lists((oracle.snapshot, user_id) for user_id in user_ids)
        pairs = [
            (user_id, item_id)
            for (_, user_id), entry in lists.items()
            for item_id in (entry.ids[: self.generator.integers(1, 6)].tolist() if entry else [1])
        ]
        item_ids = [item_id for _, item_id in pairs]
        updated_ids = self.draw_existing_ids(sorted(set(item_ids)), size // 4) + self.draw_new_ids(1)
        offset = oracle.offsets[SOURCE_NAME]
        write = Write(
            excluded_user_ids=[user_id for user_id, _ in pairs],
            excluded_item_ids=item_ids,
            updated_item_ids=updated_ids,
            updated_item_vectors=self.source.draw_vectors(len(updated_ids)),
            source=(SOURCE_NAME, offset, offset + size),
        )
        self.checked.send_write(write)
        redelivery = dataclasses.replace(write, deleted_user_ids=self.fan_ids)
        with expect_error("CONFLICT", offset + size):
            self.checked.send_write(redelivery)

    def check_next_snapshot(self):
        record = super().check_next_snapshot()
        self.checked.check_changes(record["snapshot"])
        self.check_reads()
        return record

    def check_reads(self):
        oracle = self.checked.oracle
        user_ids = self.fan_ids[:2] + self.draw_existing_ids(oracle.list_user_ids(with_deleted=True), 3)
        searches = [
            *(Search(user_id=user_id) for user_id in user_ids),
            *(Search(item_id=item_id, count=17) for item_id in [*oracle.list_item_ids()[-2:], 404]),
            Search(
                vector=self.source.draw_viral_users(1), count=1000, excluded_ids=oracle.list_item_ids()[::3]
            ),
        ]
        second_pages = [
            dataclasses.replace(
                search, after=(entry.scores[-1].item(), entry.ids[-1].item()), with_scores=False
            )
            for search, entry in zip(searches, oracle.search_items(oracle.snapshot, searches), strict=True)
            if entry
        ]
        self.checked.check_searches(searches + second_pages)
        assert self.checked.call_any_node(Client.get_offset, SOURCE_NAME) == oracle.offsets[SOURCE_NAME]

    def run_viral_storm(self, spread):
        item_ids = self.draw_new_ids(600)
        self.checked.send_write(Write(item_ids, self.source.draw_viral_items(len(item_ids), spread)))
        self.run_snapshots(3, size=20)
        self.checked.send_write(Write(expired_item_ids=item_ids))
        self.run_snapshots(1, size=20)


def destroy_coordinator(checked):
    """Kills the coordinator, erases its disk, and sends the later requests to the other nodes."""
    nodes = checked.cluster.list_processes("node")
    name = checked.call_any_node(Client.get_status)["coordinator"]
    coordinator = next(node for node in nodes if node.name == name)
    checked.cluster.kill([coordinator])
    shutil.rmtree(coordinator.data_directory)
    checked.select_nodes(index for index, node in enumerate(nodes) if node != coordinator)


@pytest.mark.parametrize("metric", METRICS)
def test_feed_commands_through_storms_restarts_and_a_lost_node(start_cluster, metric):
    cluster = start_cluster(node_count=4, metric=metric, window_ms=12 * TICK_MS, exclusion_limit=12)
    writer = FeedWriter(CheckedCluster(cluster))
    writer.run_viral_storm(spread=1e-3)

    writer.send_changes(size=50)  # No snapshot contains these writes, so no search may show them.
    writer.check_reads()
    cluster.kill()
    cluster.start()
    writer.check_reads()
    writer.run_snapshots(2, size=50)

    destroy_coordinator(writer.checked)
    writer.check_reads()
    writer.run_viral_storm(spread=0)
    writer.run_snapshots(3, size=50)  # The initial items leave the window.
    writer.checked.check_changes(2)


def test_cache_that_follows_changes_equals_the_snapshot_through_a_failover(start_cluster):
    writer = FeedWriter(checked := CheckedCluster(start_cluster(node_count=4)))
    cache = {}

    def follow_changes(snapshots):
        for snapshot in snapshots:
            user_ids = checked.check_changes(snapshot)
            lookup = checked.call_any_node(Client.get_lists, user_ids, min_snapshot=snapshot)
            cache.update(zip(user_ids, lookup.entries, strict=True))

    follow_changes([1])
    writer.run_snapshots(2, size=5)
    destroy_coordinator(checked)  # The follower has not read the changes of snapshots 2 and 3.
    follow_changes([2, 3])
    writer.run_snapshots(1, size=5)
    follow_changes([4])

    user_ids = checked.oracle.list_user_ids(with_deleted=True)
    expected_lists = checked.oracle.compute_lists((4, user_id) for user_id in user_ids)
    assert [cache.get(user_id) for user_id in user_ids] == list(expected_lists.values())


def test_user_consumes_1000_items_with_one_search_per_25_exclusions(start_cluster):
    writer = RandomWriter(checked := CheckedCluster(start_cluster(k=50)))
    writer.insert_rows(user_count=1, item_count=3000)
    writer.check_next_snapshot()
    user_ids = checked.oracle.list_user_ids()
    search_count = 0
    for _ in range(100):
        item_ids = checked.call_any_node(Client.get_lists, user_ids, count=10).entries[0].ids
        checked.send_write(Write(excluded_user_ids=user_ids * 10, excluded_item_ids=item_ids))
        search_count += writer.check_next_snapshot()["search_count"]
    assert search_count <= 1000 / 25


def test_snapshot_interval_survives_a_lost_coordinator_and_a_restart(start_cluster):
    checked = CheckedCluster(cluster := start_cluster(node_count=4))

    def wait_for_scheduled_snapshots():
        snapshot = checked.call_any_node(Client.get_record)["snapshot"] + 2
        wait_until(
            lambda: checked.call_any_node(Client.get_record)["snapshot"] >= snapshot, "snapshots follow"
        )
        assert checked.call_any_node(Client.get_status)["snapshot_interval_ms"] == 200

    checked.call_any_node(Client.execute, "KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 200)
    destroy_coordinator(checked)
    wait_for_scheduled_snapshots()
    cluster.kill()
    cluster.start()
    wait_for_scheduled_snapshots()
