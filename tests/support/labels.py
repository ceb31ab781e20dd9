"""Random labels and filters."""

import numpy as np

from tests.support.write import Filter

LANGUAGES = ("lang:de", "lang:en", "lang:fr", "语言:中文")
CREATOR_COUNT = 40


class LabelSource:
    """Filters pass every item, most items, a few items, fewer than a typical k, or none."""

    def __init__(self, generator: np.random.Generator) -> None:
        self._generator = generator

    def draw_labels(self, count: int) -> list[list[str]]:
        """Each row has any of a language, a rating, a creator, a rare label and a label of its own."""
        rows = []
        for is_present in self._generator.random((count, 5)) < (0.9, 0.8, 0.7, 0.001, 0.05):
            labels = [
                *self._draw_languages(1),
                "rating:all",
                *self._draw_creators(1),
                "rare",
                f"unique:{self._generator.integers(2**62)}",
            ]
            rows.append([label for label, is_kept in zip(labels, is_present, strict=True) if is_kept])
        return rows

    def draw_filter(self) -> Filter:
        filters: list[Filter] = [
            {},
            {"none_of": self._draw_creators(3)},
            {"any_of": [self._draw_languages(3)]},
            {"any_of": [self._draw_languages(2), ["rating:all"]], "none_of": self._draw_creators(10)},
            {"any_of": [self._draw_creators(1), self._draw_languages(1)]},
            {"any_of": [["rare"]]},
            {"any_of": [["lang:unknown"]]},
        ]
        return filters[self._generator.choice(len(filters), p=(0.4, 0.2, 0.15, 0.1, 0.05, 0.05, 0.05))]

    def draw_filters(self, count: int) -> list[Filter]:
        return [self.draw_filter() for _ in range(count)]

    def _draw_languages(self, count: int) -> list[str]:
        return [LANGUAGES[index] for index in self._generator.integers(len(LANGUAGES), size=count)]

    def _draw_creators(self, count: int) -> list[str]:
        return [f"creator:{index}" for index in self._generator.integers(CREATOR_COUNT, size=count)]
