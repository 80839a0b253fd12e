import ctypes
import os
import shutil
import subprocess

import pytest
from xdist.scheduler import LoadScheduling

CLONE_NEWNET = 0x40000000


def pytest_configure():
    """Gives each of pytest's processes a loopback of its own, which the system allows only to root.

    No other test can then take the ports of a node that is down, or answer in its place.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class OneAtATime(LoadScheduling):
    """In xdist's own batches, neighbouring tests wait for each other while processes are idle."""

    def _send_tests(self, node, num):
        # A process begins a test only once it knows its next.
        super()._send_tests(node, max(2 - len(self.node2pending[node]), 0))


def pytest_xdist_make_scheduler(config, log):
    return OneAtATime(config, log)


def pytest_collection_modifyitems(items):
    """The long tests begin first, with a short one after each, so that none waits for another."""
    long = [item for item in items if item.get_closest_marker("long")]
    items[:] = [item for item in items if item not in long]
    for place, item in enumerate(long):
        items.insert(2 * place, item)


@pytest.fixture(scope="session", autouse=True)
def sanitizer_reports(tmp_path_factory):
    """A cluster outlives a node that a sanitizer stops, so every process reports to this folder."""
    folder = tmp_path_factory.mktemp("sanitizers")
    for name in "ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS":
        os.environ[name] = f"{os.environ.get(name, '')}:log_path='{folder}/report'"
    yield folder
    require_no_reports(folder)


@pytest.fixture(autouse=True)
def check_and_tidy_up(request, tmp_path, sanitizer_reports):
    """Keeps only the folders of tests that fail, since each etcd member takes 128 MB."""
    failed_before = request.session.testsfailed
    yield
    require_no_reports(sanitizer_reports)
    remove_unless_failed([tmp_path], request.session.testsfailed > failed_before)


@pytest.fixture(scope="module", autouse=True)
def tidy_up_after_module(request, tmp_path_factory, sanitizer_reports):
    """Every process makes a module's fixtures for itself, so their folders add up."""
    base = tmp_path_factory.getbasetemp()
    before, failed_before = set(base.iterdir()), request.session.testsfailed
    yield
    remove_unless_failed(set(base.iterdir()) - before, request.session.testsfailed > failed_before)


def remove_unless_failed(folders, has_failed):
    if not has_failed and "MILLRACE_KEEP_FILES" not in os.environ:
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)


def require_no_reports(folder):
    seen = [path.rename(folder / f"seen-{path.name}") for path in folder.glob("report.*")]
    reports = "\n".join(path.read_text(errors="replace") for path in seen)
    assert not reports.strip(), reports
