"""A running job's records are joined into few datasets, which give the same results."""

import os
import shutil
import signal

import xarray as xr

from cluster import wait_until
from process_groups import freeze

FILES = "probes.h5", "planes/x_1.h5", "planes/y_1.h5", "planes/z_1.h5"
OUTPUT = {"probes": [[1.0, 0.0, 2.9], [2.0, 0.5, 0.1], [3.0, 0.2, 1.7]],
          "planes": [{"normal": "x", "position": 1.0, "every_time": 0.023},
                     {"normal": "y", "position": 0.3, "every_steps": 2, "precision": "single"},
                     {"normal": "z", "position": 2.5, "every_steps": 3}]}


def stored(cluster):
    return {path.name for path in cluster.folder.glob("*/*/storage/records-*")}


def records(folder):
    return [xr.load_dataset(folder / name, engine="h5netcdf") for name in FILES]


def test_joined_records_are_few_and_are_those_that_were_recorded(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case(time={"steps": 4, "dt": 0.01}, output=OUTPUT,
                              checkpoint={"every_steps": 2}, resources={"workers": 4}))
    archive = tmp_path / "archive"
    # Each has the records as their solvers wrote them, on two layouts.
    for steps in 4, 6, 8:
        cluster.command("extend", job, "--steps", steps)
        cluster.wait_for(job, lambda status: status["saved_step"] == steps)
        cluster.command("archive", job, "--out", archive, "--keep")
        cluster.command("resize", job, "--workers", 3)
    first = stored(cluster)
    assert len(first) >= 4

    cluster.command("extend", job, "--steps", 100_000)
    cluster.wait_for(job, lambda status: status["saved_step"] >= 60)
    wait_until(lambda: not first & stored(cluster))
    cluster.command("pause", job)
    saved = cluster.wait_for(job, "paused")["saved_step"]
    wait_until(lambda: len(stored(cluster)) < saved // 2)

    cluster.command("pack", job, "--out", tmp_path / "pack")
    copy = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    for each in job, copy:
        cluster.command("cancel", each)
    cluster.command("archive", job, "--out", archive)
    wanted = records(next(archive.iterdir()))
    assert list(wanted[0].step) == list(range(1, saved + 1))
    found = records(cluster.export(copy, tmp_path / "copy"))
    assert all(one.head(time=other.time.size).equals(other) for one, other in zip(found, wanted))
    wait_until(lambda: not any(name.startswith(f"records-{job}-") for name in stored(cluster)))


def test_a_copy_of_a_running_coordinator_gets_back_what_was_joined_since(start_cluster, case,
                                                                         tmp_path):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case(time={"steps": 12, "dt": 0.01}, output=OUTPUT,
                              checkpoint={"every_steps": 2}, resources={"workers": 4}))
    cluster.wait_for(job)
    wanted = records(cluster.export(job, tmp_path / "before"))
    named = stored(cluster)
    data, pid = cluster.folder / "nodes/coordinator-1", cluster.nodes(role="coordinator")[0]["pid"]
    freeze([pid])
    shutil.copytree(data, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock*"))
    os.killpg(pid, signal.SIGCONT)

    cluster.command("extend", job, "--steps", 100_000)
    wait_until(lambda: not named & stored(cluster))
    cluster.down()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "copy", data)
    shutil.rmtree(cluster.folder / "nodes/worker-1/storage")
    cluster.up().command("status", job, status=None)
    cluster.command("cluster", "accept-loss", "--delete-saves")
    cluster.command("cancel", job)
    cluster.command("archive", job, "--out", tmp_path / "after", "--keep")
    found = records(next((tmp_path / "after").iterdir()))
    assert all(one.equals(other) for one, other in zip(found, wanted))
    wait_until(lambda: stored(cluster) <= named)
