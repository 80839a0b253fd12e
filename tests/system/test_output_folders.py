"""Results are never lost or mixed: used folders, time limits, and file systems without locks."""

import errno
import os
import signal
import subprocess
from pathlib import Path

import h5py
import pytest

from cluster import Cluster, background, family_of, millrace, read_rows, read_summary, wait_until

OUTPUT = {"snapshot_times": [0.0]}


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def finished(cluster, path):
    job = cluster.submit(path)
    cluster.wait_for(job)
    return job


def test_a_folder_holds_the_results_of_one_job(start_cluster, case, tmp_path):
    cluster, other = start_cluster(workers=1), start_cluster(workers=1, folder="other")
    path = case(time={"steps": 3}, output=OUTPUT)
    first, second = finished(cluster, path), finished(cluster, path)
    assert finished(other, path) == first
    out = cluster.export(first, tmp_path / "out")

    def only_the_first_may_use_it():
        before = contents(out)
        refusal = cluster.command("export", second, "--out", out, status=2).stderr
        assert f"of job {first}," in refusal
        assert "another cluster" in other.command("export", first, "--out", out, status=2).stderr
        assert contents(out) == before
        cluster.export(first, out)

    only_the_first_may_use_it()
    (out / ".millrace-job").unlink()  # as version 0.1.0 left it
    cluster.command("extend", first, "--steps", 5)
    cluster.wait_for(first, lambda status: status["saved_step"] == 5)
    only_the_first_may_use_it()
    (out / "summary.json").unlink()  # as an interrupted export leaves it
    only_the_first_may_use_it()

    subprocess.run("rm -r *", shell=True, cwd=out, check=True)
    assert read_summary(cluster.export(second, out))["job"] == second
    assert "cannot be resumed" in millrace("run", path, "--out", out, status=2).stderr
    millrace("run", path, "--out", tmp_path / "run")
    cluster.command("export", first, "--out", tmp_path / "run", status=2)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_a_signal_to_every_process_of_a_run_saves_it(case, tmp_path, number):
    """This is how Slurm ends a job at its time limit."""
    out = tmp_path / "out"
    with background("run", case(time={"steps": 10**9}), "--out", out, "--workers", 2) as run:
        rows = out / "diagnostics.csv"
        shown = wait_until(lambda: rows.exists() and max(rows.read_text().count("\n") - 10, 0))
        family = family_of(run.pid)
        assert len(family) == 7, "the command, a coordinator, etcd, and two workers with solvers"
        for pid in reversed(family):
            os.kill(pid, number)
        assert run.wait(120) == 0
    assert not any(Path(f"/proc/{pid}").exists() for pid in family)
    summary = read_summary(out)
    assert summary["state"] == "paused" and len(summary["history"]) == 1
    with h5py.File(out / "final.h5") as final:
        assert final.attrs["step"] == summary["steps"] == len(read_rows(out)) > shown


def test_export_and_import_need_no_locks(start_cluster, case, tmp_path, without_locks):
    cluster = start_cluster(workers=1)
    job = finished(cluster, case(time={"steps": 3}, output=OUTPUT))
    final = (cluster.export(job, tmp_path / "locked") / "final.h5").read_bytes()
    for error in errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP, 524:
        env = without_locks(error)
        out = tmp_path / str(error)
        cluster.command("export", job, "--out", out, env=env)
        assert (out / "final.h5").read_bytes() == final
        child = case(time={"steps": 1}, initial={"kind": "file", "path": f"{error}/final.h5"})
        cluster.wait_for(cluster.command("submit", child, env=env).stdout.strip())
    millrace("run", child, "--out", tmp_path / "run", env=env)
    assert Cluster(tmp_path / "run" / "cluster").up().status("1")["state"] == "finished"


def test_a_file_that_is_still_being_written_is_no_start(case, tmp_path):
    with h5py.File(tmp_path / "field.h5", "w"):
        path = case(initial={"kind": "file", "path": "field.h5"})
        done = millrace("run", path, "--out", tmp_path / "out", status=2)
    assert "open for writing" in done.stderr
