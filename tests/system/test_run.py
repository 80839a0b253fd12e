"""`millrace run`, as a user sees it."""

import os
import re
import shutil
import signal
import subprocess
import time

import h5py
import numpy as np
import pytest

from cluster import Cluster, background, living_processes, millrace
from cluster import read_rows, read_summary, wait_until

ENDLESS = {"steps": 10**9}
COLUMNS = (
    "step,time,dt,cfl,bulk_velocity,pressure_gradient,wall_stress,re_tau,turbulent_energy,"
    "max_divergence"
)


def field(folder):
    with h5py.File(folder / "final.h5") as file:
        return np.concatenate([file[name][...].ravel() for name in "uvwp"])


def csv_bytes(folder):
    return (folder / "diagnostics.csv").read_bytes()


def rows_written(folder):
    return csv_bytes(folder).count(b"\n") - 1 if (folder / "diagnostics.csv").exists() else 0


def processes_in(folder):
    return [line for _, line in living_processes() if str(folder / "cluster") in line]


def assert_same_as_one_run(case, out, steps, *arguments):
    whole = out.parent / "whole"
    millrace("run", case(time={"steps": steps}), "--out", whole, *arguments)
    assert csv_bytes(out) == csv_bytes(whole)
    assert np.array_equal(field(out), field(whole))


@pytest.fixture
def out(tmp_path):
    return tmp_path / "my results"


def test_a_run_writes_every_result_and_leaves_no_process(case, out):
    done = millrace("run", case(), "--out", out, "--workers", 2)
    assert str(out / "report.html") in done.stdout
    for name in ("final.xdmf", "statistics.h5", "report.html"):
        assert (out / name).stat().st_size > 0
    header, first, *_ = csv_bytes(out).decode().splitlines()
    assert header.startswith(COLUMNS)
    assert all(re.fullmatch(r"-?\d\.\d{16}e[-+]\d+", text) for text in first.split(",")[1:])
    rows = read_rows(out)
    assert [row["step"] for row in rows] == list(range(1, 41))
    assert all(row["max_divergence"] < 1e-11 for row in rows)
    assert all(row["bulk_velocity"] == pytest.approx(1, abs=1e-12) for row in rows)
    summary = read_summary(out)
    plan = millrace("plan", case(), "--workers", 2, "--json").stdout
    assert (summary["state"], summary["steps"], summary["time"]) == (
        "finished", 40, rows[-1]["time"])
    assert summary["layout_id"] in plan and np.prod(summary["layout"]) == 2
    assert summary["seconds_per_step"] > 0
    with h5py.File(out / "final.h5") as file:
        assert [file[name].shape for name in "uv"] == [(24, 16, 16), (25, 16, 16)]
    assert processes_in(out) == []


def test_a_run_ends_at_the_first_step_past_its_end_time(case, out):
    millrace("run", case(time={"end_time": 0.1, "dt": 0.03}), "--out", out)
    assert [row["dt"] for row in read_rows(out)] == [0.03] * 4


def test_a_second_run_extends_the_first_and_mends_its_csv(case, out):
    millrace("run", case(time={"steps": 25}), "--out", out, "--workers", 2)
    torn = csv_bytes(out)
    (out / "diagnostics.csv").write_bytes(torn[:900] + b"\0" * 50 + torn[950:-100])
    assert "Resuming from step 25" in millrace("run", case(), "--out", out).stderr
    assert_same_as_one_run(case, out, 40, "--workers", 2)


def test_running_a_finished_case_again_restores_its_results(case, out):
    millrace("run", case(), "--out", out)
    rows, final = csv_bytes(out), field(out)
    (out / "final.h5").unlink()
    (out / "diagnostics.csv").write_bytes(rows + b"41,0.5")
    millrace("run", case(), "--out", out)
    assert csv_bytes(out) == rows and np.array_equal(field(out), final)


def test_a_second_run_may_use_fewer_workers_or_more(case, out, tmp_path):
    for steps, workers in ((10, 4), (20, 1), (40, 6)):
        millrace("run", case(time={"steps": steps}), "--out", out, "--workers", workers)
        assert np.prod(read_summary(out)["layout"]) == workers
    millrace("run", case(), "--out", tmp_path / "whole")
    assert np.abs(field(out) - field(tmp_path / "whole")).max() < 1e-10


