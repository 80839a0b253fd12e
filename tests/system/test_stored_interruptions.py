"""A cluster that a release left in the middle of something goes on in this build.

interruptions.py says what each archive holds. These tests ask only for results: all that could be
read still can, with the same bits, and all else is made again, or the job says how it can go on.
"""

import contextlib
import re
import shutil
import socket
import subprocess

import numpy as np
import pytest

from api import Api
from archives import INTERRUPTED, as_if_in_place, opened
from cluster import PORT_CLAIMS, Cluster, background, millrace, read_rows, wait_until
from interruptions import SAFE_STEP, SURVIVORS, WEAK_STEP, finish, submit
from nodes import Nodes
from test_stored_data import assert_holds

# Another build's steps may differ from a release's by their errors in time.
OTHER_BUILD = 2e-6


def stored_as(name):
    """Runs a test on each release's archive of that name. Only 0.3.0 had replays."""
    return pytest.mark.parametrize("scene", sorted(INTERRUPTED.glob(f"*/{name}.tar.xz")),
                                   ids=lambda path: path.parent.name, indirect=True)


@pytest.fixture
def scene(request, tmp_path):
    """The stopped cluster of an archive, which is unpacked into tmp_path."""
    as_if_in_place(opened(request.param, tmp_path))
    return Cluster(tmp_path / "run" / "cluster")


@pytest.fixture(params=["own_round_off", "other_round_off"])
def any_arithmetic(request, library, monkeypatch):
    """Workers with other round-off cannot make a lost save again, whatever their build."""
    if request.param == "other_round_off":
        monkeypatch.setenv("LD_PRELOAD", library(request.param))


@pytest.fixture
def scene_of_three(scene, tmp_path):
    """Their ports are fixed, so such tests take turns."""

    def is_free():
        with contextlib.suppress(OSError):
            turn.bind("\0millrace-stored-coordinators")
            return True

    with socket.socket(socket.AF_UNIX) as turn:
        wait_until(is_free, timeout=600)
        yield scene
        Cluster(tmp_path / "run" / "cluster").down()
        PORT_CLAIMS.close()


def assert_has_results(new, old, tolerance=0, without=()):
    files = [path.relative_to(old) for path in old.rglob("*.h5")]
    assert files
    for file in files:
        if file.parts[0] not in without:
            assert_holds(new / file, old / file, tolerance)
    rows, old_rows = read_rows(new), read_rows(old)
    assert [{name: row[name] for name in old_rows[0]} for row in rows] == old_rows
    table, old_table = (np.genfromtxt(folder / "statistics.csv", delimiter=",", names=True)
                        for folder in (new, old))
    for name in "u_mean", "uu", "vv", "ww", "uv":
        np.testing.assert_allclose(table[name], old_table[name], 0, max(tolerance, 1e-11))


def assert_exports(cluster, job, folder, like=None, **options):
    new = cluster.export(job, folder / f"new-{job}")
    assert_has_results(new, folder / "exported" / (like or job), **options)
    shutil.rmtree(new)


def assert_goes_on(cluster, job):
    before = cluster.watch(job)
    cluster.command("extend", job, "--steps", len(before) + 5)
    status = finish(cluster, job, len(before) + 5)
    rows = cluster.watch(job)
    assert rows[:-5] == before and status["breaks"] == []
    assert rows[-1]["turbulent_energy"] == pytest.approx(before[-1]["turbulent_energy"], rel=0.05)


def is_safe(status):
    return status["state"] == "finished" and (status["protection"] or {}).get("workers") == 3


def says_how_to_go_on(status):
    return status["state"] == "paused" and any(
        way in status["reason"] for way in ("--new-realisation", "branch"))


def offered_step(status):
    return int(re.search(r"job = 1 and step = (\d+) in", status["reason"])[1])


def assert_is_made_again_or_says_how(cluster, folder):
    status = cluster.wait_for("1", lambda now: is_safe(now) or says_how_to_go_on(now))
    assert (status["step"], status["saved_step"], status["breaks"]) == (WEAK_STEP, WEAK_STEP, [])
    if is_safe(status):
        assert_exports(cluster, "1", folder, tolerance=OTHER_BUILD)
        return assert_goes_on(cluster, "1")
    # What is left of it, the fallback or a later save of its replay, leads to the same flow.
    step = offered_step(status)
    assert SAFE_STEP <= step < WEAK_STEP
    again = submit(cluster, folder / "again.toml",
                   initial={"kind": "job", "job": "1", "step": step})
    rows, old_rows = cluster.watch(again), read_rows(folder / "exported" / "1")[step:]
    for name in "wall_stress", "turbulent_energy", "dissipation":
        assert rows[0][name] == pytest.approx(old_rows[0][name], rel=1e-4), name


def lose_disks(cluster, names):
    for name in names:
        shutil.rmtree(cluster.folder / "nodes" / name)


@stored_as("fallback")
def test_a_weak_save_and_its_branches_keep_their_bits_and_become_safe(scene, tmp_path):
    cluster = scene.up()
    for job in "123":
        cluster.wait_for(job, is_safe)
    unpacked = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    assert_exports(cluster, unpacked, tmp_path, like="2")
    cluster.down()
    lose_disks(cluster, SURVIVORS)
    cluster.up()
    for job in "123":
        assert_exports(cluster, job, tmp_path)
        assert_goes_on(cluster, job)


