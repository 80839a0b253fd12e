"""unlink_absent.py FOLDER: in its Markdown, a link to a file that it lacks becomes text.

The package has the manual, but not the source or the journal to which that refers.
"""

import re
import sys
from pathlib import Path

LINK = re.compile(r"\[([^][]+)\]\((?!https?:|#)([^)\s#]+)[^)\s]*\)")


def unlink_absent(page: Path, root: Path) -> None:
    def mended(link: re.Match[str]) -> str:
        target = (page.parent / link[2]).resolve()
        if target.exists():
            return link[0]
        return f"{link[1]} (`{target.relative_to(root)}` in the source)"

    page.write_text(LINK.sub(mended, page.read_text(encoding="utf-8")), encoding="utf-8")


if __name__ == "__main__":
    folder = Path(sys.argv[1]).resolve()
    for each in folder.rglob("*.md"):
        unlink_absent(each, folder)
