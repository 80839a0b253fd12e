"""A command works on the job, the start and the options that its user meant."""

import os
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest
import xarray as xr

from api import Api
from cluster import background, millrace, read_summary, wait_until
from test_repeated_results import has_rows
from test_results_in_s3 import extend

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


def test_an_empty_path_does_not_stand_for_the_default(tmp_path):
    assert "--cluster has no value" in millrace(
        "cancel", 1, "--cluster", "", env={**os.environ, "MILLRACE_CLUSTER": tmp_path},
        status=2).stderr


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


@pytest.fixture
def early(start_cluster, case):
    """Its job 1 has finished at step 2, and takes a snapshot at every second step."""
    cluster = start_cluster(workers=1)
    cluster.wait_for(cluster.submit(
        case(time={"steps": 2, "dt": 0.01}, output={"snapshot_interval": 0.02})))
    return cluster


def test_a_refused_part_does_not_keep_a_later_export_to_its_save(early, tmp_path):
    early.command("export", 1, "--out", tmp_path / "look", "--part", "1/2", "--box", "0:99,:,:",
                  status=2)
    extend(early, 4)
    assert read_summary(early.export(1, tmp_path / "out", "--part", "1/2"))["steps"] == 4


def test_the_summary_of_an_earlier_save_does_not_say_finished(early, tmp_path):
    early.export(1, tmp_path / "out", "--part", "2/2")
    extend(early, 4)
    summary = read_summary(early.export(1, tmp_path / "out", "--part", "1/2"))
    assert (summary["steps"], summary["state"], summary["snapshots"]) == (2, "running", [2])


def test_requests_that_cannot_be_met_as_they_stand_are_refused(early, case, tmp_path):
    api, child = Api.leader(early), case(initial={"kind": "job", "job": "1"}).read_text()
    assert [api.post("/v1/jobs", {"case": child, "parent_step": step})[0]
            for step in (1, 2, 3)] == [400, 200, 400]
    assert api.get("/v1/jobs/1/rows?format=csv")[0] == 400
    save = api.post("/v1/jobs/1/hold", {})[1]["save"]
    for x in [0, 4, 2], [0.5, 4]:
        box = {"y": [0, 1], "z": [0, 1], "x": x}
        assert "two whole numbers" in api.post(
            "/v1/datasets/read", {"dataset": save, "array": "u", "box": box})[1]["error"]
    early.command("export", 1, "--out", tmp_path / "out", "--to-time", "nan", status=2)


def test_an_archived_snapshot_is_aligned_on_request_and_the_first_is_kept(early, tmp_path):
    early.command("archive", 1, "--keep", "--out", tmp_path / "out")
    (path,) = tmp_path.glob("out/*/snapshots/*.h5")
    first = path.read_bytes()
    early.export(1, path.parents[1], "--aligned")
    with h5py.File(path) as file:
        assert file.attrs["aligned"]
    assert [kept.read_bytes() for kept in tmp_path.glob("out/*/earlier/*.h5")] == [first]


def test_no_series_names_a_snapshot_that_is_no_longer_aligned(early, tmp_path):
    early.command("archive", 1, "--keep", "--out", tmp_path / "out")
    series = early.export(1, next(tmp_path.glob("out/*")), "--aligned") / "series.xdmf"
    assert "snapshots/" in series.read_text()
    early.command("archive", 1, "--out", tmp_path / "out")
    assert "snapshots/" not in series.read_text()


def test_a_final_field_that_is_set_aside_replaces_no_other(early, tmp_path):
    for steps in 4, 6:
        early.export(1, tmp_path / "out")
        extend(early, steps)
        early.export(1, tmp_path / "out", "--no-fields")
    assert len(list(tmp_path.glob("out/earlier/**/final.h5"))) == 2


def test_an_open_dataset_gives_no_later_exports_values(package, early, tmp_path):
    job = package.Cluster(early.folder).job(1)

    def export_parts():
        return [job.export(tmp_path / "parts", part=part) for part in ("1/2", "2/2")][0]

    opened = job.export(tmp_path / "out", aligned=True).snapshots(), export_parts().field()
    extend(early, 4)
    job.export(tmp_path / "out")
    export_parts()
    for dataset in opened:
        with pytest.raises(OSError, match="open it again"):
            dataset.u.load()


def test_a_file_that_xarray_opens_again_must_be_the_same(package, case, tmp_path):
    path = case(time=BRIEF, statistics={"start_time": 0, "every_steps": 1},
                output={"probes": [[1, 0, 1]]})
    results = package.run(path, tmp_path / "out")
    with xr.set_options(file_cache_maxsize=1):
        arrays = [results.field().u, results.probes().u, results.statistics("wall_units").u_mean,
                  package.results.open_groups(results.folder / "statistics.h5")["/folded"].u_mean]
        assert all(array[1].values.any() for array in arrays)
        results.statistics().close()
        package.run(path, tmp_path / "out", set={"time.steps": 4})
        for array in arrays:
            with pytest.raises(OSError, match="open it again"):
                array.load()
