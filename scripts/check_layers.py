"""Holds the sources to the layers of CMakeLists.txt.

A file may include only the layers that its own depends on, and must be in its layer's namespace. No
two files may define one name in one namespace: the linker would silently keep one of the two.
The leader's folders are layers too, and its modules, each a .cpp with its .hpp, form no cycle.
The sources are read as clang-format lays them out, which takes a moment and needs no build.
"""

import re
import sys
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NAMESPACE_OF = {"case": "cases"}  # where the folder's name is a keyword
LEADER = "cluster/leader"
# From the bottom up. The last stands for the files that are in no folder.
LEADER_LAYERS = (
    "state machines data crews jobs rebuilds runs queue requests kept dispatch .".split())
OPENING = re.compile(r"namespace ?([\w: ]*?) ?\{$")
DEFINITION = re.compile(
    r"(?:struct|class|union|enum(?: class)?) (\w+)(?: final)?(?: :[^:].*| \{.*)$"
    r"|inline (?:const|constexpr) [^(=]*?\b(k[A-Z]\w*)\b"
)


def visible_layers() -> dict[str, set[str]]:
    """Maps each layer's folder to the folders that it may include."""
    by_name: dict[str, set[str]] = {}
    visible: dict[str, set[str]] = {}
    for call in re.findall(r"^layer\(([^)]*)\)", (ROOT / "CMakeLists.txt").read_text(), re.M):
        folder, *dependencies = call.split()
        visible[folder] = {folder}.union(*(by_name.get(other, set()) for other in dependencies))
        by_name[Path(folder).name] = visible[folder]
    return visible


def scoped_lines(text: str) -> Iterator[tuple[list[str], str]]:
    """Gives each line with the namespaces that are open at it. An unnamed one is ""."""
    scope: list[str] = []
    for line in text.splitlines():
        if opening := OPENING.match(line):
            scope = [*scope, opening[1].replace("inline ", "")]
        elif line.startswith("}  // namespace"):
            scope = scope[:-1]
        yield scope, line


def faults_of(sources: dict[str, dict[str, str]], visible: dict[str, set[str]]) -> Iterator[str]:
    """`sources` holds each layer's files: their texts, by name."""
    defined: dict[str, str] = {}
    for layer, files in sources.items():
        folder = Path(layer).name
        own = f"millrace::{NAMESPACE_OF.get(folder, folder)}"
        for name, text in files.items():
            for included in re.findall(r'^#include "((?:cluster/)?\w+)/', text, re.M):
                if included in visible and included not in visible[layer]:
                    yield f"{name} includes {included}/, which {layer} does not depend on"
            for scope, line in scoped_lines(text):
                place = "::".join(scope)
                is_ours = place.startswith("millrace") and OPENING.match(line)
                if is_ours and not f"{place}::".startswith(f"{own}::"):
                    yield f"{name} opens {place}, and its layer's namespace is {own}"
                if (found := DEFINITION.match(line)) and "" not in scope:
                    full_name = f"{place}::{found[1] or found[2]}"
                    if defined.setdefault(full_name, name) != name:
                        yield f"{name} and {defined[full_name]} both define {full_name}"


def leader_faults(files: dict[str, str]) -> Iterator[str]:
    """`files` holds the leader's texts, by name."""
    uses: dict[str, set[str]] = {}
    for name, text in files.items():
        module = Path(name).relative_to(f"src/{LEADER}").with_suffix("")
        if (layer := str(module.parent)) not in LEADER_LAYERS:
            yield f"{name} is in none of the leader's layers"
            continue
        visible = LEADER_LAYERS[: LEADER_LAYERS.index(layer) + 1]
        for included in re.findall(rf'^#include "{LEADER}/(.*)\.hpp"', text, re.M):
            if str(Path(included).parent) not in visible:
                yield f"{name} includes {included}.hpp, which is in a higher layer"
            if included != str(module):
                uses.setdefault(str(module), set()).add(included)
    try:
        TopologicalSorter(uses).prepare()
    except CycleError as error:
        yield "the leader's includes form a cycle: " + " -> ".join(reversed(error.args[1]))


def main() -> int:
    visible = visible_layers()
    sources = {
        layer: {
            str(path.relative_to(ROOT)): path.read_text()
            for path in sorted((ROOT / "src" / layer).rglob("*.[ch]pp"))
        }
        for layer in visible
    }
    faults = [*faults_of(sources, visible), *leader_faults(sources[LEADER])]
    for fault in faults:
        print(fault, file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
