"""What others do to a plane's file while an archive is adding to it, or between two archives."""

import contextlib
import os
import signal
import subprocess

import h5py
import numpy as np
import pytest

from cluster import BINARY
from test_growing_planes import FIRST, archive, arrays, is_same  # noqa: F401


@pytest.fixture
def frozen(archive, library):  # noqa: F811
    """Stops an archive at that write to x_1.h5. It goes on to its end as the block is left."""

    @contextlib.contextmanager
    def at_write(write):
        environment = {**os.environ, "LD_PRELOAD": library("kill_in_a_plane"),
                       "KILL_AT": str(write), "FREEZE": "1"}
        with subprocess.Popen(
            [BINARY, "archive", str(archive.job), "--out", archive.out, "--keep",
             "--cluster", archive.cluster.folder], env=environment, stderr=subprocess.PIPE, text=True,
        ) as process:
            try:
                assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
                yield process
            finally:
                process.send_signal(signal.SIGCONT)
                process.said = process.communicate()[1]

    return at_write


def add_mask(path, **options):
    with h5py.File(path, "r+", **options) as file:
        file["mask"] = np.ones(50_000)


@pytest.mark.parametrize("grows", [True, False])
def test_an_addition_to_a_plane_that_awaits_its_turn_is_kept(archive, frozen, tmp_path, grows):
    later = archive.path.with_name("z_1.h5")
    if not grows:
        os.link(later, tmp_path / "backup.h5")
    with frozen(1):
        add_mask(later)
        added = arrays(later)
    archive.go_on()
    assert is_same(arrays(later), arrays(archive.whole / "planes/z_1.h5"))
    assert is_same(arrays(later.parents[1] / "earlier/z_1.1.h5"), added)


def open_and_close(path, **options):
    """Which cuts the file at the end that the library knows of."""
    h5py.File(path, "r+", **options).close()


@pytest.mark.parametrize("change", [add_mask, open_and_close])
def test_a_writer_that_takes_no_lock_spoils_no_record(archive, frozen, change):
    with frozen(10) as process:
        change(archive.path, locking=False)
    archive.go_on()
    assert archive.is_whole()
    assert process.returncode != 0 and "another program changed" in process.said


def test_a_variable_that_was_cut_short_is_not_filled_with_zeros(archive):
    with h5py.File(archive.path, "r+") as file:
        file["v"].resize(FIRST - 3, axis=0)
    before = archive.path.read_bytes()
    assert "its v has 170 of the 173 records" in archive.go_on(status=2).stderr
    assert archive.path.read_bytes() == before


def test_a_plane_that_is_open_for_writing_without_a_lock_is_replaced(archive):
    with h5py.File(archive.path, "r+", locking=False) as file:
        archive.go_on()
        file["mask"] = np.ones(50_000)
    assert archive.is_whole()
    assert "mask" in arrays(archive.path.parents[1] / "earlier/x_1.1.h5")
