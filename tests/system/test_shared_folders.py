"""Commands that meet in one folder: it ends whole, or the second is refused and changes nothing."""

import contextlib
import json
import os
import signal
import subprocess

import h5py
import pytest

from cluster import BINARY, Cluster, background, living_processes, millrace, read_rows
from cluster import read_summary, wait_until

DISTANT = {"steps": 300_000}
PLANES = [{"normal": "y", "position": 0.0, "every_steps": 1}]
OUTPUT = {"snapshot_times": [0.0], "planes": PLANES, "probes": [[1.0, 0.0, 1.0]]}


@pytest.fixture(params=["flock", "no flock"])
def env(request, without_locks):
    return dict(os.environ) if request.param == "flock" else without_locks()


def results_in(folder):
    return {path: path.read_bytes() for path in folder.glob("[!.]*") if path.is_file()}


@pytest.fixture
def frozen(library):
    """Gives an export that is held still as it finishes its field."""
    stopper = library("stop_in_a_field")

    @contextlib.contextmanager
    def start(*arguments, env=os.environ):
        env = {**env, "LD_PRELOAD": f"{stopper} {env.get('LD_PRELOAD', '')}"}
        with background(*arguments, stdout=subprocess.DEVNULL, env=env) as command:
            event = os.waitid(os.P_PID, command.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert event.si_code == os.CLD_STOPPED
            yield command

    return start


def thawed(command):
    command.send_signal(signal.SIGCONT)
    return command.wait(120)


def save_again(cluster, job):
    steps = cluster.wait_for(job)["step"] + 5
    cluster.command("extend", job, "--steps", steps)
    cluster.wait_for(job, lambda status: status["saved_step"] == steps)
    return steps


def steps_in(path):
    with h5py.File(path) as file:
        return list(file["step"])


@pytest.mark.parametrize("first, second", [((), ()), (("--part", "1/2"), ()),
                                           ((), ("--part", "2/2"))])
def test_an_export_that_meets_another_changes_nothing(
        start_cluster, case, tmp_path, env, frozen, first, second):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    job = cluster.submit(case(time={"steps": 2}))
    cluster.wait_for(job)
    words = "export", job, "--out", out, "--cluster", cluster.folder
    with frozen(*words, *first, env=env) as export:
        save_again(cluster, job)
        before = results_in(out)
        assert "another export" in millrace(*words, *second, status=2, env=env).stderr
        assert results_in(out) == before
        assert thawed(export) == 0
    assert len(read_rows(out)) == read_summary(out)["steps"] == 2


def test_a_mark_that_a_killed_command_left_half_made_is_removed(start_cluster, case, tmp_path):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    cluster.wait_for(job := cluster.submit(case(time={"steps": 2})))
    out.mkdir()
    (out / ".millrace-job.0123abcd.partial").touch()
    assert not list(cluster.export(job, out).glob(".*.partial"))


def test_an_export_of_an_empty_span_changes_nothing(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(statistics={"start_time": 0.0, "every_steps": 2}))
    cluster.wait_for(job)
    before = results_in(out := cluster.export(job, tmp_path / "out"))
    save_again(cluster, job)
    cluster.command("export", job, "--out", out, "--from-time", 1e6, status=2)
    assert results_in(out) == before


def test_an_archive_refuses_a_second_and_outlasts_exports(
        start_cluster, case, tmp_path, env, frozen):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    job = cluster.submit(case(time=DISTANT, checkpoint={"every_steps": 50}, output=OUTPUT))
    words = "archive", job, "--out", out, "--cluster", cluster.folder
    with background(*words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, env=env) as archive:
        folder = wait_until(lambda: list(out.glob("*/probes.h5")))[0].parent
        assert "another archive" in millrace(*words, status=2, env=env, timeout=60).stderr
        with frozen("export", job, "--out", folder, "--cluster", cluster.folder, env=env) as export:
            saved = cluster.status(job)["saved_step"]
            cluster.wait_for(job, lambda status: status["saved_step"] > saved)
            cluster.command("cancel", job)
            assert any("another command is writing" in line for line in archive.stderr)
            assert thawed(export) == 0
        assert archive.wait(120) == 0
    everything = list(range(1, cluster.status(job)["saved_step"] + 1))
    assert steps_in(folder / "planes" / "y_1.h5") == steps_in(folder / "probes.h5") == everything


@pytest.mark.parametrize("less", [("--stride", 4), ("--box", "0:4,:,:"), ("--part", "1/2")])
def test_an_export_leaves_an_archived_snapshot_whole(start_cluster, case, tmp_path, less):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 3}, output={"snapshot_times": [0.0]}))
    # As it stands between writing a snapshot and taking it off the cluster.
    cluster.command("archive", job, "--out", tmp_path / "out", "--keep")
    [snapshot] = tmp_path.glob("out/*/snapshots/*.h5")
    whole = snapshot.read_bytes()
    cluster.export(job, snapshot.parents[1], *less)
    assert snapshot.read_bytes() == whole


