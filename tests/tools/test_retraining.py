"""Runs the commands of "Switching to a retrained model" in docs/operations.md."""

import os
import re
import subprocess
import sys

import numpy as np

import snapknn
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY


def test_switch_keeps_labels_filters_exclusions_offsets_expire_times_and_takedowns(start_cluster, tmp_path):
    old_cluster, new_cluster = (
        start_cluster(node_count=1, dimension=dimension, k=3, exclusion_limit=2) for dimension in (1, 2)
    )
    page = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    section = page.partition("## Switching to a retrained model")[2].partition("\n## ")[0]
    export_script, import_script = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)

    def run_script(script):
        variables = {"ENDPOINT": old_cluster.endpoints[0], "NEW_ENDPOINT": new_cluster.endpoints[0]}
        variables["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "clients/python/src")
        functions = f'snapknn() {{ "{BINARY}" "$@"; }}; python3() {{ "{sys.executable}" "$@"; }}\n'
        subprocess.run(
            ["bash", "-ec", functions + script], cwd=tmp_path, env=os.environ | variables, check=True
        )

    source_name, expire_time_ms = 'views "é"\n\\/0', 4 * 10**12
    with snapknn.Client(old_cluster.endpoints) as client:
        client.upsert_items(range(1, 6), [[index] for index in range(1, 6)], expire_time_ms)
        client.upsert_items([6], [[0]], labels=[["blocked"]])
        client.wait_until_visible(client.upsert_users([7], [[0]], filters=[{"none_of": ["blocked"]}]))
        client.write_atomically(
            excluded_user_ids=7, excluded_item_ids=[2, 1], expired_item_ids=[3], source=(source_name, 0, 500)
        )
    run_script(export_script)
    for kind in ("item", "user"):
        np.save(
            tmp_path / f"new_{kind}_vectors.npy", np.tile(np.load(tmp_path / f"old/{kind}_vectors.npy"), 2)
        )
    for _ in range(2):  # An interrupted step may be repeated.
        run_script(import_script)
    with snapknn.Client(new_cluster.endpoints) as client:
        client.take_snapshot()
        assert client.get_neighbors(7).item_ids.tolist() == [4, 5]
        assert (client.get_offset(source_name), client.get_item(4).expire_time_ms) == (500, expire_time_ms)
        client.wait_until_visible(client.exclude_items(7, [4]))  # It ends the oldest exclusion.
        assert client.get_neighbors(7).item_ids.tolist() == [2, 5]
