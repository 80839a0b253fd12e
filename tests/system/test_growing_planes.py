"""A large plane's file grows where it lies, and no crash loses a record of it."""

import itertools
import os
import shutil
import subprocess

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace

PLANE = "planes/x_1.h5"
FIRST, LAST = 173, 180  # steps; the first fill 17 MB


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the probes' files are written anew")
def test_the_probes_table_grows_in_place(case, tmp_path):
    path, inodes = case(output={"probes": [[1.0, 0.0, 0.3]]}), set()
    for steps in 4, 8:
        millrace("run", path, "--out", tmp_path / "out", "--set", f"time.steps={steps}")
        inodes.add((tmp_path / "out" / "probes.csv").stat().st_ino)
    assert len(inodes) == 1
