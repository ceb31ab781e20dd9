"""Runs the recipes of docs/manual/switching.md, with librdkafka's mock cluster as the log."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import re
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster
from tests.tools.rows import format_json_lines
from tests.tools.switch_readers import MANUAL, USER_COUNT, K, embed_item, embed_user, run_readers
from tests.tools.test_kafka_example import ENVIRONMENT, Feed, Topic

ITEM_COUNT = 6000
SETTINGS = {
    "node_count": 1,
    "dimension": 1,
    "k": K,
    "snapshot_interval_ms": 200,
    "window_ms": 7 * 86_400_000,
    "exclusion_limit": 100,
    "flags": ["--model", "v1"],
}


def list_scripts(heading):
    section = MANUAL.partition(f"## {heading}\n")[2].partition("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


CREATE, RESTORE, CONSUME, SWITCH, ROLL_BACK = list_scripts("Retraining")


class Site:
    """A topic, an old cluster with its consumer, and a shell in which the recipes run."""

    def __init__(self, start_cluster, directory, stack):
        self.directory, self.stack, self.topic = directory, stack, Topic()
        self.old = start_cluster(**SETTINGS)
        self.new = Cluster(directory / "new")
        stack.callback(self.new.close)
        (directory / "examples").symlink_to(REPOSITORY_DIRECTORY / "examples")
        (directory / "bin").mkdir()
        (directory / "bin/snapknn").symlink_to(BINARY)
        self.variables = ENVIRONMENT | {
            "PATH": f"{directory / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}",
            "OLD": str(self.old.directory),
            "NEW_DIMENSION": "2",
            "K": str(K),
            "METRIC": "l2",
            "WINDOW": "7d",
            "EXCLUSION_LIMIT": "100",
            "INTERVAL": "300ms",
            "BROKERS": self.topic.address,
            "TOPIC": "events",
        }
        self.produce_rows("user", range(USER_COUNT), lambda model, _: embed_user(model))
        self.produce_rows("item", range(ITEM_COUNT), embed_item)
        self.start_consumer(self.old, "v1")
        self.client = stack.enter_context(snapknn.Client(self.old.endpoints))
        wait_until(
            lambda: self.client.get_snapshot_record().item_count == ITEM_COUNT, "the items are published"
        )
        self.takedown_count = 0
        stop, executor = threading.Event(), stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        stack.callback(executor.submit(self.produce_takedowns, stop).result)
        stack.callback(stop.set)

    def produce_rows(self, kind, ids, embed):
        self.topic.produce_messages(
            (
                f"{kind}:{row_id}",
                {
                    "type": kind,
                    "id": row_id,
                    "vectors": {model: embed(model, row_id) for model in ("v1", "v2")},
                },
            )
            for row_id in ids
        )

    def produce_takedowns(self, stop):
        while not stop.wait(0.02) and self.takedown_count < ITEM_COUNT - K:
            self.topic.produce_messages([(f"item:{self.takedown_count}", None)])
            self.takedown_count += 1

    def run_script(self, script):
        subprocess.run(["bash", "-ec", script], cwd=self.directory, env=self.variables, check=True)

    def start_consumer(self, cluster, model):
        script = CONSUME.strip().replace(" new ", f" {cluster.directory} ").replace("v2", model)
        process = self.stack.enter_context(
            subprocess.Popen(["bash", "-c", f"exec {script}"], cwd=self.directory, env=self.variables)
        )
        self.stack.callback(process.kill)

    def write_new_vectors(self, user_file, user_ids):
        """The files also have the items that were taken down before the backup."""
        item_ids = range(ITEM_COUNT)[::-1]
        items = np.array([embed_item("v2", item_id) for item_id in item_ids])
        (self.directory / "items.jsonl").write_bytes(format_json_lines(item_ids, items))
        (self.directory / user_file).write_bytes(format_json_lines(user_ids, np.zeros((len(user_ids), 2))))

    def wait_for_takedowns(self):
        count = self.takedown_count + 3
        wait_until(lambda: self.client.get_neighbors(0).item_ids[0] >= count, "the takedowns are published")


@pytest.fixture
def site(start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(start_cluster, tmp_path, stack)


def test_retraining_and_its_rollback(site):
    site.wait_for_takedowns()
    site.run_script(CREATE)
    with run_readers(site.old, site.new, site.directory) as readers:
        site.write_new_vectors("users.jsonl", range(USER_COUNT))
        site.run_script(RESTORE)
        readers.wait_for_model("v1")
        site.start_consumer(site.new, "v2")
        site.run_script(SWITCH)
        readers.wait_for_model("v2")
        site.run_script(ROLL_BACK)
        readers.wait_for_model("v1")
    assert not (site.directory / "invalid-messages.sqlite").exists()


def test_ab_test(site):
    site.run_script(CREATE)
    site.write_new_vectors("test_users.jsonl", range(0, USER_COUNT, 2))
    site.run_script(*list_scripts("An A/B test"))
    site.start_consumer(site.new, "v2")
    site.wait_for_takedowns()
    offset = site.client.get_offset("events/0")
    with snapknn.Client(site.new.endpoints) as client:
        wait_until(lambda: client.get_offset("events/0") >= offset, "the consumer has caught up")
        client.take_snapshot()
        batch = client.get_neighbor_batch(range(USER_COUNT), with_scores=True)
    assert batch.user_ids.tolist() == list(range(0, USER_COUNT, 2))
    assert batch.item_ids[0, 0] >= offset - USER_COUNT - ITEM_COUNT
    assert batch.scores[0, 0] == int(batch.item_ids[0, 0]) ** 2 + 1000**2
    assert site.client.get_neighbors(1, require_newest=True).is_present


def test_second_region(site, start_cluster):
    second = start_cluster(**SETTINGS)
    site.variables |= {"FIRST": site.old.endpoints[0], "SECOND": second.endpoints[0]}
    restore, switches, split = list_scripts("A second region")
    site.run_script(restore)
    site.start_consumer(second, "v1")
    settings = [("MOVED", "ON"), ("ON", "MOVED")]
    with snapknn.Client(site.old.endpoints, standby_endpoints=second.endpoints) as client:
        answers = [client.get_neighbors(0)]
        for command, expected in zip(switches.splitlines(), settings, strict=True):
            site.run_script(command)
            assert (
                tuple(cluster.connect().get_status()["reads"] for cluster in (site.old, second)) == expected
            )
            answers.append(client.get_neighbors(0))
    for earlier, later in itertools.pairwise(answers):
        assert later.snapshot >= earlier.snapshot
        assert later.item_ids[0] >= earlier.item_ids[0]
    with pytest.raises(subprocess.CalledProcessError):
        site.run_script(split.replace(" --force", ""))
    site.run_script(split)
    assert [cluster.connect().get_status()["reads"] for cluster in (site.old, second)] == ["ON", "ON"]


def test_consumer_refuses_the_vectors_of_another_model(start_cluster, tmp_path):
    feed = Feed(start_cluster(node_count=1, dimension=1, flags=["--model", "v2"]).endpoints[0], tmp_path)
    topic = Topic()
    fields = [{"vector": [1]}, {"vectors": {"v1": [1]}}, {"vector": [1], "vectors": {"v1": [1], "v2": [2]}}]
    topic.produce_messages(
        (f"item:{index}", {"type": "item", "id": index, **row}) for index, row in enumerate(fields)
    )
    for flags in ([], ["--model", "v1"]):
        assert "but the cluster has the model 'v2'" in feed.consume_until_error(topic, *flags)
    feed.consume_until(topic, 3, "--model", "v2")
    assert feed.list_items() == [2]
    assert feed.client.get_item(2).vector.tolist() == [2]
    assert [json.loads(value)["id"] for _, _, value in feed.read_invalid_messages()] == [0, 1]
