"""A large plane's file grows where it lies, and no crash or other writer loses a record of it."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import BINARY, ROOT, millrace
from test_results_in_s3 import extend

PLANE = "planes/x_1.h5"
FIRST, LAST = 173, 180  # steps; the first fill 17 MB
MANY_PROBES = [[n / 200, 0.0, 0.3] for n in range(1000)]  # 70 steps fill 2 MB


def arrays(path):
    with h5py.File(path) as file:
        return {name: file[name][...] for name in file}


def is_same(found, wanted):
    return list(found) == list(wanted) and all(np.array_equal(found[n], wanted[n]) for n in found)


class Archive:
    """`start` is an archive of the first steps, and the cluster has only the later ones."""

    def __init__(self, cluster, path, folder):
        self.cluster, self.job = cluster, cluster.submit(path)
        self.start, self.out = folder / "start", folder / "out"
        cluster.wait_for(self.job)
        cluster.command("archive", self.job, "--out", self.start, "--keep")
        cluster.command("extend", self.job, "--steps", LAST)
        cluster.wait_for(self.job, lambda status: status["saved_step"] == LAST)
        self.whole = cluster.export(self.job, folder / "whole")
        self.path = self.out / next(self.start.iterdir()).name / PLANE
        self.reset()

    def reset(self):
        shutil.rmtree(self.out, ignore_errors=True)
        shutil.copytree(self.start, self.out)
        self.inode = self.path.stat().st_ino

    def go_on(self, **options):
        return millrace("archive", self.job, "--out", self.out, "--keep",
                        "--cluster", self.cluster.folder, **options)

    def is_whole(self):
        return is_same(arrays(self.path), arrays(self.whole / PLANE))

    def was_copied(self):
        return self.path.stat().st_ino != self.inode


@pytest.fixture
def archive(start_cluster, case, tmp_path):
    planes = [{"normal": "x", "position": 1.0, "every_steps": 1},
              {"normal": "z", "position": 1.0, "every_time": 0.0025, "precision": "single"}]
    path = case(grid={"size": [6.0, 2.0, 3.0], "cells": [28, 64, 48]},
                time={"steps": FIRST, "dt": 0.01}, output={"planes": planes})
    return Archive(start_cluster(workers=1), path, tmp_path)


def test_planes_grow_in_place_to_what_one_export_gives(archive):
    inodes = {path: path.stat().st_ino for path in archive.path.parent.iterdir()}
    archive.go_on()
    assert {path: path.stat().st_ino for path in archive.path.parent.iterdir()} == inodes
    for path in inodes:
        grown, whole = (xr.load_dataset(own, engine="h5netcdf")
                        for own in (path, archive.whole / "planes" / path.name))
        assert grown.identical(whole) and grown.step[-1] == LAST


def test_a_plane_that_another_has_open_or_linked_is_replaced(archive, tmp_path):
    os.link(archive.path, tmp_path / "backup.h5")
    archive.go_on()
    assert archive.is_whole() and len(arrays(tmp_path / "backup.h5")["u"]) == FIRST
    archive.reset()
    with h5py.File(archive.path) as file:
        archive.go_on()
        assert len(file["u"][...]) == FIRST
    assert archive.is_whole() and archive.was_copied()


def test_python_sees_the_new_records_of_a_plane_that_it_still_has_open(archive):
    script = """import millrace, sys
