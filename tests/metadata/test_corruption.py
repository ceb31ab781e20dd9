"""etcd returns a corrupt value without an error. The nodes must read it from another member."""

import re

import pytest

from tests.integration.test_restarts import create_loaded_writer, restart_cluster

ROUND_KEY_PATTERN = rb"snapknn/1/data/round/[0-9a-f]{16}"
# A key's pattern, and the offset of the corrupt byte from the key's end. At 20, etcd stores the value.
CORRUPTIONS = {
    "head_value": (rb"snapknn/1/head", 20),
    "round_value": (ROUND_KEY_PATTERN, 20),
    "round_key": (ROUND_KEY_PATTERN, -30),  # Moves the key out of the range that nodes read.
}


@pytest.mark.parametrize("name", CORRUPTIONS)
def test_corrupt_metadata_is_not_used(start_cluster, name):
    key_pattern, key_offset = CORRUPTIONS[name]
    cluster = start_cluster()
    writer = create_loaded_writer(cluster)
    cluster.stop()
    # Two of the three, since a node picks its first member at random.
    for member in cluster.list_processes("metadata")[:2]:
        (database,) = member.data_directory.glob("replica-*/member/snap/db")
        contents = bytearray(database.read_bytes())
        offsets = [match.end() + key_offset for match in re.finditer(key_pattern, contents)]
        assert offsets
        for offset in offsets:
            contents[offset] ^= 0x10
        database.write_bytes(contents)
    restart_cluster(writer)
    writer.checked.check_lists()
    writer.run_snapshots(2, size=100)
