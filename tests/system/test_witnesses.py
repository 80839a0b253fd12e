"""Whose word ends the wait after all coordinators have been down."""

import contextlib
import json
import shutil
import signal
import subprocess

import pytest

from api import Api
from cluster import background, holds_for, millrace, wait_until
from nodes import Nodes


def start_namesake(nodes, name, folder):
    return nodes.enter_context(background(
        "worker", "--data", folder, "--name", name, "--cluster", nodes.cluster.folder,
        "--threads", 1))


def restore_a_backup_that_lacks_a_job(nodes, case, backup, stop_worker):
    (lone,) = nodes.coordinators
    nodes.kill(lone)
    shutil.copytree(nodes.data(lone), backup)
    nodes.start(lone)
    job = nodes.cluster.submit(case())
    nodes.cluster.watch(job)
    note = nodes.data("worker-1") / "testimony.json"
    wait_until(lambda: f'"next_job":{int(job) + 1}' in note.read_text())
    nodes.kill(lone)
    stop_worker()
    nodes.put_back(lone, backup)
    nodes.start(lone)


@pytest.mark.parametrize("witness", ["dead", "frozen"])
def test_a_namesake_with_an_empty_disk_does_not_vouch_for_a_backup(
    start_cluster, case, tmp_path, witness
):
    with Nodes(start_cluster(workers=1)) as nodes:
        stop, bring_back = {
            "dead": (lambda: nodes.kill("worker-1"), lambda: nodes.start("worker-1")),
            "frozen": (lambda: nodes.signal(signal.SIGSTOP, "worker-1"),
                       lambda: nodes.signal(signal.SIGCONT, "worker-1")),
        }[witness]
        restore_a_backup_that_lacks_a_job(nodes, case, tmp_path / "backup", stop)
        start_namesake(nodes, "worker-1", tmp_path / "namesake")
        nodes.wait_for_refusal("worker-1 has another disk")
        assert holds_for(4, lambda: [status for status, _ in nodes.answers()] == [503])
        bring_back()
        nodes.wait_for_refusal("older than those seen by worker-1")
        assert holds_for(2, lambda: nodes.groups("worker-1")), "it was turned away"


def test_a_witness_stops_old_records_though_a_namesake_has_its_name(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        restore_a_backup_that_lacks_a_job(
            nodes, case, tmp_path / "backup", lambda: nodes.kill("worker-1"))
        namesake = start_namesake(nodes, "worker-1", tmp_path / "namesake")
        cluster.command("cluster", "accept-loss", "--keep-saves")
        wait_until(lambda: cluster.nodes(role="worker")[0]["pid"] == namesake.pid)
        nodes.start("worker-1")
        wait_until(lambda: "older than those seen by worker-1" in str(nodes.answers()), timeout=20)


def test_a_copy_of_a_local_cluster_that_lacks_a_workers_folder_says_what_to_do(start_cluster, case):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    cluster.down()
    lone, copy = (cluster.folder / "nodes" / name for name in ("coordinator-1", "copy"))
    shutil.copytree(lone, copy)
    shutil.rmtree(lone)
    copy.rename(lone)
    shutil.rmtree(cluster.folder / "nodes" / "worker-1")
    said = millrace("cluster", "up", "--dir", cluster.folder, timeout=60).stderr
    assert "worker-1 has another disk" in said and "accept-loss" in said
    cluster.command("cluster", "accept-loss")
    assert cluster.watch(job) == rows


def test_one_backup_of_three_is_a_copy_on_the_disks_that_it_fills(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=3, coordinators=3)
    cluster.watch(cluster.submit(case()))
    with Nodes(cluster) as nodes:
        (survivor, *lost), (absent, *others) = nodes.coordinators, nodes.workers

        def age():
            return json.loads((nodes.data(survivor) / "disk.json").read_text())["age"]

        nodes.signal(signal.SIGSTOP, *nodes.workers)  # so that the survivor has all that they know
        frozen = age()
        wait_until(lambda: age() > frozen + 2)
        nodes.kill(*nodes.coordinators, *nodes.workers)
        shutil.copytree(nodes.data(survivor), tmp_path / "backup")
        nodes.put_back(survivor, tmp_path / "backup")
        for name in lost:
            shutil.rmtree(nodes.data(name))
        nodes.start_from_sole_survivor(survivor, *others)
        nodes.wait_for_refusal(f"waits to hear from {absent}.")
        wait_until(lambda: all(Api(cluster, name).get("/v1/health")[1]["ready"] for name in lost))
        nodes.kill(survivor)
        nodes.wait_for_refusal(f"waits to hear from {absent}.")
        nodes.start(absent, survivor)
        nodes.wait_for_all()


def test_a_running_coordinator_stamps_its_folder_again_after_chmod(start_cluster):
    folder = start_cluster(workers=1).folder / "nodes" / "coordinator-1"

    def is_stamped():
        with contextlib.suppress(FileNotFoundError):
            stamps = [file.stat().st_ctime_ns for file in folder.glob("stamp*")]
            return stamps == [json.loads((folder / "disk.json").read_text())["stamp"]]

    wait_until(is_stamped)
    (stamp,) = folder.glob("stamp*")
    stamp.chmod(0o600)
    wait_until(is_stamped, timeout=20)


def test_a_copy_that_is_put_over_a_running_coordinator_is_known_at_its_next_start(
    start_cluster, tmp_path
):
    with Nodes(start_cluster(workers=1)) as nodes:
        (lone,) = nodes.coordinators
        record = nodes.data(lone) / "disk.json"
        if subprocess.check_output(["stat", "--format=%W", record], text=True).strip() == "0":
            pytest.skip("this file system keeps no times of birth")

        def wait_for_a_write():
            before = record.stat().st_mtime_ns
            wait_until(lambda: record.stat().st_mtime_ns != before)

        wait_until(lambda: json.loads(record.read_text())["stamp"])
        shutil.copy(record, tmp_path / "backup")
        for _ in range(2):  # the first may be that of the stamp, at once
            wait_for_a_write()
        shutil.copy(tmp_path / "backup", tmp_path / "new").rename(record)  # as `rsync -rc` does
        wait_for_a_write()
        nodes.kill(lone, *nodes.workers)
        nodes.start(lone)
        wait_until(lambda: "waits to hear from" in str(nodes.answers()))
        assert "from a copy of their data" in str(nodes.answers())
