"""A command works on the job, the start and the options that its user meant."""

import os
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest

from cluster import background, millrace, read_summary, wait_until
from test_repeated_results import has_rows

BRIEF = {"steps": 2}


def test_each_member_of_a_sweep_has_its_own_conversion(start_cluster, case, tmp_path):
    with h5py.File(tmp_path / "heater.h5", "w") as file:
        file["source"] = 0.02 * np.ones((24, 16, 16)) * (np.arange(24) < 8)[:, None, None]
    tables = {"flow": {"viscosity": 0.005}, "forces": [{"path": "heater.h5"}], "time": BRIEF}
    heat = {"name": "heat", "top_value": 0.0, "buoyancy": 1.0}
    cluster = start_cluster(workers=1)
    cluster.wait_for(cluster.submit(
        case(**tables, scalars=[heat | {"noise": 0.01}], initial={"kind": "rest"}),
        "--set", "time.steps=200"))
    cluster.export(1, tmp_path / "first")
    path = case(**tables, scalars=[heat], initial={"kind": "file", "path": "first/final.h5"})
    alone = cluster.submit(path, "--set", "forces[0].factor=27")
    member = cluster.submit(path, "--sweep", "forces[0].factor=1,27").split()[1]
    assert cluster.watch(member) == cluster.watch(alone)


def test_a_later_snapshot_does_not_stand_for_one_that_was_archived(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [32, 32, 32], "stretch": 1.8}
    cluster.submit(case(grid=grid, time={"end_time": 1.0}, output={"snapshot_interval": 0.2}))
    cluster.command("archive", 1, "--out", tmp_path / "archive")
    cluster.command("extend", 1, "--end-time", 2)
    cluster.wait_for(1, lambda status: status["saved_time"] >= 2)
    child = case(grid=grid, time=BRIEF, initial={"kind": "job", "job": "1", "time": 1.0})
    assert "has no snapshot at time 1;" in cluster.command("submit", child, status=2).stderr
    cluster.submit(child, "--set", "initial.time=1.6")


@pytest.mark.parametrize("option", ["--staging=", "--staging"])
def test_an_option_without_its_value_does_not_swallow_the_next(option, tmp_path):
    said = millrace("archive", 1, "--out", tmp_path, option, "--keep", status=2).stderr
    assert "--staging has no value" in said


def test_a_runs_folder_may_be_named_with_digits(case, tmp_path):
    millrace("run", case(time=BRIEF), "--out", tmp_path / "180")
    millrace("export", 180, "--out", "copy", cwd=tmp_path)
    assert read_summary(tmp_path / "copy")["steps"] == 2
    assert "or ./180" in millrace("export", 180, "--out", "copy", cwd=tmp_path, status=2,
                                  env={**os.environ, "MILLRACE_CLUSTER": "another"}).stderr


def test_a_run_goes_on_with_an_empty_note_of_its_place(case, tmp_path):
    millrace("run", case(time=BRIEF), "--out", tmp_path / "out")
    (tmp_path / "out" / "cluster" / "place.json").write_text("")
    millrace("run", case(), "--out", tmp_path / "out")


def test_an_interrupt_that_ends_a_runs_reader_too_is_no_failure(case, tmp_path):
    with background("run", case(time={"steps": 10**9}), "--out", tmp_path / "out",
                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as run:
        wait_until(lambda: has_rows(tmp_path / "out"))
        run.stdout.close()
        run.send_signal(signal.SIGINT)
        assert run.wait(120) == 0
    assert read_summary(tmp_path / "out")["steps"] > 0


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "renamed"])
def test_a_watch_ends_when_its_cluster_is_no_more(start_cluster, case, tmp_path, is_wiped):
    cluster = start_cluster(workers=1)
    cluster.wait_for(cluster.submit(case(time={"steps": 10**9})), lambda status: status["step"])
    cluster.command("pause", 1)
    with background("watch", 1, "--from", cluster.status(1)["step"], "--cluster", cluster.folder,
                    stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
        watch.stdout.readline()
        cluster.down()
        if is_wiped:
            shutil.rmtree(cluster.folder / "nodes")
            watch.send_signal(signal.SIGSTOP)
            cluster.wait_for(cluster.up().submit(case()))
            watch.send_signal(signal.SIGCONT)
        else:
            cluster.folder.rename(tmp_path / "other")
        said = watch.communicate(timeout=60)[1]
    assert ("its id to another" if is_wiped else "has been moved") in said


def test_python_tells_one_clusters_job_from_anothers(package, start_cluster, case, tmp_path):
    here, there = (package.Cluster(start_cluster(workers=1, folder=name).folder) for name in "ab")
    done = here.submit(case(time=BRIEF)).wait()
    running = there.submit(case(time={"steps": 10**9}))
    assert done != running and done == package.Cluster(here.folder).job(1)
    with pytest.raises(TimeoutError):
        here.wait([done, running], 0.1)
    for foreign in running, running.status():
        with pytest.raises(package.BadInput, match="another cluster"):
            here.delete(foreign)
    with pytest.raises(package.BadInput, match="another cluster"):
        here.submit(case(), after=running)
    millrace("user", "add", "ada", "--out", tmp_path / "ada", "--cluster", here.folder)
    here.delete(package.Cluster(tmp_path / "ada").job(1))
    assert not here.queue()


@pytest.mark.parametrize("choice", [{"variables": "u"}, {"precision": "single"}])
def test_python_makes_no_series_of_unlike_snapshots(package, start_cluster, case, tmp_path, choice):
    job = package.Cluster(start_cluster(workers=1).folder).submit(
        case(time={"steps": 2, "dt": 0.01}, output={"snapshot_interval": 0.02})).wait()
    job.export(tmp_path / "out", aligned=True, **choice).snapshots().close()
    job.archive(tmp_path / "archive")
    job.extend(steps=4)
    with pytest.raises(ValueError, match="Export them alike"):
        job.wait().export(tmp_path / "out", aligned=True).snapshots()


def test_a_sweep_labels_a_run_with_the_defaults_that_it_used(package, case, tmp_path):
    path = case(grid={"size": [6.283, 2.0, 3.142], "cells": [16, 24, 16]}, time={"steps": 4},
                statistics={"start_time": 0, "every_steps": 1})
    plain = package.run(path, tmp_path / "plain")
    other = package.run(path, tmp_path / "other", set={"time.cfl": 1.3, "grid.stretch": 1})
    first = package.open_sweep([plain, other]).isel(member=0)
    spelt = package.run(path, tmp_path / "spelt",
                        set={"time.cfl": float(first.cfl), "grid.stretch": float(first.stretch)})
    assert spelt.statistics().uu.equals(plain.statistics().uu)
