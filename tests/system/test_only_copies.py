"""The cluster lets go only of what `archive` has written, or compared, at the destination."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest

from api import Api
from cluster import background, wait_until
from s3_server import running_s3_server
from test_results_in_s3 import extend, fetch

TABLES = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [12, 16, 8], "stretch": 1.8},
    "time": {"steps": 20, "dt": 0.02},
    "output": {"snapshot_interval": 0.3, "probes": [[1, 0, 1]], "probe_every_steps": 5,
               "planes": [{"normal": "y", "position": -0.5, "every_steps": 2}]},
}


@pytest.fixture
def cluster(start_cluster, case):
    started = start_cluster(workers=2)
    started.wait_for(started.submit(case(**TABLES), "--workers", 1))
    return started


def back_up(cluster):
    cluster.down()
    shutil.rmtree(backup := cluster.folder.with_name("backup"), ignore_errors=True)
    shutil.copytree(cluster.folder / "nodes", backup)
    cluster.up()


def restore(cluster):
    cluster.down()
    shutil.rmtree(cluster.folder / "nodes")
    shutil.copytree(cluster.folder.with_name("backup"), cluster.folder / "nodes")
    cluster.up()


def damage(path, name, place, change):
    """As a bad disk does, which leaves the date."""
    before = path.stat()
    with h5py.File(path, "r+") as file:
        file[name][place] = change(file[name][place])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def arrays(path):
    with h5py.File(path) as file:
        return {name: file[name][...].tobytes() for name in file}


@pytest.mark.parametrize("faults", [
    [("snapshots/step_000000015.h5", "u", (3, 3, 3), np.negative),
     ("planes/y_1.h5", "w", (2, 3, 3), lambda value: np.nextafter(value, 9)),
     ("probes.h5", "v", (1, 0), lambda _: np.nan)],
    [("planes/y_1.h5", "z", 3, np.negative), ("probes.h5", "time", 1, lambda time: time + 0.01)],
], ids=["values", "axes"])
def test_a_damaged_earlier_copy_is_not_trusted(cluster, tmp_path, faults):
    cluster.command("archive", 1, "--out", tmp_path / "out", "--keep")
    (folder,) = (tmp_path / "out").iterdir()
    true = {path: arrays(path) for path in folder.rglob("*.h5")}
    for name, *fault in faults:
        damage(folder / name, *fault)
    cluster.command("archive", 1, "--out", tmp_path / "out")
    assert [path.name for path in true if arrays(path) != true[path]] == []
    assert (folder / "earlier/y_1.1.h5").exists()


def test_a_damaged_table_of_probes_is_not_trusted(cluster, tmp_path):
    cluster.command("archive", 1, "--out", tmp_path / "out", "--keep")
    (table,) = tmp_path.glob("out/*/probes.csv")
    true = table.read_text()
    table.write_text(true.replace("\n5,", "\n6,"))
    assert table.read_text() != true
    cluster.command("archive", 1, "--out", tmp_path / "out")
    assert table.read_text() == true


def test_a_cancelled_job_keeps_no_snapshot_for_a_job_that_waited(cluster, case, tmp_path):
    cluster.command("extend", 1, "--steps", 10**5)
    cluster.command("pause", 1)
    cluster.submit(case(**TABLES, initial={"kind": "job", "job": "1", "step": 15}), "--after", 1)
    cluster.command("cancel", 1)
    cluster.command("archive", 1, "--out", tmp_path / "out")
    assert cluster.status(1)["snapshots"] == []


@pytest.mark.parametrize("command", ["export", "archive"])
def test_probes_that_a_restored_job_takes_more_often_are_written(cluster, tmp_path, command):
    back_up(cluster)
    extend(cluster, 40)
    cluster.command(command, 1, "--out", tmp_path / "out")
    restore(cluster)
    cluster.command("amend", 1, "--set", "output.probe_every_steps=1")
    extend(cluster, 40)
    cluster.command(command, 1, "--out", tmp_path / "out")
    with h5py.File(next(tmp_path.glob("out/**/probes.h5"))) as probes:
        assert list(probes["step"]) == [5, 10, 15, *range(20, 41)]


def test_probes_with_no_records_at_first_have_one_number_in_every_folder(cluster, tmp_path):
    for steps, x in (22, 2), (30, 3), (40, 2):
        cluster.command("amend", 1, "--set", f"output.probes=[[{x}, 0, 1]]",
                        "--set", "output.probe_every_steps=9")
        extend(cluster, steps)
        cluster.export(1, tmp_path / "often")
    cluster.export(1, tmp_path / "once")
    for name in "probes_2.h5", "probes_3.h5":
        assert arrays(tmp_path / "often" / name) == arrays(tmp_path / "once" / name)


def test_an_archive_does_not_follow_another_job_of_the_same_id(cluster, case, tmp_path):
    cluster.command("extend", 1, "--steps", 10**5)
    cluster.command("pause", 1)
    with background("archive", 1, "--out", tmp_path / "out", "--cluster", cluster.folder,
                    stderr=subprocess.PIPE) as archive:
        wait_until(lambda: list(tmp_path.glob("out/*/probes.csv")))
        archive.send_signal(signal.SIGSTOP)
        cluster.down()
        shutil.rmtree(cluster.folder / "nodes")
        assert cluster.up().submit(case(**TABLES)) == "1"
        cluster.wait_for(1)
        archive.send_signal(signal.SIGCONT)
        assert "has given its id to another" in archive.communicate(timeout=120)[1]
    assert cluster.status(1)["snapshots"] == [15]


def test_an_export_says_how_to_do_without_output_that_has_gone(cluster, tmp_path):
    """So it is for restored records, if no worker has the receipt of what was archived since."""
    cluster.down()
    for folder in list(cluster.folder.glob("nodes/*/storage/save-1-*-15")):
        shutil.rmtree(folder)
    said = cluster.up().command("export", 1, "--out", tmp_path / "out", status=1).stderr
    body, path = re.search(r"snapshot of step 15.* send (\{.*\}) to (\S+)", said).groups()
    assert Api.leader(cluster).post(path, json.loads(body))[0] == 200
    assert (cluster.export(1, tmp_path / "out") / "summary.json").exists()


def output_in(folder, with_earlier=False):
    """Each snapshot and record, as its step and its values. Their size tells their kind."""
    found = []
    for path in folder.rglob("*.h5"):
        parts = path.relative_to(folder).parts
        if not path.name.startswith(("step_", "y_1", "probes")) or any(
                part.startswith(".") or (part == "earlier" and not with_earlier) for part in parts):
            continue
        with h5py.File(path) as file:
            values = np.stack([file[name][...] for name in "uwp"], axis=-1)
            each = zip(file["step"][...], values) if "step" in file else [
                (file.attrs["step"], values)]
            found += [(int(step), own.size, hash(own.tobytes())) for step, own in each]
    return found


class Mix:
    """One job, whose user does things to it at random."""

    def __init__(self, cluster, folder, server, seed):
        self.cluster, self.folder, self.server = cluster, folder, server
        self.random = random.Random(seed)
        self.out, self.refusals = folder / "out", 0
        self.saved, self.archived, self.backed_up = set(), set(), None

    def on_cluster(self):
        shutil.rmtree(self.folder / "now", ignore_errors=True)
        return set(output_in(self.cluster.export(1, self.folder / "now")))

    def check(self):
        if self.server:
            shutil.rmtree(self.out, ignore_errors=True)
            fetch(self.server, "bucket/out", self.out)
        self.saved |= (on_cluster := self.on_cluster())
        assert self.saved - on_cluster <= set(output_in(self.out))
        self.archived |= self.saved - on_cluster
        assert self.archived <= set(output_in(self.out, with_earlier=True))

    def archive(self, *options, seconds=120):
        out = f"s3://bucket/out/{self.refusals}" if self.server else self.out / "0"
        with background("archive", 1, "--out", out, "--staging", self.folder, *options,
                        "--cluster", self.cluster.folder, stderr=subprocess.PIPE,
                        env=self.server and self.server.environment()) as process:
            said = process.communicate(timeout=seconds)[1]
        if self.server and "name another --out" in said:
            self.refusals += 1
            return self.archive(*options)
        assert process.returncode == 0, said

    def kill_an_archive(self):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.archive(seconds=self.random.uniform(0.02, 0.4))

    def damage_a_copy(self):
        self.go_on()
        self.archive("--keep")
        self.check()
        latest = self.out / str(self.refusals)
        for pattern in "*/snapshots/*.h5", "*/records/*/planes/*.h5", "*/planes/*.h5":
            for path in sorted(latest.glob(pattern))[-1:]:
                damage(path, "u", -2, np.negative)
                if self.server:
                    self.server.send("PUT", f"bucket/{path.relative_to(self.folder)}",
                                     path.read_bytes())

    def export(self):
        for folder in [] if self.server else self.out.glob("0/*"):
            self.cluster.export(1, folder)

    def go_on(self):
        extend(self.cluster, self.cluster.status(1)["saved_step"] + self.random.randint(16, 40))

    def amend(self):
        every = self.random.choice([1, 2, 5])
        self.cluster.command("amend", 1, "--set", f"output.probe_every_steps={every}")
        self.go_on()

    def back_up_or_restore(self):
        if self.backed_up is None:
            back_up(self.cluster)
            self.backed_up = set(self.saved)
        else:
            restore(self.cluster)
            self.saved, self.backed_up = self.backed_up, None
            self.cluster.command("resize", 1, "--workers", self.random.choice([1, 2]))
        self.amend()


@pytest.mark.parametrize("seed", range(int(os.environ.get("MILLRACE_ARCHIVE_SEEDS", 1))))
@pytest.mark.parametrize("place", ["folder", "s3"])
def test_no_mix_of_commands_and_faults_loses_or_repeats_output(cluster, tmp_path, place, seed):
    (tmp_path / "s3").mkdir()
    # With so many saves, the records are joined.
    cluster.command("amend", 1, "--set", "checkpoint.every_steps=3")
    with running_s3_server(tmp_path / "s3") if place == "s3" else contextlib.nullcontext() as s3:
        mix = Mix(cluster, tmp_path, s3, seed)
        actions = [mix.go_on, mix.amend, mix.export, *[mix.archive] * 3,
                   *[mix.kill_an_archive, mix.damage_a_copy, mix.back_up_or_restore] * 2]
        mix.random.shuffle(actions)
        for action in mix.go_on, *actions, mix.archive:
            print(action.__name__)
            action()
            mix.check()
    assert not mix.on_cluster() and mix.refusals <= 1
    instants = [(step, kind) for step, kind, _ in output_in(mix.out / str(mix.refusals))]
    assert len(instants) == len(set(instants))
