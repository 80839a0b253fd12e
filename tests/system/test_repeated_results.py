"""A folder that is written again holds the job as it now is, and `check` reads all of a field."""

import contextlib
import os
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest

from cluster import Cluster, background, living_processes, millrace, read_rows, read_summary
from cluster import wait_until

OUTPUT = {"probes": [[1.0, -0.8, 1.0], [2.0, 0.3, 2.0]],
          "planes": [{"normal": "y", "position": -0.8, "every_steps": 3},
                     {"normal": "x", "position": 1.0, "every_time": 0.05, "precision": "single"}]}
RECORDS = "probes.h5", "planes/y_1.h5", "planes/x_1.h5"
HEAT = [{"name": "heat", "bottom_value": 0.0, "top_value": 1.0}]


def run(path, out, steps, *arguments):
    millrace("run", path, "--out", out, "--threads", 1, "--set", f"time.steps={steps}", *arguments)
    return out


def arrays(path):
    with h5py.File(path) as file:
        return {name: file[name][...].tolist() for name in ("step", "time", "u", "p")}


def has_rows(out):
    table = out / "diagnostics.csv"
    return table.exists() and table.read_text().count("\n") > 2


def ask(out, *words):
    """Of the cluster of the run in `out`, which is started for that."""
    millrace("cluster", "up", "--dir", out / "cluster", "--workers", 4)
    try:
        millrace(*words, "--cluster", out / "cluster")
    finally:
        millrace("cluster", "down", "--dir", out / "cluster")


def put_back(backup, out):
    shutil.rmtree(out / "cluster")
    shutil.copytree(backup, out / "cluster")


def test_records_go_on_from_within_a_dataset_after_a_restore(case, tmp_path):
    path, out = case(output=OUTPUT), tmp_path / "out"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    put_back(tmp_path / "backup", run(path, out, 20))
    run(path, out, 40)
    whole = run(path, tmp_path / "whole", 40)
    for name in RECORDS:
        assert arrays(out / name) == arrays(whole / name)
    assert not (out / "earlier").exists()


@pytest.mark.parametrize("steps", [16, 40])
def test_records_that_a_restored_job_has_given_up_are_set_aside(case, tmp_path, steps):
    path = case(output=OUTPUT, solver={"precision": "mixed"})
    out = tmp_path / "out"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    put_back(tmp_path / "backup", run(path, out, 20))
    given_up = arrays(out / "probes.h5")
    run(path, out, steps, "--workers", 4)
    millrace("export", out, "--out", tmp_path / "fresh")
    assert arrays(tmp_path / "fresh" / "probes.h5")["u"][15] != given_up["u"][15]
    for name in "probes.h5", "planes/y_1.h5":
        assert arrays(out / name) == arrays(tmp_path / "fresh" / name)
    assert arrays(out / "earlier" / "probes.1.h5") == given_up


def test_planes_in_one_cell_keep_their_numbers(case, tmp_path):
    planes = [{"normal": "y", "position": y, "every_steps": 2} for y in (0.01, 0.02, 0.8)]
    out = tmp_path / "out"
    for steps in 4, 8:
        run(case(output={"planes": planes}), out, steps)
    first, second, third = (arrays(out / "planes" / f"y_{number}.h5") for number in (1, 2, 3))
    assert first == second != third and first["step"] == [2, 4, 6, 8]
    with h5py.File(out / "planes" / "y_3.h5") as file:
        assert file.attrs["position"] == pytest.approx(0.8, abs=0.05)


@pytest.mark.parametrize("change, option", [(["--set", "output.final_field=false"], []),
                                            ([], ["--no-fields"])])
def test_an_older_final_field_does_not_stay_among_newer_results(
        start_cluster, case, tmp_path, change, option):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    job = cluster.submit(case(time={"steps": 2}))
    cluster.wait_for(job)
    for part in "1/2", "2/2":
        cluster.export(job, out, "--part", part)
    assert (cluster.export(job, out, "--no-fields") / "final.h5").exists()
    cluster.command("amend", job, "--set", "time.steps=4", *change)
    cluster.wait_for(job, lambda status: status["saved_step"] == 4)
    assert read_summary(cluster.export(job, out, *option))["steps"] == 4
    assert not list(out.glob("final*"))
    millrace("check", out / "earlier" / "final.h5")