def test_a_grid_too_small_for_all_its_workers_steps_on_fewer(case, out):
    millrace("run", case(), "--out", out, "--workers", 5)
    assert np.prod(read_summary(out)["layout"]) == 4


def test_a_second_run_may_not_change_the_flow(case, out):
    millrace("run", case(), "--out", out)
    rows = csv_bytes(out)
    done = millrace("run", case(flow={"re_bulk": 3000}), "--out", out, status=2)
    assert "re_bulk" in done.stderr and csv_bytes(out) == rows


def test_a_copy_of_a_run_resumes_beside_the_original(case, out, tmp_path):
    millrace("run", case(time={"steps": 20}), "--out", out)
    shutil.copytree(out, tmp_path / "copy")
    Cluster(out / "cluster").up()
    millrace("run", case(), "--out", tmp_path / "copy")
    assert read_summary(tmp_path / "copy")["steps"] == 40
    assert [job["step"] for job in Cluster(out / "cluster").json("queue")] == [20]


def test_results_without_their_saves_are_not_overwritten(case, out):
    out.mkdir()
    (out / "summary.json").write_text("{}")
    assert "cannot be resumed" in millrace("run", case(), "--out", out, status=2).stderr


def test_ctrl_c_saves_and_stops_and_the_next_run_resumes(case, out):
    with background("run", case(time=ENDLESS), "--out", out, "--workers", 2) as run:
        wait_until(lambda: rows_written(out) >= 10)
        groups = {node["pid"] for node in Cluster(out / "cluster").nodes()}
        assert "another run" in millrace("run", case(), "--out", out, status=2).stderr
        run.send_signal(signal.SIGINT)
        assert run.wait(120) == 0
    assert not groups & {group for group, _ in living_processes()}
    summary = read_summary(out)
    assert (summary["state"], summary["steps"]) == ("paused", rows_written(out))
    steps = summary["steps"] + 10
    millrace("run", case(time={"steps": steps}), "--out", out, "--workers", 2)
    assert_same_as_one_run(case, out, steps, "--workers", 2)


def test_a_killed_run_is_resumed_by_the_next(case, out):
    path = case(time={"steps": 1500}, checkpoint={"every_steps": 50})
    with background("run", path, "--out", out):
        wait_until(lambda: rows_written(out) >= 60)
    millrace("run", path, "--out", out)
    assert processes_in(out) == []
    assert_same_as_one_run(case, out, 1500)


def test_a_run_without_workers_waits_for_them(case, out):
    path = case(time=ENDLESS, resources={"layout": [2, 1]})
    cluster = Cluster(out / "cluster")
    with background("run", path, "--out", out, stderr=subprocess.PIPE) as run:
        wait_until(lambda: rows_written(out) >= 10)
        victim = cluster.nodes(role="worker")[0]
        cluster.kill(victim)
        assert any("The job is paused" in line for line in run.stderr)
        paused_at = cluster.status(victim["job"])["step"]
        cluster.up()
        wait_until(lambda: rows_written(out) > paused_at)
        run.terminate()
        assert run.wait(120) == 0
    assert [row["step"] for row in read_rows(out)] == list(range(1, rows_written(out) + 1))


def test_a_blow_up_fails_with_its_step_once_it_has_repeated(case, out):
    path = case(time={"steps": 1000, "dt": 5.0})
    first = millrace("run", path, "--out", out, status=1).stderr.splitlines()[-1]
    assert re.search(r"step \d+", first) and "dt" in first
    assert read_summary(out)["state"] == "failed"
    assert np.isfinite([list(row.values()) for row in read_rows(out)]).all()
    assert millrace("run", path, "--out", out, status=1).stderr.splitlines()[-1] == first
    assert processes_in(out) == []


def test_a_file_beside_the_case_is_made_divergence_free_and_run(case, out, tmp_path):
    random = np.random.default_rng(1)
    with h5py.File(tmp_path / "field.h5", "w") as file:
        for name, planes in (("u", 24), ("v", 25), ("w", 24)):
            file[name] = (name == "u") + 0.01 * random.standard_normal((planes, 16, 16))
    path = case(initial={"kind": "file", "path": "field.h5"}, time={"steps": 3})
    millrace("run", path, "--out", out, "--workers", 3, cwd="/")
    first = read_rows(out)[0]
    assert first["max_divergence"] < 1e-11 and 1e-5 < first["turbulent_energy"] < 1.5e-4


