"""From the third failure domain on, every commit needs two, however small the new ones are."""

import time

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import wait_until
from tests.support.processes import start_process, stop_process
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("two small failure domains cannot hold a copy of each round", is_deterministic=False)
def test_removals_are_published_after_two_nodes_get_domains_of_their_own(start_limited_cluster):
    cluster, client = start_limited_cluster(400, ["--disk-limit", "30MB"], node_count=16, dimension=64, k=50)

    def set_domains(domains):
        nodes = cluster.list_processes("node")[: len(domains)]
        for node, command, domain in zip(nodes, list(map(stop_process, nodes)), domains, strict=True):
            arguments = [argument for argument in command if not argument.startswith("--failure-domain")]
            start_process(cluster, node, [*arguments, f"--failure-domain={domain}"])

    def fill_disks(upsert_rows, share, batch_size):
        row_count = 0
        while (client.get_status()["disk_capacity_used"] or 0) < share:
            client.wait_until_visible(
                upsert_rows(row_count + np.arange(batch_size), generator.generate_vectors(batch_size))
            )
            row_count += batch_size
        return row_count

    generator = TopicGenerator(64)
    set_domains("a" * 16)
    cluster.wait_until_healthy()
    item_count = fill_disks(client.upsert_items, 0.5, 5000)
    fill_disks(client.upsert_users, 0.8, 400)
    set_domains("bc")
    wait_until(
        lambda: [node["state"] for node in client.get_status()["nodes"]] == ["live"] * 16, "all are live"
    )
    time.sleep(15)  # The repair fills the two disks.
    client.set_snapshot_interval(2000)
    connection = cluster.connect(2)
    for step in range(4):
        write = Write(expired_item_ids=np.arange(2**step, item_count, 2 ** (step + 1)))

        def is_published(command=write.build_command(f"removal-{step}")):  # noqa: B008
            (position,) = connection.execute_pipeline([command])
            return isinstance(position, int) and client.get_snapshot_record().cutoff_position >= position

        check_promise_within(60, is_published, f"removal {step} is published")