def test_each_part_that_was_changed_is_fetched_again(start_cluster, case, tmp_path):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    job = cluster.submit(case(time={"steps": 2}))
    cluster.wait_for(job)

    def export():
        for part in "1/3", "2/3", "3/3":
            cluster.export(job, out, "--part", part)
        return {path: path.read_bytes() for path in out.glob("final.parts/[0-9]*.h5")}

    true = export()
    for path in true:
        with h5py.File(path, "r+") as file:
            file["box_0/p"][...] = 7
    assert export() == true
    files = [path.stat().st_ino for path in true]
    assert export() == true and [path.stat().st_ino for path in true] == files


def test_check_reads_every_slice_and_every_array(case, tmp_path):
    out = run(case(scalars=HEAT), tmp_path / "run", 2)
    millrace("export", out, "--out", tmp_path / "out", "--aligned")
    sound, damaged = tmp_path / "out" / "final.h5", tmp_path / "damaged.h5"
    millrace("check", sound)
    for name, place, value in [("u", (5, -1, 3), 9), ("v", (5, -1, 3), 9), ("w", (5, 0, 3), 9),
                               *((name, (-1, -1, -1), np.nan)
                                 for name in ("p", "heat", "velocity", "z_y_x_heat"))]:
        shutil.copy(sound, damaged)
        with h5py.File(damaged, "r+") as file:
            file[name][place] = value
        assert "is damaged" in millrace("check", damaged, status=1).stderr, name


def test_a_second_run_keeps_its_workers_whatever_its_least(case, tmp_path):
    path, out = case(resources={"min_workers": 2}), tmp_path / "out"
    run(path, out, 2, "--workers", 4)
    assert [each["workers"] for each in read_summary(run(path, out, 4))["history"]] == [4, 4]


def test_a_run_whose_folder_is_moved_saves_there_and_goes_on(case, tmp_path):
    path, old, new = case(time={"steps": 10**9}), tmp_path / "old", tmp_path / "new"
    with background("run", path, "--out", old, "--threads", 1, stderr=subprocess.PIPE) as first:
        wait_until(lambda: has_rows(old))
        old.rename(new)
        assert f"--out {new}" in first.communicate(timeout=60)[1] and first.returncode == 1
    assert not old.exists()
    assert not [line for _, line in living_processes() if str(new) in line]
    steps = len(read_rows(new)) + 2000
    assert read_summary(run(path, new, steps))["history"][-1]["from_step"] >= steps - 2000


def test_a_local_cluster_that_is_moved_goes_on_saving_and_can_be_stopped(
        start_cluster, case, tmp_path):
    start_cluster(workers=1).folder.rename(tmp_path / "moved")
    cluster = Cluster(tmp_path / "moved")
    job = cluster.submit(case())
    cluster.wait_for(job)
    cluster.down()
    cluster.command("status", job, status=1)
    assert not (tmp_path / "cluster").exists()
    millrace("check", cluster.up().export(job, tmp_path / "out") / "final.h5")


@pytest.mark.long
def test_a_run_that_failed_for_its_crashes_can_be_run_again(case, tmp_path):
    path, out = case(time={"steps": 10**9}), tmp_path / "out"

    def crash_solvers():
        for solver in subprocess.run(["pgrep", "-g", str(worker), "-f", " solver"], text=True,
                                     capture_output=True).stdout.split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(solver), signal.SIGKILL)
        return first.poll() is not None

    with background("run", path, "--out", out, "--threads", 1) as first:
        wait_until((out / "diagnostics.csv").exists)
        worker = Cluster(out / "cluster").nodes(role="worker")[0]["pid"]
        wait_until(crash_solvers, 300)
    assert first.returncode == 1 and read_summary(out)["state"] == "failed"
    assert read_summary(run(path, out, len(read_rows(out)) + 2000))["state"] == "finished"