def test_an_export_into_a_run_leaves_it_its_rows(case, tmp_path, env):
    out = tmp_path / "out"
    cluster = Cluster(out / "cluster")
    path = case(time=DISTANT, checkpoint={"every_steps": 20}, output=OUTPUT)
    with background("run", path, "--out", out, "--threads", 1, env=env) as run:
        wait_until(lambda: list(out.glob("snapshots/*.h5")))
        millrace("run", path, "--out", out, status=2, env=env, timeout=60)
        millrace("export", out, "--out", out, env=env)
        exported = read_summary(out)["steps"]
        cluster.wait_for("1", lambda status: status["step"] > exported)
        run.send_signal(signal.SIGINT)
        assert run.wait(120) == 0
    assert len(read_rows(out)) == read_summary(out)["steps"] > exported
    assert steps_in(out / "probes.h5") == [row["step"] for row in read_rows(out)]


def test_a_run_that_meets_an_export_of_it_changes_nothing(case, tmp_path, env, frozen):
    out, path = tmp_path / "out", case(time={"steps": 2}, output=OUTPUT)
    words = "run", path, "--out", out, "--threads", 1
    millrace(*words, env=env)
    (out / "final.h5").unlink()
    with frozen("export", out, "--out", out, env=env) as export:
        before = results_in(out)
        refused = millrace(*words, "--set", "time.steps=6", status=2, env=env, timeout=60)
        assert "an export is using" in refused.stderr and results_in(out) == before
        assert thawed(export) == 0
    assert read_summary(out)["steps"] == len(read_rows(out)) == 2
    millrace("check", out / "final.h5")


def test_exports_of_a_run_that_start_together_share_its_cluster(case, tmp_path, env):
    out = tmp_path / "out"
    millrace("run", case(time={"steps": 2}), "--out", out, "--threads", 1, env=env)
    for turn in range(4):
        with contextlib.ExitStack() as stack:
            exports = [stack.enter_context(background(
                "export", out, "--out", tmp_path / f"{turn}.{number}", env=env))
                for number in range(4)]
            assert [export.wait(120) for export in exports] == [0] * 4
        assert not [line for _, line in living_processes() if str(out) in line]


def test_a_run_is_refused_the_folder_of_an_archive(start_cluster, case, tmp_path, env):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    path = case(time=DISTANT, checkpoint={"every_steps": 50}, output=OUTPUT)
    job = cluster.submit(path)
    words = "archive", job, "--out", out, "--cluster", cluster.folder
    with background(*words, stdout=subprocess.DEVNULL, env=env) as archive:
        folder = wait_until(lambda: list(out.glob("*/probes.h5")))[0].parent
        millrace("run", path, "--out", folder, status=2, env=env, timeout=60)
        cluster.command("cancel", job)
        assert archive.wait(120) == 0
    assert steps_in(folder / "probes.h5") == list(range(1, cluster.status(job)["saved_step"] + 1))
    assert not {"cluster", "diagnostics.csv"} & {each.name for each in folder.iterdir()}


def test_an_archive_of_a_run_into_its_folder_loses_no_record(case, tmp_path, env):
    out = tmp_path / "out"
    path = case(time=DISTANT, checkpoint={"every_steps": 20}, output=OUTPUT)
    with background("run", path, "--out", out, "--threads", 1, env=env) as run:
        wait_until(lambda: list(out.glob("snapshots/*.h5")))
        words = "archive", 1, "--out", out, "--cluster", out / "cluster"
        with background(*words, stdout=subprocess.PIPE, env=env) as archive:
            assert any("planes and probes" in line for line in archive.stdout)
            run.send_signal(signal.SIGINT)
            assert run.wait(120) == 0
    [archived] = out.glob("job-*/probes.h5")
    steps = {step for file in (archived, *out.glob("probes.h5")) for step in steps_in(file)}
    assert sorted(steps) == [row["step"] for row in read_rows(out)]


def test_a_runs_cluster_lives_until_its_last_export_ends(case, tmp_path, frozen):
    run, path = tmp_path / "run", case(time={"steps": 2}, output={"snapshot_times": [0.0]})
    millrace("run", path, "--out", run)
    with frozen("export", run, "--out", tmp_path / "a") as first, \
            frozen("export", run, "--out", tmp_path / "b") as second:
        assert "is using" in millrace("run", path, "--out", run, status=2).stderr
        assert thawed(first) == 0
        assert Cluster(run / "cluster").status("1")["state"] == "finished"
        assert thawed(second) == 0
    Cluster(run / "cluster").command("status", 1, status=1)


def test_a_run_leaves_a_cluster_alone_that_it_did_not_make(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    nodes = [node["pid"] for node in cluster.nodes()]
    assert "no run has made" in millrace("run", case(), "--out", tmp_path, status=2).stderr
    assert [node["pid"] for node in cluster.nodes()] == nodes
    assert json.loads(cluster.command("queue", "--json").stdout) == []


def test_an_export_that_cannot_see_a_runs_nodes_leaves_them_alone(case, tmp_path):
    out, container = tmp_path / "out", ["unshare", "-rpf", "--mount-proc"]
    if subprocess.run([*container, "true"]).returncode != 0:
        pytest.skip("process namespaces are not allowed here")
    path = case(time=DISTANT, checkpoint={"every_steps": 20})
    with background("run", path, "--out", out, "--threads", 1) as run:
        wait_until((out / "diagnostics.csv").exists)
        settings = (out / "cluster" / "cluster.json").read_text()
        subprocess.run([*container, BINARY, "export", out, "--out", tmp_path / "look"], check=True)
        assert (out / "cluster" / "cluster.json").read_text() == settings
        run.send_signal(signal.SIGINT)
        assert run.wait(120) == 0
