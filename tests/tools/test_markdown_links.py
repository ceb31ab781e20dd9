"""Every relative link and anchor in the documentation resolves."""

from tests.tools.markdown_links import DOCUMENTATION_PATHS, find_broken_links


def test_documentation_has_no_broken_link():
    assert find_broken_links(DOCUMENTATION_PATHS) == []


def test_missing_files_and_anchors_are_found(tmp_path):
    (tmp_path / "manual").mkdir()
    (tmp_path / "api.md").write_text("# KNN.GET and `GET`\n## Notes\n## Notes\n```sh\n# Comment\n```\n")
    valid_links = ["../api.md#knnget-and-get", "../api.md#notes-1", "#page", "..", "https://example.com/a.md"]
    broken_links = ["api.md", "../api.md#notes-2", "../api.md#comment", "#notes", "missing.png"]
    page = tmp_path / "manual/page.md"
    page.write_text(
        "# Page\n```\n[code](missing.md)\n```\n`[code](missing.md)`\n"
        + "".join(f"[`text`]({link})\n" for link in broken_links + valid_links)
    )
    assert find_broken_links([tmp_path]) == [
        f"{page}:{line_number}: {link}" for line_number, link in enumerate(broken_links, 6)
    ]