def test_an_archive_that_is_run_again_completes_its_series(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 3}, output={"snapshot_times": [0.0]}))
    cluster.command("archive", job, "--out", tmp_path / "out", "--aligned")
    [series] = tmp_path.glob("out/*/series.xdmf")
    whole = series.read_text()
    series.unlink()  # as a kill leaves it
    cluster.command("archive", job, "--out", tmp_path / "out", "--aligned")
    assert series.read_text() == whole


def test_a_plane_keeps_its_number_in_every_folder(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    low, middle, high = ({"normal": "y", "position": y, "every_steps": 2} for y in (-0.9, 0.1, 0.9))
    job = cluster.submit(case(time={"steps": 4}, output={"planes": [low, middle]}))
    cluster.command("archive", job, "--out", tmp_path / "archive")
    cluster.command("amend", job, case(time={"steps": 8}, output={"planes": [high, middle]}))
    cluster.wait_for(job, lambda status: status["saved_step"] == 8)
    rest = cluster.export(job, tmp_path / "rest")
    cluster.command("archive", job, "--out", tmp_path / "archive")

    def heights(folder):
        return {path.stem: round(h5py.File(path).attrs["position"]) for path in folder.glob("y_*")}

    assert heights(rest / "planes") == {"y_2": 0, "y_3": 1}
    assert heights(next(tmp_path.glob("archive/*/planes"))) == {"y_1": -1, "y_2": 0, "y_3": 1}


def test_inflow_passes_over_a_plane_that_was_dropped(case, tmp_path):
    out = tmp_path / "out"

    def inflow(*arguments, **options):
        return millrace("inflow", out, "--out", tmp_path / "wind.bts", "--height", 300,
                        "--hub", 90, "--speed", 10, *arguments, **options)

    def go_on(steps, every):
        plane = {"normal": "x", "position": 1.0, "every_time": every, "aligned": True}
        run(case(time={"steps": steps, "dt": 0.05}, output={"planes": [plane]}), out, steps)

    go_on(10, 0.2)
    go_on(40, 0.1)
    said = inflow()
    assert f"; {len(arrays(out / 'planes' / 'x_2.h5')['step'])} records" in said.stdout
    assert "x_2.h5" in said.stdout and not said.stderr
    assert "x_1.h5 ends before another" in inflow("--plane", 1).stderr
    go_on(60, 0.2)
    assert "not evenly spaced" in inflow(status=2).stderr


def test_even_times_within_the_first_step_are_interpolated(case, tmp_path):
    """From rest under a unit pressure gradient, the core has u = t."""
    plane = {"normal": "y", "position": 0.0, "every_time": 0.005, "aligned": True}
    path = case(grid={"size": [6.283, 2.0, 3.142], "cells": [32, 32, 8], "stretch": 1.5},
                flow={"re_tau": 590}, initial={"kind": "rest"}, time={"steps": 4},
                output={"planes": [plane]})
    plane = arrays(run(path, tmp_path / "out", 4) / "planes" / "y_1.h5")
    assert plane["step"].count(1) > 1
    np.testing.assert_allclose(np.array(plane["u"])[:, 0, 0], plane["time"], atol=1e-9)


def test_whole_numbers_with_leading_zeros_are_decimal(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 2}))
    cluster.command("extend", job, "--steps", "000000020")
    assert [row["step"] for row in cluster.watch(job, "--from", "019")] == [19, 20]


def test_a_lost_snapshot_does_not_hold_up_the_rest_of_an_archive(start_cluster, case, tmp_path):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    output = {"snapshot_times": [0.0, 0.05], "probes": [[1.0, 0.0, 1.0]]}
    job = cluster.submit(case(time={"steps": 6, "dt": 0.02}, output=output))
    assert cluster.wait_for(job)["snapshots"] == [1, 3]
    [lost] = cluster.folder.glob(f"nodes/worker-1/storage/save-{job}-*-1")
    shutil.rmtree(lost)
    with background("archive", job, "--out", out, "--cluster", cluster.folder) as archive:
        wait_until(lambda: list(out.glob("*/probes.h5")) or archive.poll() is not None, 60)
    assert [path.name for path in out.glob("*/snapshots/*.h5")] == ["step_000000003.h5"]
    assert list(out.glob("*/probes.h5")) and cluster.status(job)["snapshots"] == [1]


