"""The includes in src/ follow the table "Source layout" of docs/architecture.md."""

import re

from tests.support.cluster import REPOSITORY_DIRECTORY


def test_directories_include_only_later_directories():
    table = (REPOSITORY_DIRECTORY / "docs/architecture.md").read_text().partition("## Source layout")[2]
    directories = re.findall(r"[\w/]+", " ".join(re.findall(r"^\| (`.*?`) \|", table, re.M)))
    source_directory = REPOSITORY_DIRECTORY / "src"
    assert sorted(directories) == sorted(
        str(path.parent.relative_to(source_directory)) for path in source_directory.rglob("CMakeLists.txt")
    )
    violations = [
        f"{path} includes {included}/"
        for index, directory in enumerate(directories)
        for path in (source_directory / directory).iterdir()
        if not path.stem.endswith(("_test", "_benchmark"))
        for included in re.findall(r'^(?:#include|import) "([\w/]+)/', path.read_text(), re.M)
        if included not in directories[index:]
    ]
    assert violations == []
