"""Writes journal/README.md, which lists the title of every entry."""

from itertools import groupby
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INTRODUCTION = """# Journal

`design/` has one entry per design decision, with the options, their measurements and the failed attempts.
`fixes/` has one per fault, by area. An entry describes the code of its time;
[docs/](../docs) describes the current release.
`python3 tools/write_journal_index.py` writes this index.
"""


def format_index() -> str:
    paths = sorted(path.relative_to(JOURNAL_DIRECTORY) for path in JOURNAL_DIRECTORY.glob("*/**/*.md"))
    text = INTRODUCTION
    for directory, entries in groupby(paths, lambda path: path.parent):
        text += f"\n## {directory}\n\n"
        for path in entries:
            title = (JOURNAL_DIRECTORY / path).read_text().partition("\n")[0].removeprefix("# ")
            text += f"- [{title}]({path})\n"
    return text


if __name__ == "__main__":
    (JOURNAL_DIRECTORY / "README.md").write_text(format_index())
