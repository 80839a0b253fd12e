"""A second build of millrace, without a second compilation."""

import subprocess
from pathlib import Path


def write_other_build(binary: Path, other: Path) -> Path:
    """Writes a copy with another build id. It computes as the first does, but cannot know that."""
    notes = subprocess.run(["readelf", "-n", binary], capture_output=True, text=True, check=True)
    build = bytes.fromhex(notes.stdout.split("Build ID:")[1].split()[0])
    other.write_bytes(binary.read_bytes().replace(build, build[1:] + build[:1]))
    other.chmod(0o755)
    return other