def test_an_interrupted_run_that_cannot_save_says_so(case, tmp_path):
    out = tmp_path / "out"
    cluster = Cluster(out / "cluster")
    path = case(time={"steps": 10**9}, checkpoint={"every_seconds": 1800})
    with background("run", path, "--out", out, "--threads", 1, stderr=subprocess.PIPE) as running:
        wait_until(lambda: has_rows(out))
        cluster.kill(cluster.nodes(role="worker")[0])
        cluster.wait_for("1", "paused")
        running.send_signal(signal.SIGINT)
        assert "could not be saved" in running.communicate(timeout=120)[1]
    assert running.returncode == 1


def test_snapshots_that_a_restored_job_has_given_up_are_set_aside(case, tmp_path):
    path = case(output={"snapshot_interval": 20.0}, solver={"precision": "mixed"})
    out = tmp_path / "out"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    put_back(tmp_path / "backup", run(path, out, 1500))
    given_up = {each.name for each in out.glob("snapshots/*.h5")}
    names = {f"step_{step:09}.h5"
             for step in read_summary(run(path, out, 1500, "--workers", 4))["snapshots"]}
    assert given_up - names, "the flow must have gone another way"
    assert {each.name for each in out.glob("snapshots/*.h5")} == names
    assert given_up - names <= {each.name for each in out.glob("earlier/snapshots/*.h5")}


@pytest.mark.parametrize("command", ["export", "archive"])
def test_an_archived_snapshot_of_a_lost_flow_with_a_fixed_step_is_set_aside(
        start_cluster, case, tmp_path, command):
    path = case(time={"steps": 10, "dt": 0.01}, output={"snapshot_times": [0.0, 0.195]},
                solver={"precision": "mixed"})
    out, archive = tmp_path / "out", tmp_path / "archive"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    run(path, out, 30)
    ask(out, "archive", 1, "--out", archive)
    first, lost = sorted(archive.glob("*/snapshots/*.h5"))
    folder, given_up, untouched = lost.parents[1], lost.read_bytes(), first.read_bytes()
    put_back(tmp_path / "backup", out)
    run(path, out, 30, "--workers", 4)
    ask(out, command, 1, "--out", into := folder if command == "export" else archive)
    with h5py.File(lost) as kept, h5py.File(out / "snapshots" / lost.name) as true:
        assert np.array_equal(kept["u"], true["u"])
    assert [each.read_bytes() for each in folder.glob("earlier/snapshots/*.h5")] == [given_up]
    assert first.read_bytes() == untouched
    put_back(tmp_path / "backup", out)
    ask(run(path, out, 30, "--workers", 2), command, 1, "--out", into)
    assert (folder / "earlier" / "snapshots" / lost.name).read_bytes() == given_up
    assert (folder / "earlier" / "snapshots.2" / lost.name).exists()


def test_a_lost_flow_leaves_a_folder_though_the_cluster_has_nothing_to_compare(case, tmp_path):
    planes = [{"normal": "y", "position": 0.0, "every_steps": every} for every in (5, 15)]
    path = case(time={"steps": 10, "dt": 0.01}, solver={"precision": "mixed"}, output={
        "snapshot_times": [0.0, 0.145], "planes": planes, "probes": [[1.0, 0.0, 1.0]]})
    out, kept = tmp_path / "out", tmp_path / "kept"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    millrace("export", run(path, out, 20), "--out", kept)
    given_up = arrays(kept / "probes.h5")
    put_back(tmp_path / "backup", out)
    ask(run(path, out, 20, "--workers", 4), "archive", 1, "--out", tmp_path / "archive")
    millrace("export", run(path, out, 25), "--out", kept)
    assert arrays(kept / "probes.h5")["step"] == [*range(1, 11), *range(21, 26)]
    assert arrays(kept / "planes" / "y_1.h5")["step"] == [5, 10, 25]
    assert not (kept / "planes" / "y_2.h5").exists()
    assert arrays(kept / "earlier" / "y_2.1.h5")["step"] == [15]
    assert arrays(kept / "earlier" / "probes.1.h5") == given_up
    assert [each.name for each in kept.glob("snapshots/*.h5")] == ["step_000000001.h5"]
    assert (kept / "earlier" / "snapshots" / "step_000000015.h5").exists()


