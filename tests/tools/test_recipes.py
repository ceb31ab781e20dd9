"""Runs the functions of docs/manual/recipes.md on real clusters, and compares them with brute force."""

import re
from types import SimpleNamespace

import numpy as np
import pytest

import snapknn
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.oracle import compute_scores
from tests.support.vectors import VectorSource

DIMENSION = 8
K = 10
ITEM_COUNT = 1000
USER_COUNT = 30


def load_recipe(heading):
    """Returns the section's definitions. test_installation.py runs the example that follows them."""
    section = (REPOSITORY_DIRECTORY / "docs/manual/recipes.md").read_text().split(f"\n## {heading}\n")[1]
    names = {}
    exec(re.search(r"^```python\n(.*?)^with ", section, re.M | re.S)[1], names)
    return SimpleNamespace(**names)


def sort_item_ids(keys):
    """Item IDs are indices of `keys`. Returns them by ascending key, and then by ID."""
    return np.argsort(keys, kind="stable").tolist()


@pytest.fixture
def generator():
    return np.random.default_rng(0)


@pytest.fixture
def draw_vectors(generator):
    return VectorSource(DIMENSION, generator).draw_vectors


def test_filters_select_by_language_country_and_creator(start_cluster, generator, draw_vectors):
    recipe = load_recipe("Language, country and blocked creators")
    languages, countries, creator_ids = ["de", "en", "fr", "it"], ["at", "ch", "de"], range(12)

    def draw_subset(values, min_count):
        return generator.permutation(values)[: generator.integers(min_count, len(values))].tolist()

    items = [
        (generator.choice(languages), generator.choice(creator_ids), draw_subset(countries, 0))
        for _ in range(ITEM_COUNT)
    ]
    item_vectors, user_vectors = draw_vectors(ITEM_COUNT), draw_vectors(USER_COUNT)
    with snapknn.Client(start_cluster(dimension=DIMENSION, k=K).endpoints) as client:
        client.upsert_items(
            range(ITEM_COUNT), item_vectors, labels=[recipe.build_labels(*item) for item in items]
        )
        client.upsert_users(range(USER_COUNT), user_vectors)
        for _ in range(2):
            users = [
                (draw_subset(languages, 1), generator.choice(countries), draw_subset(creator_ids, 0))
                for _ in range(USER_COUNT)
            ]
            filters = [recipe.build_filter(*user) for user in users]
            client.wait_until_visible(client.set_filters(range(USER_COUNT), filters))
            for user_id, (user_languages, country, blocked_ids) in enumerate(users):
                is_eligible = [
                    language in user_languages and creator_id not in blocked_ids and country not in blocked
                    for language, creator_id, blocked in items
                ]
                item_ids = sort_item_ids(compute_scores("l2", user_vectors[user_id], item_vectors))
                expected_ids = [item_id for item_id in item_ids if is_eligible[item_id]][:K]
                assert client.get_neighbors(user_id).item_ids.tolist() == expected_ids


def test_recency_ranks_by_similarity_less_weighted_age(start_cluster, generator):
    recipe = load_recipe("Recency")
    week_ms = 7 * 86_400_000
    # Every value has so few bits that each score is exact, whatever the order of its terms.
    item_vectors = generator.integers(-8, 9, (ITEM_COUNT, DIMENSION)) / 16
    user_vectors = generator.integers(-8, 9, (USER_COUNT, DIMENSION)) / 16
    weights = generator.integers(0, 9, USER_COUNT) / 8
    times_ms = recipe.ORIGIN_MS + np.sort(generator.integers(-256, 1024, ITEM_COUNT)) * (week_ms // 256)
    cluster = start_cluster(dimension=DIMENSION + 1, k=K, metric="inner_product")
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_users(range(USER_COUNT), recipe.append_weights(user_vectors, weights))
        for new_ids in np.split(np.arange(ITEM_COUNT), 4):
            new_vectors = recipe.append_creation_times(item_vectors[new_ids], times_ms[new_ids])
            client.wait_until_visible(client.upsert_items(new_ids, new_vectors))
            item_count = new_ids[-1] + 1
            ages = (times_ms[item_count - 1] - times_ms[:item_count]) / week_ms
            scores = user_vectors @ item_vectors[:item_count].T - np.outer(weights, ages)
            expected_ids = [sort_item_ids(-row)[:K] for row in scores]
            assert client.get_neighbor_batch(range(USER_COUNT)).item_ids.tolist() == expected_ids


def test_interests_merge_by_the_best_score(start_cluster, generator, draw_vectors):
    recipe = load_recipe("Several interests per user")
    item_vectors = draw_vectors(ITEM_COUNT)
    # Some users repeat a vector.
    interests = [
        generator.choice(draw_vectors(recipe.INTEREST_COUNT), recipe.INTEREST_COUNT)
        for _ in range(USER_COUNT)
    ]
    with snapknn.Client(start_cluster(dimension=DIMENSION, k=K, metric="cosine").endpoints) as client:
        client.upsert_items(range(ITEM_COUNT), item_vectors)
        positions = [recipe.set_interests(client, *user) for user in enumerate(interests)]
        client.wait_until_visible(positions[-1])
        for user_id, vectors in enumerate(interests):
            scores = np.max([compute_scores("cosine", vector, item_vectors) for vector in vectors], axis=0)
            for count in (3, K):
                assert recipe.get_best_items(client, user_id, count) == sort_item_ids(-scores)[:count]
        assert recipe.get_best_items(client, USER_COUNT, K) == []

        # Lists of different lengths are masked arrays.
        client.expire_items(range(3, ITEM_COUNT))
        client.wait_until_visible(client.exclude_items(recipe.list_interest_ids(0)[0], [0, 1, 2]))
        scores = np.max(
            [compute_scores("cosine", vector, item_vectors[:3]) for vector in interests[0][1:]], 0
        )
        assert recipe.get_best_items(client, 0, K) == sort_item_ids(-scores)


def test_feed_shows_each_item_once_in_the_order_of_scores(cluster, draw_vectors):
    recipe = load_recipe("A feed without repeats")
    item_vectors, user_vector = draw_vectors(50), draw_vectors(1)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(50), item_vectors)
        client.wait_until_visible(client.upsert_users([7], user_vector))
        feed = []
        for _ in range(4):
            shown_ids = set()
            for _ in range(5):  # These pages use up the list of k = 5 items.
                feed += recipe.get_next_page(client, 7, shown_ids, 3)
            client.take_snapshot()
    assert feed == sort_item_ids(compute_scores("l2", user_vector, item_vectors))
