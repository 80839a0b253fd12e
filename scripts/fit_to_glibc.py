"""fit_to_glibc.py FILE...: makes ELF files load with glibc 2.34, or says what prevents it.

Debian 12's compiler asks for two later symbols. Each is pointed at the oldest version instead.
glibc has `hypot` there too, and package.sh supplies `arc4random`.
"""

import re
import subprocess
import sys
from pathlib import Path

# What RHEL 9 has. The package takes libgcc_s from the system, as glibc itself does.
NEWEST = {"GLIBC": (2, 34), "GCC": (7, 0, 0)}
OLDEST_GLIBC = "GLIBC_2.2.5"
PROVIDED_FOR = {"hypot", "arc4random"}


def readelf(option: str, path: Path) -> str:
    return subprocess.check_output(["readelf", "--wide", option, path], text=True)


def is_too_new(version: str) -> bool:
    family, _, number = version.partition("_")
    if family not in NEWEST:
        return False
    return not number[0].isdigit() or tuple(map(int, number.split("."))) > NEWEST[family]


def needed_versions(path: Path) -> list[dict[str, int]]:
    """For each library that `path` needs, where the entry of each version lies in the file."""
    section = readelf("--version-info", path).partition("Version needs section")[2]
    start = re.search(r"Offset: (\w+)", section)
    if start is None:
        return []
    entry = re.compile(r"(\w+): +Name: (\S+)")
    return [
        {name: int(start[1], 16) + int(offset, 16) for offset, name in entry.findall(library)}
        for library in section.split("File:")[1:]
    ]


def fit(path: Path) -> list[str]:
    """Gives what still prevents it."""
    wanted = re.findall(r" UND (\w+)@(\S+)", readelf("--dyn-syms", path))
    late = [f"{name}@{at}" for name, at in wanted if is_too_new(at) and name not in PROVIDED_FOR]
    if late:
        return late
    contents = bytearray(path.read_bytes())
    for versions in needed_versions(path):
        for version in set(filter(is_too_new, versions)) & {at for _, at in wanted}:
            entry, oldest = versions[version], versions[OLDEST_GLIBC]
            for field in 0, 8:  # vna_hash and vna_name, of Elf64_Vernaux
                contents[entry + field:entry + field + 4] = contents[oldest + field:][:4]
    path.write_bytes(contents)
    return [name for versions in needed_versions(path) for name in versions if is_too_new(name)]


if __name__ == "__main__":
    faults = [f"{name} needs {need}" for name in sys.argv[1:] for need in fit(Path(name))]
    sys.exit("\n".join(["The package would not run with glibc 2.34:", *faults]) if faults else 0)