@pytest.mark.parametrize(
    "tables, arguments, named",
    [
        ({"flow": {"re_blk": 2800}}, [], "line 7: flow.re_blk .* re_bulk"),
        ({"resources": {"layout": [2, 2]}}, ["--workers", 3], "layout"),
        ({"initial": {"kind": "file", "path": "absent.h5"}}, [], "absent.h5"),
        ({}, ["--workers", 0], "--workers"),
        ({}, ["--workers", 97], "cannot be cut"),
        ({}, ["--spares", -1], "--spares"),
        ({}, ["--threads", "many"], "--threads"),
    ],
)
def test_bad_input_is_refused_before_anything_starts(case, out, tables, arguments, named):
    done = millrace("run", case(**tables), "--out", out, *arguments, status=2)
    assert re.search(named, done.stderr)
    assert not out.exists()


def test_a_run_stopped_at_any_moment_still_ends_with_the_same_bits(case, out):
    """MILLRACE_STOPS sets how many times it is stopped."""
    random = np.random.default_rng(7)
    arguments = ["--out", out, "--workers", 2]
    saves = {"every_steps": 20}
    for _ in range(int(os.environ.get("MILLRACE_STOPS", 8))):
        with background("run", case(time=ENDLESS, checkpoint=saves), *arguments) as run:
            time.sleep(random.uniform(0, 1.3))
            run.send_signal(random.choice([signal.SIGINT, signal.SIGKILL]))
            assert run.wait(120) in (0, 1, -signal.SIGINT, -signal.SIGKILL)
            assert run.returncode < 0 or processes_in(out) == []
    # A killed run's cluster may have gone on beyond the rows in the file.
    before = rows_written(out)
    with background("run", case(time=ENDLESS), *arguments) as run:
        wait_until(lambda: rows_written(out) > max(before, 0))
        run.terminate()
        assert run.wait(120) == 0
    assert_same_as_one_run(case, out, rows_written(out), "--workers", 2)


def test_snapshots_appear_while_the_run_goes_on(case, out):
    path = case(time=ENDLESS, output={"snapshot_times": [0.5]})
    with background("run", path, "--out", out) as run:
        (name,) = wait_until(lambda: list(out.glob("snapshots/*.xdmf")))
        assert run.poll() is None
    times = [row["time"] for row in read_rows(out)[:-1]]
    with h5py.File(name.with_suffix(".h5")) as file:
        assert file.attrs["time"] == next(t for t in times if t >= 0.5)


def test_a_spare_takes_over_with_the_same_bits(case, out):
    cluster = Cluster(out / "cluster")
    path = case(time=ENDLESS, checkpoint={"every_steps": 20})
    with background("run", path, "--out", out, "--workers", 2, "--spares", 1) as run:
        wait_until(lambda: rows_written(out) >= 30)
        (job,) = cluster.json("queue")
        victim = cluster.nodes(job=job["job"])[0]
        cluster.kill(victim)
        shutil.rmtree(victim["data_dir"])
        again = cluster.wait_for(job["job"], lambda status: status["attempt"] > 1)
        wait_until(lambda: rows_written(out) > again["step"])
        run.terminate()
        assert run.wait(120) == 0
    assert_same_as_one_run(case, out, rows_written(out), "--workers", 2)


def test_a_second_run_may_change_its_output(case, out):
    millrace("run", case(time={"steps": 10, "dt": 0.03125}), "--out", out)
    output = {"final_field": False, "snapshot_times": [0.5]}
    millrace("run", case(time={"end_time": 1, "dt": 0.03125}, output=output), "--out", out)
    assert read_summary(out)["steps"] == 32
    assert [name.name for name in out.glob("snapshots/*.h5")] == ["step_000000016.h5"]
    assert not (out / "final.h5").exists(), "the field of step 10 would pass for the last"
    assert (out / "earlier" / "final.h5").exists()


def test_a_case_too_large_for_the_machine_is_refused_and_can_be_replaced(case, out):
    grid = {"size": [6, 2, 3], "cells": [65536, 4096, 65536]}
    assert "memory" in millrace("run", case(grid=grid), "--out", out, status=3).stderr
    assert processes_in(out) == []
    millrace("run", case(), "--out", out)