def test_parts_after_a_restore_may_come_in_any_order(case, tmp_path):
    path = case(time={"steps": 10, "dt": 0.01}, output={"snapshot_times": [0.0, 0.145]})
    out, kept = tmp_path / "out", tmp_path / "kept"
    shutil.copytree(run(path, out, 10) / "cluster", tmp_path / "backup")
    for workers, parts in (1, ["1/2", "2/2"]), (4, ["2/2", "1/2"]):
        put_back(tmp_path / "backup", out)
        run(path, out, 20, "--workers", workers)
        for part in parts:
            millrace("export", out, "--out", kept, "--part", part)
        millrace("check", kept / "snapshots" / "step_000000015.h5")


def test_an_archive_that_waits_through_a_restore_takes_snapshots_again(
        start_cluster, case, tmp_path):
    cluster, out = start_cluster(workers=4), tmp_path / "out"
    job = cluster.submit(case(time={"steps": 10, "dt": 0.01}, resources={"workers": 1},
                              output={"snapshot_times": [0.0, 0.145]}))
    cluster.wait_for(job)
    cluster.down()
    shutil.copytree(cluster.folder / "nodes", tmp_path / "backup")
    cluster.up().command("extend", job, "--steps", 10**9)
    words = "archive", job, "--out", out, "--keep", "--cluster", cluster.folder
    with background(*words, stdout=subprocess.PIPE) as archive:
        assert any("snapshot of step 15 " in line for line in archive.stdout)
        archive.send_signal(signal.SIGSTOP)
        cluster.down()
        shutil.rmtree(cluster.folder / "nodes")
        shutil.copytree(tmp_path / "backup", cluster.folder / "nodes")
        cluster.up().command("amend", job, "--set", "resources.workers=4", "--set", "time.steps=20")
        cluster.wait_for(job, lambda status: status["saved_step"] == 20)
        archive.send_signal(signal.SIGCONT)
        assert archive.wait(120) == 0
    [archived] = out.glob("*/snapshots/step_000000015.h5")
    true = cluster.export(job, tmp_path / "true") / "snapshots" / archived.name
    with h5py.File(archived) as kept, h5py.File(true) as own:
        assert np.array_equal(kept["u"], own["u"])


def test_an_export_that_cannot_add_to_a_plane_changes_nothing(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 6}, output=OUTPUT))
    cluster.wait_for(job)
    os.truncate((out := cluster.export(job, tmp_path / "out")) / "planes" / "y_1.h5", 100)
    cluster.command("extend", job, "--steps", 12)
    cluster.wait_for(job, lambda status: status["saved_step"] == 12)
    cluster.command("export", job, "--out", out, status=2)
    assert len(read_rows(out)) == read_summary(out)["steps"] == 6


def test_a_run_whose_folder_is_removed_stops(case, tmp_path):
    out, path = tmp_path / "out", case(time={"steps": 10**9})
    with background("run", path, "--out", out, "--threads", 1, stderr=subprocess.PIPE) as running:
        wait_until(lambda: has_rows(out))
        subprocess.run(["rm", "-rf", out])
        assert "has been removed" in running.communicate(timeout=60)[1]
    assert running.returncode == 1
    assert not [line for _, line in living_processes() if str(out) in line]


def test_changed_probes_keep_their_number_in_every_folder(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 4}, output={"probes": [[1.0, -0.9, 1.0]]}))
    cluster.command("archive", job, "--out", tmp_path / "archive")
    cluster.command("amend", job, case(time={"steps": 8}, output={"probes": [[1.0, 0.5, 1.0]]}))
    cluster.wait_for(job, lambda status: status["saved_step"] == 8)
    rest = cluster.export(job, tmp_path / "rest")
    assert [path.name for path in rest.glob("probes*.h5")] == ["probes_2.h5"]
    cluster.command("archive", job, "--out", tmp_path / "archive")
    [archived] = tmp_path.glob("archive/*/probes_2.h5")
    assert arrays(archived) == arrays(rest / "probes_2.h5")
