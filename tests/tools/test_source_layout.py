"""The includes in src/ follow the table "Source layout" of docs/internals/architecture.md."""

import re
from pathlib import Path

from tests.support.cluster import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"


def read_layer_indexes():
    """Maps each directory to its layer index. A subdirectory in the column "Job" shares its parent's."""
    table = (
        (REPOSITORY_DIRECTORY / "docs/internals/architecture.md").read_text().partition("## Source layout")[2]
    )
    indexes = {}
    for names, job in re.findall(r"^\| (`.*?`) \| (.*) \|$", table, re.M):
        for directory in re.findall(r"[\w/]+", names):
            indexes[directory] = len(indexes)
            for name in re.findall(r"`(\w+)/`", job):
                if (SOURCE_DIRECTORY / directory / name).is_dir():
                    indexes[f"{directory}/{name}"] = indexes[directory]
    return indexes


def list_sources():
    paths = SOURCE_DIRECTORY.rglob("*")
    return [path.relative_to(SOURCE_DIRECTORY) for path in paths if path.suffix in (".cc", ".h", ".proto")]


def test_table_lists_every_directory():
    assert set(read_layer_indexes()) == {str(path.parent) for path in list_sources()}


def test_directories_include_only_later_directories():
    indexes = read_layer_indexes()
    violations = [
        f"{path} includes {included}"
        for path in list_sources()
        if not path.stem.endswith(("_test", "_benchmark"))
        for included in re.findall(
            r'^(?:#include|import) "(.+/.+)"', (SOURCE_DIRECTORY / path).read_text(), re.M
        )
        if indexes.get(str(Path(included).parent), -1) < indexes[str(path.parent)]
    ]
    assert violations == []


def test_sources_include_nothing_from_tests():
    violations = [
        f"{path} includes {directory}/"
        for path in list_sources()
        for directory in re.findall(r'^#include "(.+)/', (SOURCE_DIRECTORY / path).read_text(), re.M)
        if not (SOURCE_DIRECTORY / directory).is_dir()
    ]
    assert violations == []
