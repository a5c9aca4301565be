"""Every relative link in the project's Markdown leads to a file, and to a heading if it names one."""

import collections
import functools
import re

from cluster import ROOT

FOLDERS = ["bench", "crates", "deploy", "docs", "journal", "tests"]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


@functools.cache
def anchors(page):
    """As GitHub names them: a repeated heading gets a number."""
    headings = (re.sub(r"\]\(.*?\)", "", text) for text in re.findall(r"(?m)^#+ (.*)", prose(page)))
    counts = collections.Counter(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings)
    return {f"{name}-{n}" if n else name for name, count in counts.items() for n in range(count)}


def broken_links(page):
    def resolves(link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or (target.suffix == ".md" and anchor in anchors(target)))

    links = re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    return [link for link in links if not resolves(link)]


def test_a_missing_file_or_heading_is_found(tmp_path):
    page = tmp_path / "a.md"
    page.write_text("# A worker's `key`\n[1](#a-workers-key) [2](a.md#lock) [3](b.md) `[4](c.md)`\n```\n# lock\n```\n")
    assert broken_links(page) == ["a.md#lock", "b.md"]


def test_every_link_resolves():
    pages = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]
    assert ROOT / "docs/tutorial.md" in pages
    broken = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)]
    assert not broken, "\n".join(broken)
