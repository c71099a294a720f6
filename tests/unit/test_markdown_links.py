"""Every relative link in the manual and the journal names a file that exists, and a heading that it has."""

import re
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGE_PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md")
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.+)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


def list_anchors(page: Path) -> list[str]:
    """Return the anchors that GitHub derives from the headings. It numbers a repeated one from 1."""
    headings = (RELATIVE_LINK.sub("", heading) for heading in HEADING.findall(read_prose(page)))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return [f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)]


def list_broken_links(page: Path) -> list[str]:
    broken_links = []
    for link in RELATIVE_LINK.findall(CODE_SPAN.sub("", read_prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_files_and_headings_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `run` command\n```sh\n# Comment\n```\n"
        "[a](#the-run-command) [b](page.md) [c](https://example.org) [d](missing.md) [e](page.md#comment)\n"
    )
    assert list_broken_links(page) == ["missing.md", "page.md#comment"]


def test_relative_links_resolve():
    pages = [page for pattern in PAGE_PATTERNS for page in sorted(ROOT.glob(pattern))]
    assert ROOT / "README.md" in pages
    broken_links = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in list_broken_links(page)]
    assert not broken_links, "\n".join(broken_links)
