"""The archive that `make package` writes."""

import os
import re
import subprocess
import sys

import pytest

from cluster import BINARY, ROOT, read_rows
from test_manual import links_in

# Offers two updates. That of xxhash is the installed library with a mark, and zlib's cannot be had.
APT_GET = """#!/bin/sh
[ "$1" = --simulate ] && exec printf 'Inst %s\\n' libxxhash0 zlib1g
[ "$3" = libxxhash0:amd64 ] || exit 100
umask 022
library=usr/lib/x86_64-linux-gnu/libxxhash.so.0
install -D /$library made/$library && printf updated >> made/$library && mkdir made/DEBIAN
printf 'Package: libxxhash0\\nVersion: 99\\nArchitecture: amd64\\n' > made/DEBIAN/control
dpkg-deb --nocheck --build made update.deb
"""


@pytest.mark.skipif(bool(os.environ.get("MILLRACE_SANITIZE")), reason="needs a release build")
def test_the_package_runs_has_updates_and_asks_for_nothing_after_glibc_2_34(case, tmp_path):
    (tmp_path / "apt-get").write_text(APT_GET)
    (tmp_path / "apt-get").chmod(0o755)
    done = subprocess.run([ROOT / "scripts" / "package.sh", BINARY, tmp_path, "--newest"],
                          env={**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"},
                          capture_output=True, text=True)
    assert done.returncode == 0 and "an outdated zlib1g" in done.stderr, done.stderr
    (root,) = tmp_path.glob("millrace-*-x86_64")
    assert (root / "lib" / "libxxhash.so.0").read_bytes().endswith(b"updated")
    assert "libxxhash0 99\n" in (root / "licences" / "SOURCES").read_text()
    files = [root / "bin" / "millrace", *root.glob("lib/*"), *root.glob("libexec/*")]
    listing = subprocess.check_output(["objdump", "-p", *files], text=True)
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", listing))) <= 34
    command = [root / "millrace", "run", case(), "--out", tmp_path / "out"]
    subprocess.run(command, check=True, env={"LD_BIND_NOW": "1"})
    assert len(read_rows(tmp_path / "out")) == 40
    assert os.access(root / "bin" / "millrace-slurm", os.X_OK)
    assert not (root / "journal").exists()
    links = [(page.name, target) for page in root.rglob("*.md") for target, _ in links_in(page)]
    assert len(links) > 100 and [link for link in links if not link[1].exists()] == []


def test_packaging_fails_on_a_symbol_of_a_later_glibc(tmp_path):
    source = "#include <stdlib.h>\nint main() { return arc4random_uniform(1); }"
    subprocess.run(["cc", "-xc", "-o", tmp_path / "late", "-"], input=source, text=True, check=True)
    command = [sys.executable, ROOT / "scripts" / "fit_to_glibc.py", tmp_path / "late"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1 and "arc4random_uniform@GLIBC_2.36" in done.stderr
