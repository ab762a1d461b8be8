"""Checks the relative links and anchors in Markdown files, and the pages that source files name.

Journal entries describe earlier commits, so only the journal's index is checked.
"""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
HEADING = re.compile(r"^#+ (.+)", re.MULTILINE)
RELATIVE_LINK = re.compile(r'\]\((?![a-z]+:)([^)\s]+)(?: "[^"]*")?\)')
PAGE_PATH = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")


def read_prose(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text())


def list_anchors(path: Path) -> list[str]:
    """Return the anchors that GitHub derives from the headings of the Markdown file at `path`."""
    headings = HEADING.findall(read_prose(path))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(path: Path) -> list[str]:
    if path.suffix == ".md":
        directory, links = path.parent, RELATIVE_LINK.findall(read_prose(path))
    else:
        directory, links = ROOT, PAGE_PATH.findall(path.read_text(errors="replace"))
    broken_links = []
    for link in links:
        name, _, anchor = link.partition("#")
        target = directory / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def main() -> int:
    names = subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines()
    errors = [
        f"{name}: the link {link} does not resolve"
        for name in names
        if name == "journal/README.md" or not name.startswith("journal/")
        for link in find_broken_links(ROOT / name)
    ]
    print("\n".join(errors) or "all links resolve")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