first = millrace.Results(sys.argv[1]).planes("x_1")
again = millrace.Cluster(sys.argv[2]).job(1).export(sys.argv[1]).planes("x_1")
print(len(first.u.values), len(again.u.values), again.u[-1].values.any())"""
    assert subprocess.check_output(
        [sys.executable, "-c", script, archive.path.parents[1], archive.cluster.folder], text=True,
        env={**os.environ, "HDF5_USE_FILE_LOCKING": "FALSE", "MILLRACE": BINARY,
             "PYTHONPATH": ROOT / "python"}) == f"{FIRST} {LAST} True\n"


def test_a_kill_at_any_write_loses_nothing(archive, library, without_locks):
    killer, before = library("kill_in_a_plane"), arrays(archive.path)

    def is_killed_at(write, **more):
        archive.reset()
        environment = {**os.environ, "LD_PRELOAD": killer, "KILL_AT": str(write), **more}
        return archive.go_on(status=None, env=environment).returncode != 0

    wanted, writes = arrays(archive.whole / PLANE), 0
    for writes in itertools.takewhile(is_killed_at, itertools.count(1)):
        for name, values in arrays(archive.path).items():
            assert len(values) >= len(before[name])
            assert np.array_equal(values, wanted[name][:len(values)]), (writes, name)
        archive.go_on()
        assert archive.is_whole() and not archive.was_copied(), writes
    assert writes > 20
    # As a power cut may, among the changes to the old bytes.
    for write in range(writes - 20, writes, 3):
        assert is_killed_at(write, TEAR="1")
        archive.go_on()
        assert archive.is_whole(), write
    # Nothing tells whether the writer is dead or frozen, so its file is given up.
    assert is_killed_at(5)
    archive.go_on(env=without_locks())
    assert archive.is_whole() and archive.was_copied()
    assert not list(archive.path.parent.glob(".*"))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a small disk")
def test_a_plane_needs_room_only_for_what_is_added(archive):
    before = archive.path.read_bytes()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", archive.out]).returncode:
        pytest.skip("no disk can be mounted here")
    try:
        shutil.copytree(archive.start, archive.out, dirs_exist_ok=True)
        filler = archive.out / "filler"
        filler.write_bytes(bytes(shutil.disk_usage(archive.out).free - 300_000))
        assert "No space left" in archive.go_on(status=1).stderr
        assert archive.path.read_bytes() == before
        os.truncate(filler, filler.stat().st_size - 2_000_000)
        archive.go_on()
        assert archive.is_whole()
    finally:
        subprocess.run(["umount", "-l", archive.out], check=True)


@pytest.fixture
def frozen(archive, library):
    """Stops an archive at that write to x_1.h5. It goes on to its end as the block is left."""

    @contextlib.contextmanager
    def at_write(write):
        environment = {**os.environ, "LD_PRELOAD": library("kill_in_a_plane"),
                       "KILL_AT": str(write), "FREEZE": "1"}
        with subprocess.Popen(
            [BINARY, "archive", str(archive.job), "--out", archive.out, "--keep",
             "--cluster", archive.cluster.folder],
            env=environment, stderr=subprocess.PIPE, text=True,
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


@pytest.mark.parametrize("stays_open", [False, True])
def test_a_writer_that_comes_during_the_commit_spoils_no_record(
        archive, frozen, library, stays_open):
    def is_committing_at(write):
        archive.reset()
        archive.go_on(status=-signal.SIGKILL, env={
            **os.environ, "LD_PRELOAD": killer, "KILL_AT": str(write)})
        return b"offset" in archive.path.with_name(".x_1.h5.growing").read_bytes()

    killer = library("kill_in_a_plane")
    write = next(filter(is_committing_at, itertools.count(1)))
    archive.reset()
    with frozen(write) as process:
        file = h5py.File(archive.path, "r+", locking=False)
        file["mask"] = np.ones(50_000)
        if not stays_open:
            file.close()
    file.close()
    assert process.returncode == 0 and archive.is_whole()
    assert "opened it for writing" in process.said


def test_a_plane_that_other_machines_may_write_to_is_replaced(archive, library):
    archive.go_on(env={**os.environ, "LD_PRELOAD": library("shared_disk")})
    assert archive.is_whole() and archive.was_copied()


def test_a_plane_that_cannot_be_watched_is_replaced_and_no_copy_is_kept(archive, library):
    done = archive.go_on(
        env={**os.environ, "LD_PRELOAD": library("poor_watches"), "NO_WATCHES": "1"})
    assert archive.is_whole() and archive.was_copied()
    assert not done.stderr and not (archive.path.parents[1] / "earlier").exists()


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


def test_a_frozen_archive_that_has_lost_its_lock_harms_nothing(archive, frozen):
    with frozen(10) as process:
        for lock in ".followed", ".unfinished/lock":  # as another machine does after its silence
            (archive.path.parents[1] / lock).unlink()
        archive.go_on()
    assert process.returncode != 0 and "no longer this command's" in process.said
    assert archive.is_whole() and archive.was_copied()


def test_the_probes_table_grows_in_place(case, tmp_path):
    path, inodes = case(output={"probes": [[1.0, 0.0, 0.3]]}), set()
    for steps in 4, 8:
        millrace("run", path, "--out", tmp_path / "out", "--set", f"time.steps={steps}")
        inodes.add((tmp_path / "out" / "probes.csv").stat().st_ino)
    assert len(inodes) == 1


def test_the_probes_files_grow_in_place(case, tmp_path):
    path, inodes = case(output={"probes": MANY_PROBES}), set()
    for steps in 70, 72:
        millrace("run", path, "--out", tmp_path / "out", "--set", f"time.steps={steps}")
        inodes |= {file.stat().st_ino for file in tmp_path.glob("out/probes.*")}
    assert len(inodes) == 2


def test_a_disturbed_growth_gives_the_table_each_row_once(start_cluster, case, library, tmp_path):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    cluster.wait_for(cluster.submit(case(time={"steps": 70}, output={"probes": MANY_PROBES})))
    cluster.export(1, out)
    extend(cluster, 72)
    done = cluster.command("export", 1, "--out", out,
                           env={**os.environ, "LD_PRELOAD": library("poor_watches")})
    assert "opened it for writing" in done.stderr
    steps = np.loadtxt(out / "probes.csv", delimiter=",", skiprows=1, usecols=0)
    assert list(steps[::len(MANY_PROBES)]) == list(range(1, 73))
