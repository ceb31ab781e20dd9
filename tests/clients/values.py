"""Decodes the values of GET and MGET, and loads a cluster whose lists follow from the user IDs."""

import struct
from dataclasses import dataclass

import numpy as np

ITEM_COUNT = 64
USER_IDS = [*range(150), *(10**power for power in range(3, 20)), 2**64 - 1]
ABSENT_USER_ID = 151


@dataclass(frozen=True)
class Value:
    snapshot: int
    item_ids: list[int] | None
    scores: list[float]


def decode_value(blob: bytes) -> Value:
    snapshot, length = struct.unpack_from("<Qq", blob)
    assert len(blob) - 16 in ({0} if length == -1 else {8 * length, 16 * length})
    if length == -1:
        return Value(snapshot, None, [])
    item_ids = np.frombuffer(blob, "<u8", length, 16).tolist()
    return Value(snapshot, item_ids, np.frombuffer(blob[16 + 8 * length :], "<f8").tolist())


def load_rows(client, first_item_id=0):
    """Writes one-dimensional vectors, and returns once a snapshot shows them."""
    client.upsert_items(range(first_item_id, first_item_id + ITEM_COUNT), np.arange(ITEM_COUNT)[:, None])
    position = client.upsert_users(USER_IDS, [[user_id % ITEM_COUNT + 0.25] for user_id in USER_IDS])
    client.wait_until_visible(position)


def compute_value(snapshot, user_id, count, *, with_scores=False, first_item_id=0):
    if user_id == ABSENT_USER_ID:
        return Value(snapshot, None, [])
    pairs = sorted(((user_id % ITEM_COUNT + 0.25 - index) ** 2, index) for index in range(ITEM_COUNT))[:count]
    scores = [score for score, _ in pairs] if with_scores else []
    return Value(snapshot, [first_item_id + index for _, index in pairs], scores)
