"""Fails if a source file includes a layer that its own does not depend on in CMakeLists.txt."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def visible_layers() -> dict[str, set[str]]:
    """Maps each layer's folder to the folders that it may include."""
    by_name: dict[str, set[str]] = {}
    visible: dict[str, set[str]] = {}
    for call in re.findall(r"^layer\(([^)]*)\)", (ROOT / "CMakeLists.txt").read_text(), re.M):
        folder, *dependencies = call.split()
        visible[folder] = {folder}.union(*(by_name.get(other, set()) for other in dependencies))
        by_name[Path(folder).name] = visible[folder]
    return visible


def main() -> int:
    visible = visible_layers()
    faults = [
        f"{path.relative_to(ROOT)} includes {included}/, which {layer} does not depend on"
        for layer in visible
        for path in sorted((ROOT / "src" / layer).rglob("*.[ch]pp"))
        for included in re.findall(r'^#include "((?:cluster/)?\w+)/', path.read_text(), re.M)
        if included in visible and included not in visible[layer]
    ]
    for fault in faults:
        print(fault, file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
