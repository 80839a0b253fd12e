"""Coordinators whose records have gone back in time, while the workers' disks have not."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

import pytest

from api import Api
from archives import drop_from_disk_record
from cluster import background, wait_until
from process_groups import freeze

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 200}}


def saves(cluster):
    return {path.name for path in cluster.folder.glob("nodes/*/storage/save-*")}


def age(node):
    with open(f"{node['data_dir']}/disk.json") as file:
        return json.load(file)["age"]


def restore(backup, folder):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


@pytest.fixture
def start_node():
    with contextlib.ExitStack() as stack:

        def start(cluster, node):
            words = [node["role"], "--cluster", cluster.folder, "--name", node["name"]]
            words += ["--threads", 1] if node["role"] == "worker" else []
            stack.enter_context(background(*words, "--data", node["data_dir"]))

        yield start


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_an_old_disk_and_a_coordinator_that_was_down_make_no_quorum(
    start_cluster, start_node, case, tmp_path, is_snapshot
):
    cluster = start_cluster(workers=2, coordinators=3)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    (late,), (old, absent) = cluster.nodes(leader=True), cluster.nodes(leader=False)
    workers = cluster.nodes(role="worker")
    cluster.kill(absent)
    freeze([old["pid"]])
    shutil.copytree(old["data_dir"], tmp_path / "backup")
    copied = age(old)
    cluster.kill(old, signal.SIGCONT)
    wait_until(lambda: age(old) > copied + 3)
    step = cluster.status(job)["step"]
    shown = cluster.wait_for(job, lambda status: status["saved_step"] > step + 400)
    for number in signal.SIGSTOP, signal.SIGKILL:
        for node in late, old, *workers:
            cluster.kill(node, number)
    before = saves(cluster)
    restore(tmp_path / "backup", old["data_dir"])
    if is_snapshot:
        drop_from_disk_record(Path(old["data_dir"], "disk.json"), "born", "stamp")

    def says(words):
        with contextlib.suppress(OSError):
            answers = [Api(cluster, node["name"]).get(f"/v1/jobs/{job}") for node in (old, absent)]
            assert [status for status, _ in answers] == [503, 503], answers
            return words in answers[0][1]["error"]

    for node in old, absent:
        start_node(cluster, node)
    wait_until(lambda: says("start the workers" if is_snapshot else "has a copy of a data folder"))
    for node in workers:
        start_node(cluster, node)
    wait_until(lambda: says("out of date"))
    assert saves(cluster) == before

    start_node(cluster, late)
    after = cluster.status(job)
    assert after["step"] >= shown["step"] and after["saved_step"] >= shown["saved_step"]
    cluster.wait_for(job, lambda status: status["saved_step"] > after["step"])
    wait_until(lambda: len(cluster.nodes(role="coordinator", state="up")) == 3)


def test_a_backup_deletes_nothing_and_the_newer_folder_can_be_put_back(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    (node,) = cluster.nodes(role="coordinator")
    cluster.kill(node)
    shutil.copytree(node["data_dir"], tmp_path / "backup")
    step = cluster.up().status(job)["step"]
    shown = cluster.wait_for(job, lambda status: status["saved_step"] > step + 400)
    cluster.down()
    before = saves(cluster)
    shutil.copytree(node["data_dir"], tmp_path / "newest")

    restore(tmp_path / "backup", node["data_dir"])
    assert "accept-loss" in cluster.up().command("status", job, status=None).stderr
    cluster.down()
    assert saves(cluster) == before

    restore(tmp_path / "newest", node["data_dir"])
    assert cluster.up().status(job)["saved_step"] >= shown["saved_step"]
    cluster.wait_for(job, lambda status: status["saved_step"] > shown["step"])


@pytest.mark.parametrize("coordinators", [1, 3])
def test_backups_show_nothing_before_a_worker_has_called(
    start_cluster, start_node, case, tmp_path, coordinators
):
    cluster = start_cluster(workers=1, coordinators=coordinators)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    nodes, (worker,) = cluster.nodes(role="coordinator"), cluster.nodes(role="worker")
    cluster.down()
    for node in nodes:
        shutil.copytree(node["data_dir"], tmp_path / node["name"])
    step = cluster.up().status(job)["step"]
    cluster.wait_for(job, lambda status: status["saved_step"] > step + 400)
    cluster.down()
    for node in nodes:
        restore(tmp_path / node["name"], node["data_dir"])
        start_node(cluster, node)

    def says(words):
        with contextlib.suppress(OSError):
            answers = [Api(cluster, node["name"]).get(f"/v1/jobs/{job}") for node in nodes]
            assert {status for status, _ in answers} == {503}, answers
            return any(words in body["error"] for _, body in answers)

    if coordinators > 1:
        wait_until(lambda: says("`millrace cluster restore --from coordinator-"))
        cluster.command("cluster", "accept-loss", "--delete-saves", status=2)  # which restores
    wait_until(lambda: says(f"waits to hear from {worker['name']}"))
    start_node(cluster, worker)
    wait_until(lambda: says("older than those seen"))


def test_a_change_of_leader_needs_no_worker(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    cluster.wait_for(job)
    for node in cluster.nodes(role="worker") + cluster.nodes(leader=True):
        cluster.kill(node)
    assert cluster.status(job)["state"] == "finished"


def test_nor_does_one_just_after_the_first_commit(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    doomed = cluster.nodes(leader=True) + cluster.nodes(role="worker")
    job = cluster.submit(case())
    for node in doomed:
        cluster.kill(node)
    assert cluster.status(job)["job"] == job
