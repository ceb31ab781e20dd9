"""Input rows and expected lists for the tests of the command line and the Python client."""

import json
from pathlib import Path

import numpy as np

import snapknn
from tests.support.cluster import Cluster, run_snapknn
from tests.support.oracle import compute_scores


def generate_vectors(row_count, seed=0, dimension=8):
    """Returns values that float16 represents exactly."""
    return np.random.default_rng(seed).standard_normal((row_count, dimension)).astype("f2").astype("f4")


def save_array(path: Path, values, dtype=None) -> Path:
    np.save(path, np.asarray(values, dtype))
    return path


def run_command(cluster: Cluster, command: str, *arguments, check=True):
    return run_snapknn(command, "--endpoint", ",".join(cluster.endpoints), *arguments, check=check)


def get_error_output(cluster: Cluster, command: str, *arguments) -> str:
    result = run_command(cluster, command, *arguments, check=False)
    assert result.returncode > 0, result.stdout
    return result.stderr


def count_acknowledged_requests(progress_file: Path) -> int:
    lines = progress_file.read_text().split("\n")[1:-1] if progress_file.exists() else []
    return sum(line.split()[1] != "0" for line in lines)


def clear_cluster(cluster: Cluster, client: snapknn.Client, directory: Path) -> None:
    client.take_snapshot()
    run_command(cluster, "backup", "--directory", directory)
    client.write_atomically(
        expired_item_ids=np.load(directory / "item_ids.npy"),
        deleted_user_ids=np.load(directory / "user_ids.npy"),
    )
    client.take_snapshot()


def assert_exact_lists(
    cluster: Cluster, actual_ids, actual_scores, user_vectors, item_ids, item_vectors
) -> None:
    """Compares one list per row of `user_vectors` with brute force, scores bit for bit."""
    item_ids = np.asarray(item_ids, np.uint64)
    for ids, scores, user_vector in zip(actual_ids, actual_scores, user_vectors, strict=True):
        expected_scores = compute_scores(cluster.metric, user_vector, item_vectors)
        keys = expected_scores if cluster.metric == "l2" else -expected_scores
        best = np.lexsort((item_ids, keys))[: cluster.k]
        assert ids.tolist() == item_ids[best].tolist()
        assert scores.tobytes() == expected_scores[best].tobytes()


def assert_contents(cluster: Cluster, user_ids, user_vectors, item_ids, item_vectors) -> None:
    """Asserts that the newest snapshot holds exactly these rows, and exact lists."""
    with snapknn.Client(cluster.endpoints) as client:
        record = client.get_snapshot_record()
        batch = client.get_neighbor_batch(user_ids, with_scores=True)
    assert (record.user_count, record.item_count) == (len(user_ids), len(item_ids))
    assert_exact_lists(cluster, batch.item_ids, batch.scores, user_vectors, item_ids, item_vectors)


def format_json_lines(ids, vectors, **fields) -> bytes:
    rows = (
        {"id": row_id, "vector": vector, **fields}
        for row_id, vector in zip(ids, vectors.tolist(), strict=True)
    )
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def assert_items(client: snapknn.Client, ids, vectors, expire_times=None) -> None:
    """Asserts that the newest snapshot holds exactly these items, with the same bits."""
    assert client.get_snapshot_record().item_count == len(ids)
    items = [client.get_item(item_id) for item_id in ids]
    assert np.stack([item.vector for item in items]).tobytes() == np.float32(vectors).tobytes()
    assert [item.expire_time_ms for item in items] == (expire_times or [snapknn.NEVER] * len(ids))