@pytest.mark.usefixtures("any_arithmetic")
@stored_as("fallback")
def test_a_fallback_still_serves_when_the_weak_save_is_lost(scene, tmp_path):
    cluster = scene
    lose_disks(cluster, SURVIVORS)
    cluster.up().command("cluster", "accept-loss")  # only those two could vouch for the records
    assert_is_made_again_or_says_how(cluster, tmp_path)
    for job in "23":
        status = cluster.wait_for(job, lambda now: is_safe(now) or says_how_to_go_on(now))
        if is_safe(status):
            assert_exports(cluster, job, tmp_path, tolerance=OTHER_BUILD)
        elif job == "2":  # its start was the weak save
            assert offered_step(status) == SAFE_STEP


@stored_as("replay")
def test_a_job_in_a_replay_has_its_old_bits_once_the_workers_return(scene, tmp_path):
    cluster = scene.up()
    cluster.wait_for("1", is_safe)
    assert_exports(cluster, "1", tmp_path)
    assert_goes_on(cluster, "1")


@pytest.mark.usefixtures("any_arithmetic")
@stored_as("replay")
def test_a_job_in_a_replay_ends_it_or_says_how_if_the_workers_never_return(scene, tmp_path):
    cluster = scene
    lose_disks(cluster, SURVIVORS)
    assert_is_made_again_or_says_how(cluster.up(), tmp_path)


@stored_as("trial")
def test_a_job_on_trial_ends_it_or_says_how(scene, tmp_path):
    assert_is_made_again_or_says_how(scene.up(), tmp_path)


def start_to_be_advised(cluster):
    """Gives the coordinator from which it is told to restore."""
    up = millrace("cluster", "up", "--dir", cluster.folder)
    return re.search(r"restore --from ([\w-]+)`", up.stderr)[1]


def wait_until_vouched_for(cluster):
    with Nodes(cluster) as nodes:
        nodes.wait_for_all()


def assert_goes_on_from_the_older_records(cluster, folder):
    wait_until_vouched_for(cluster)
    assert [job["job"] for job in cluster.json("queue")] == ["1"]
    if not list(cluster.folder.glob("nodes/*/receipts.json")):
        # 0.3.0 archived it without a receipt, so it stays listed until its user gives it up.
        assert cluster.status("1")["snapshots"] == [10]
        assert Api.leader(cluster).post("/v1/jobs/1/forget", {"step": 10})[0] == 200
    cluster.wait_for("1", lambda status: not status["snapshots"])
    assert_exports(cluster, "1", folder, without=["snapshots"])
    assert_goes_on(cluster, "1")
    assert int(cluster.submit(folder / "case.toml")) > 2


@stored_as("doubted")
def test_doubted_disks_show_nothing_until_the_loss_is_accepted(scene_of_three, tmp_path):
    cluster = scene_of_three
    cluster.command("cluster", "restore", "--from", start_to_be_advised(cluster))
    wait_until(lambda: "older than those seen" in cluster.command("queue", status=1).stderr)
    cluster.command("cluster", "accept-loss", "--delete-saves")
    assert_goes_on_from_the_older_records(cluster, tmp_path)


@stored_as("doubted")
def test_doubted_disks_give_way_to_newer_ones_that_are_put_back(scene_of_three, tmp_path):
    cluster = scene_of_three
    for newer in (tmp_path / "newer").iterdir():
        lose_disks(cluster, [newer.name])
        newer.rename(cluster.folder / "nodes" / newer.name)
    cluster.command("cluster", "restore", "--from", start_to_be_advised(cluster))
    wait_until_vouched_for(cluster)
    assert_exports(cluster, "1", tmp_path, without=["snapshots"])
    assert_exports(cluster, "2", tmp_path)
    assert_goes_on(cluster, "2")


@stored_as("verdict")
def test_a_doubted_disk_learns_that_its_loss_was_accepted(scene_of_three, tmp_path):
    cluster = scene_of_three
    with contextlib.ExitStack() as stack:
        for name in "coordinator-2", "coordinator-3", "worker-1", "worker-2":
            stack.enter_context(background(
                name.partition("-")[0], "--data", cluster.folder / "nodes" / name, "--name", name,
                "--cluster", cluster.folder, stderr=subprocess.DEVNULL))
        cluster.command("cluster", "restore", "--from", "coordinator-2")
        wait_until(lambda: cluster.command("status", 1, status=None).returncode == 0)
    assert_goes_on_from_the_older_records(cluster.up(), tmp_path)


@stored_as("transfers")
def test_half_done_transfers_are_finished(scene, tmp_path):
    cluster = scene.up()
    old = tmp_path / "exported" / "1"
    assert_has_results(cluster.export("1", tmp_path / "cut"), old)
    assert not list((tmp_path / "cut").rglob(".unfinished"))
    for part in "1/3", "3/3":
        cluster.export("1", tmp_path / "parts", "--part", part)
    assert_has_results(tmp_path / "parts", old)

    assert cluster.command("unpack", tmp_path / "pack", "--part", "1/2").stdout.strip() == "2"
    assert cluster.watch("3")[0]["turbulent_energy"] > 0
    assert_exports(cluster, "2", tmp_path, like="1")
    assert_goes_on(cluster, "2")
    cluster.command("delete", "2")
    cluster.command("pack", "1", "--out", tmp_path / "half", "--part", "2/2")
    again = cluster.command("unpack", tmp_path / "half").stdout.strip()
    assert_exports(cluster, again, tmp_path, like="1")

    resumed, fresh = (cluster.watch(cluster.submit(tmp_path / "uploaded.toml")) for _ in range(2))
    assert resumed == fresh and len(fresh) == 2
