"""Finds the relative links of Markdown files whose target file or anchor does not exist.

`python3 -m tests.tools.markdown_links [PATH...]` prints them, by default for all of the documentation.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
DOCUMENTATION_PATHS = [
    REPOSITORY_DIRECTORY / name for name in ("README.md", "CHANGELOG.md", "docs", "journal")
]

_CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.M | re.S)
_CODE_SPAN = re.compile(r"(`+)[^`\n]+\1")
_HEADING = re.compile(r"^#{1,6} +(.+?) *$", re.M)
_INLINE_LINK = re.compile(r"\]\(([^)\s]+)[^)\n]*\)")


def read_prose(page: Path) -> str:
    """Returns the text of `page` with blank lines in place of its code blocks."""
    return _CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub generates for the headings of `page`."""
    slug_counts = Counter(
        re.sub(r"[^\w -]", "", _INLINE_LINK.sub("", heading).lower()).replace(" ", "-")
        for heading in _HEADING.findall(read_prose(page))
    )
    return {
        f"{slug}-{index}" if index else slug for slug, count in slug_counts.items() for index in range(count)
    }


def list_pages(paths: Iterable[Path]) -> Iterator[Path]:
    for path in paths:
        yield from sorted(path.rglob("*.md")) if path.is_dir() else [path]


def is_link_valid(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme or url.netloc:
        return True
    target = page.parent / unquote(url.path) if url.path else page
    if url.fragment and target.suffix == ".md" and target.is_file():
        return unquote(url.fragment) in list_anchors(target)
    return target.exists()


def find_broken_links(paths: Iterable[Path]) -> list[str]:
    """Returns "PAGE:LINE: LINK" for each broken link of the Markdown files in or below `paths`."""
    return [
        f"{page}:{line_number}: {link}"
        for page in list_pages(paths)
        for line_number, line in enumerate(read_prose(page).split("\n"), 1)
        for link in _INLINE_LINK.findall(_CODE_SPAN.sub("", line))
        if not is_link_valid(page, link)
    ]


if __name__ == "__main__":
    broken_links = find_broken_links(list(map(Path, sys.argv[1:])) or DOCUMENTATION_PATHS)
    sys.exit("\n".join(broken_links) or None)
