import errno
import os
import subprocess
from pathlib import Path

import importlib

import pytest

from builds import with_sick_disks, write_other_build
from cluster import BINARY, ROOT, Cluster, millrace, write_case
from foreign_fields import HEATED, final_field, read
from node_ends import NODE_ENDS
from slurm_stand_ins import allocation  # noqa: F401
from test_starts import ONE_STEP


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if report.failed and (ends := NODE_ENDS.report()):
        report.sections.append(("Nodes", ends))
    if report.when == "teardown":
        NODE_ENDS.forget()


@pytest.fixture(autouse=True)
def stop_clusters(tmp_path):
    """Stops every local cluster that a test leaves in its folder, however the test ends."""
    yield
    for folder, _, names in os.walk(tmp_path):  # rglob fails if a node removes a folder meanwhile
        if "local.json" in names:
            Cluster(folder).down()


@pytest.fixture
def start_cluster(tmp_path):
    """start_cluster(workers=4, coordinators=3, racks=2) gives a running Cluster."""

    def start(workers, coordinators=1, threads=1, folder="cluster", **options):
        cluster = Cluster(tmp_path / folder)
        return cluster.up(workers=workers, coordinators=coordinators, threads=threads, **options)

    return start


@pytest.fixture
def case(tmp_path):
    """case(time={"steps": 10}) writes a small case file and gives its path."""
    return lambda file="case.toml", **tables: write_case(tmp_path / file, **tables)


@pytest.fixture
def package(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "python")
    monkeypatch.setenv("MILLRACE", str(BINARY))
    return importlib.import_module("millrace")


@pytest.fixture
def other_build(tmp_path):
    """A copy of millrace that counts as another build."""
    return write_other_build(BINARY, tmp_path / "millrace")


@pytest.fixture
def library(tmp_path):
    """library("no_locks") compiles that C file of this folder, for LD_PRELOAD."""

    def compiled(name):
        source, path = Path(__file__).with_name(f"{name}.c"), tmp_path / f"{name}.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", path, source], check=True)
        return str(path)

    return compiled


@pytest.fixture
def without_locks(library):
    """without_locks() gives an environment in which every flock fails."""
    return lambda error=errno.ENOSYS: {
        **os.environ, "LD_PRELOAD": library("no_locks"), "FLOCK_ERROR": str(error)}


@pytest.fixture
def sick_disks(tmp_path, monkeypatch):
    """The workers that start from now on can have the faults of sick_disk.c."""
    for name, value in with_sick_disks(tmp_path).items():
        monkeypatch.setenv(name, value)


@pytest.fixture(scope="module")
def turbulent(tmp_path_factory):
    """The arrays of a small heated channel with eddies."""
    folder = tmp_path_factory.mktemp("turbulent") / "out"
    return final_field(folder, **HEATED, initial={"kind": "synthetic"}, time={"end_time": 10.0})


@pytest.fixture
def start(case, tmp_path):
    """Takes a tiny step from tmp_path/start. Gives the field, or the refusal."""

    def run(status=0, path="start", initial=None, **tables):
        file = case(**(tables or HEATED), time=ONE_STEP,
                    initial={"kind": "file", "path": path, **(initial or {})})
        done = millrace("run", file, "--out", tmp_path / "out", status=status)
        return read(tmp_path / "out") | {"said": done.stderr} if status == 0 else done.stderr

    return run
