"""Variants of millrace that need no second compilation of it."""

import os
import subprocess
from pathlib import Path


def write_other_build(binary: Path, other: Path) -> Path:
    """Writes a copy with another build id. It computes as the first does, but cannot know that."""
    notes = subprocess.run(["readelf", "-n", binary], capture_output=True, text=True, check=True)
    build = bytes.fromhex(notes.stdout.split("Build ID:")[1].split()[0])
    other.write_bytes(binary.read_bytes().replace(build, build[1:] + build[:1]))
    other.chmod(0o755)
    return other


def with_sick_disks(folder: Path) -> dict[str, str]:
    """Gives the environment in which workers' disks can have the faults of sick_disk.c."""
    library = folder / "sick_disk.so"
    source = Path(__file__).resolve().parents[1] / "system" / "sick_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    sanitizer = f"verify_asan_link_order=0:{os.environ.get('ASAN_OPTIONS', '')}"
    return {"LD_PRELOAD": str(library), "ASAN_OPTIONS": sanitizer}
