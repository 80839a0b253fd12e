"""Backups, sole survivors and folders that are put back, as the manual has them."""

import contextlib
import json
import os
import shutil
import signal

import pytest

from api import Api
from cluster import holds_for, living_processes, millrace, wait_until
from nodes import Nodes

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 200}}


def age(nodes, name):
    return json.loads((nodes.data(name) / "disk.json").read_text())["age"]


def wait_until_ready(nodes, *names):
    def is_ready(name):
        with contextlib.suppress(OSError):
            return Api(nodes.cluster, name).get("/v1/health")[1]["ready"]

    wait_until(lambda: all(map(is_ready, names)))


@pytest.mark.parametrize("returning", [1, 2])
def test_newer_folders_can_be_put_back_after_a_sole_survivor(
    start_cluster, case, tmp_path, returning
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *lost, survivor = nodes.coordinators
        wait_until(lambda: all(age(nodes, name) > 1 for name in nodes.coordinators))
        nodes.kill(survivor)
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.kill(*lost)
        for name in lost:
            nodes.data(name).rename(tmp_path / name)
        nodes.start_from_sole_survivor(survivor)
        nodes.wait_for_refusal("Bring back the coordinators' newest data folders")
        wait_until_ready(nodes, *nodes.coordinators)

        nodes.kill(*nodes.coordinators)
        for name in lost[:returning]:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*nodes.coordinators)
        assert nodes.restore() in lost[:returning]
        nodes.wait_for_all()
        assert cluster.watch(job) == rows
        assert list(nodes.data(survivor).glob("set-aside/*/etcd/member/snap/db"))


def accept_a_loss_without_the_survivor(nodes, case, stop=Nodes.kill):
    """Gives a job that has run since, and its rows."""
    *lost, survivor = nodes.coordinators
    wait_until(lambda: all(age(nodes, name) > 1 for name in nodes.coordinators))
    nodes.kill(survivor)
    nodes.cluster.watch(nodes.cluster.submit(case()))
    nodes.kill(*lost)
    for name in lost:
        shutil.rmtree(nodes.data(name))
    nodes.start_from_sole_survivor(survivor)
    nodes.wait_for_refusal("older than those seen")
    wait_until_ready(nodes, *nodes.coordinators)
    stop(nodes, survivor)
    nodes.wait_for_refusal("older than those seen")
    nodes.cluster.command("cluster", "accept-loss", "--delete-saves")
    job = nodes.cluster.submit(case())
    return job, nodes.cluster.watch(job)


def stop_before_the_others_hear_of_its_start(nodes, name):
    """Its etcd makes a quorum with theirs, while they themselves stand still."""
    others = [node for node in nodes.coordinators if node != name]
    nodes.kill(name)
    log = nodes.cluster.folder / "logs" / f"{name}.log"
    starts = log.read_text().count("etcd is running")
    nodes.start(name)
    wait_until(lambda: any("--name=" + name in words for _, words in living_processes()
                           if str(nodes.data(name)) in words))
    for group in nodes.groups(*others):
        os.kill(group, signal.SIGSTOP)
    wait_until(lambda: log.read_text().count("etcd is running") > starts)
    nodes.kill(name)
    nodes.signal(signal.SIGCONT, *others)


@pytest.mark.parametrize("stop", [Nodes.kill, stop_before_the_others_hear_of_its_start],
                         ids=["known to them", "just started"])
def test_one_that_was_down_as_the_loss_was_accepted_makes_a_quorum(start_cluster, case, stop):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, _, absent = nodes.coordinators
        job, rows = accept_a_loss_without_the_survivor(nodes, case, stop)
        nodes.kill(first)
        wait_until(lambda: all("no quorum" in str(body) for _, body in nodes.answers()))
        nodes.start(absent)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()), timeout=60)
        assert cluster.watch(job) == rows


def test_one_that_missed_the_verdict_and_went_on_alone_names_the_newer(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        emptied, newer, absent = nodes.coordinators
        job, rows = accept_a_loss_without_the_survivor(nodes, case)
        nodes.kill(newer, emptied)
        shutil.rmtree(nodes.data(emptied))
        (nodes.data(absent) / "sole-survivor").touch()
        nodes.start(emptied, absent)
        nodes.wait_for_refusal("older than those seen")
        nodes.kill(emptied, absent)
        nodes.start(*nodes.coordinators)
        assert nodes.restore() == newer
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_goes_on_though_a_lost_one_had_begun_to_rejoin(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, second, survivor = nodes.coordinators
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.kill(first)
        shutil.rmtree(nodes.data(first))
        (nodes.data(first) / "etcd.log").mkdir(parents=True)  # so its etcd cannot be started
        nodes.start(first)
        log = cluster.folder / "logs" / f"{first}.log"
        wait_until(lambda: "etcd.log: Is a directory" in log.read_text())
        nodes.kill(first)
        cluster.status(job)  # passes through etcd's log, behind the change of members
        nodes.kill(second, survivor)
        for name in first, second:
            shutil.rmtree(nodes.data(name))
        nodes.start_from_sole_survivor(survivor)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_calls_the_empty_disk_and_not_an_old_one(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        old, emptied, survivor = nodes.coordinators
        wait_until(lambda: age(nodes, old) > 1)
        nodes.freeze(old)
        shutil.copytree(nodes.data(old), tmp_path / "old")
        copied = age(nodes, old)
        nodes.signal(signal.SIGCONT, old)
        job = cluster.submit(case())
        rows = cluster.watch(job)
        record = nodes.data(survivor) / "disk.json"
        wait_until(lambda: json.loads(record.read_text())["witnessed"].get(old, 0) > copied + 5)
        nodes.kill(*nodes.coordinators)
        nodes.put_back(old, tmp_path / "old")
        shutil.rmtree(nodes.data(emptied))
        nodes.start_from_sole_survivor(survivor)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_disk_that_returns_after_its_loss_was_accepted_joins_afresh(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        survivor, emptied, late = nodes.coordinators
        wait_until(lambda: all(age(nodes, name) > 1 for name in nodes.coordinators))
        nodes.kill(survivor)
        for _ in range(3):  # so that their log has had more elections than the survivor's will
            nodes.kill(emptied, late)
            nodes.start(emptied, late)
            cluster.watch(cluster.submit(case()))
        nodes.kill(emptied, late)
        shutil.rmtree(nodes.data(emptied))
        (nodes.data(survivor) / "sole-survivor").touch()
        nodes.start(survivor, emptied)
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.start(late)
        nodes.wait_for_all()
        nodes.kill(survivor)
        assert cluster.watch(job) == rows


def test_a_sole_survivor_goes_on_though_a_lost_one_has_a_new_address(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    nodes = Nodes(cluster)
    moved, emptied, survivor = nodes.coordinators
    address = cluster.nodes(name=moved)[0]["address"].replace("127.0.0.1", "127.0.0.2")
    wait_until(lambda: age(nodes, survivor) > 1)
    cluster.down()
    for name in moved, emptied:
        shutil.rmtree(nodes.data(name))
    millrace("cluster", "replace", moved, "--dir", cluster.folder, "--host", address)
    (nodes.data(survivor) / "sole-survivor").touch()
    cluster.up()
    nodes.wait_for_all()
    assert cluster.watch(job) == rows


@pytest.mark.parametrize("moves_too", [False, True])
def test_a_sole_survivor_goes_on_though_both_lost_ones_have_new_addresses(
    start_cluster, case, moves_too
):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        *lost, survivor = nodes.coordinators
        moved = {name: cluster.nodes(name=name)[0]["address"].replace("127.0.0.1", "127.0.0.2")
                 for name in lost + [survivor] * moves_too}
        wait_until(lambda: age(nodes, survivor) > 1)
        cluster.down()
        for name in lost:
            shutil.rmtree(nodes.data(name))
        for name, address in moved.items():
            millrace("cluster", "replace", name, "--dir", cluster.folder, "--host", address)
        logs = {path.name: path.read_bytes().rstrip(b"\0")
                for path in nodes.data(survivor).glob("etcd/member/wal/*.wal")}
        nodes.start_from_sole_survivor(survivor, *nodes.workers)
        nodes.wait_for_all()
        (copy,) = nodes.data(survivor).glob("set-aside/*")  # from before etcd rewrote them
        assert logs and (copy / "disk.json").exists() and (copy / "etcd/member/snap/db").exists()
        for name, before in logs.items():
            assert (copy / "etcd/member/wal" / name).read_bytes().startswith(before)
        nodes.kill(survivor)
        assert cluster.watch(job) == rows


def test_a_backup_brings_back_a_job_whose_save_has_moved_since(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(), "--workers", 1)
    cluster.watch(job)
    field = (cluster.export(job, tmp_path / "before") / "final.h5").read_bytes()
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        nodes.kill(lone)
        shutil.copytree(nodes.data(lone), tmp_path / "backup")
        cluster.up(workers=4)
        for name in nodes.workers:
            cluster.command("drain", name)
        wait_until(lambda: len(cluster.nodes(state="drained")) == 2)
        nodes.kill(lone, *nodes.workers)
        nodes.put_back(lone, tmp_path / "backup")
        nodes.start(lone)
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        wait_until(lambda: cluster.command(
            "export", job, "--out", tmp_path / "after", status=None).returncode == 0)
    assert (tmp_path / "after" / "final.h5").read_bytes() == field


def commit_seen(nodes, worker):
    note = json.loads((nodes.data(worker) / "testimony.json").read_text())
    return note["testimony"]["mark"]["commit"]


def commit_without(nodes, absent, present):
    nodes.kill(absent)
    wait_until(lambda: commit_seen(nodes, present) > commit_seen(nodes, absent))


@pytest.mark.parametrize("one_worker", [
    "is up", "lost its disk", "calls a later leader", "has seen more, and calls a later leader"])
def test_a_backup_exports_a_job_that_has_been_archived_since(
    start_cluster, case, tmp_path, one_worker
):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(output={"snapshot_times": [0.2]}), "--workers", 1)
    cluster.watch(job)
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        nodes.freeze(lone)
        shutil.copytree(nodes.data(lone), tmp_path / "backup")
        nodes.signal(signal.SIGCONT, lone)
        cluster.command("archive", job, "--out", tmp_path / "archive")
        wait_until(lambda: {path.name[-3:] for path in cluster.folder.glob(
            "nodes/*/storage/save-*")} == {"-40"})
        first, last = nodes.workers
        has_seen_more = "has seen more" in one_worker
        if has_seen_more:
            commit_without(nodes, first, last)
        nodes.kill(lone)
        nodes.put_back(lone, tmp_path / "backup")
        if one_worker == "calls a later leader":  # the last commit may have reached either alone
            nodes.freeze(first, last)
            first, last = sorted(nodes.workers, key=lambda name: -commit_seen(nodes, name))
            nodes.signal(signal.SIGCONT, first)
        if one_worker != "is up":
            nodes.kill(last)
        if has_seen_more:
            nodes.start(first)
        if one_worker == "lost its disk":
            shutil.rmtree(nodes.data(last))
            nodes.start(last)
        nodes.start(lone)
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        if "calls a later leader" in one_worker:
            note = nodes.data(first) / "testimony.json"
            wait_until(lambda: '"era":1' in note.read_text().replace(" ", ""))
            nodes.kill(lone)
            nodes.start(lone, last)
        if has_seen_more:
            wait_until(lambda: f"older than those seen by {last}" in str(nodes.answers()))
            cluster.command("cluster", "accept-loss", "--delete-saves")
        wait_until(lambda: not cluster.nodes(role="worker", state="down"))
        assert not holds_for(3, lambda: cluster.status(job)["snapshots"])
        cluster.command("export", job, "--out", tmp_path / "after", timeout=15)
        assert (tmp_path / "after" / "final.h5").exists()
        assert "workers have deleted its snapshot" in cluster.command("logs", job).stdout


def test_one_order_covers_a_worker_that_calls_a_moment_later(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    with Nodes(cluster) as nodes:
        (lone,), (first, last) = nodes.coordinators, nodes.workers
        nodes.kill(lone)
        shutil.copytree(nodes.data(lone), tmp_path / "backup")
        nodes.start(lone)
        cluster.watch(cluster.submit(case()))
        commit_without(nodes, first, last)
        nodes.kill(lone)
        nodes.freeze(last)
        nodes.put_back(lone, tmp_path / "backup")
        nodes.start(lone, first)
        nodes.wait_for_refusal("older than those seen")
        api = Api(cluster, lone)
        order = api.send("POST", "/v1/accept-loss", {"delete_saves": True})
        nodes.signal(signal.SIGCONT, last)
        assert api.receive(order) == (200, {"accepted": True})
        wait_until(lambda: not cluster.nodes(role="worker", state="down") and '"era":1' in (
            nodes.data(last) / "testimony.json").read_text())


def test_a_worker_with_an_empty_disk_is_no_witness_for_two_coordinators(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *pair, late = nodes.coordinators
        (worker,) = nodes.workers
        cluster.watch(cluster.submit(case()))
        wait_until(lambda: all(age(nodes, name) > 1 for name in nodes.coordinators))
        nodes.kill(*nodes.coordinators, worker)
        shutil.rmtree(nodes.data(worker))
        nodes.start(*pair, worker)

        def both_wait():
            return ["start the workers" in body["error"] for _, body in nodes.answers()] == [1, 1]

        wait_until(both_wait)
        assert holds_for(13, both_wait)  # after 10 s, any one witness is enough
        nodes.start(late)
        nodes.wait_for_all()


def restore_beside_a_worker_that_was_off(start_cluster, case, tmp_path, keeps_inodes, off=1,
                                         is_declared=False):
    cluster = start_cluster(workers=1 + off)
    job = cluster.submit(case(**ENDLESS), "--workers", 1)
    (busy,) = cluster.wait_for(job, lambda status: status["saved_step"] > 0)["nodes"]
    with Nodes(cluster) as nodes:
        (lone,), idle = nodes.coordinators, set(nodes.workers) - {busy}
        nodes.kill(lone, *idle)
        shutil.copytree(nodes.data(lone), tmp_path / "backup")
        nodes.start(lone)
        step = cluster.status(job)["step"]
        cluster.wait_for(job, lambda status: status["saved_step"] > step + 400)
        nodes.kill(lone, busy)
        if keeps_inodes:  # as a snapshot of the whole volume does
            for name in "etcd", "files", "spare-files":
                shutil.rmtree(nodes.data(lone) / name)
            for name in "etcd", "files", "spare-files", "spare-log":
                (tmp_path / "backup" / name).rename(nodes.data(lone) / name)
        else:
            nodes.put_back(lone, tmp_path / "backup")
        if is_declared:
            nodes.declare(lone, lone)
        nodes.start(lone, *idle)
        nodes.wait_for_refusal(f"waits to hear from {busy}.")
        nodes.start(busy)
        nodes.wait_for_refusal("older than those seen")


def test_a_backup_is_not_shown_on_the_word_of_a_worker_that_was_off_since(
    start_cluster, case, tmp_path
):
    restore_beside_a_worker_that_was_off(start_cluster, case, tmp_path, keeps_inodes=False)


def test_a_snapshot_is_not_shown_on_the_word_of_a_worker_that_was_off_since(
    start_cluster, case, tmp_path
):
    restore_beside_a_worker_that_was_off(start_cluster, case, tmp_path, keeps_inodes=True)


UNDECLARED = pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="it cannot be told from a power cut that most workers did not survive")


@pytest.mark.parametrize("is_declared", [True, pytest.param(False, marks=UNDECLARED)])
def test_a_snapshot_is_not_shown_though_most_workers_were_off_since(
    start_cluster, case, tmp_path, is_declared
):
    restore_beside_a_worker_that_was_off(start_cluster, case, tmp_path, True, 2, is_declared)


def stamp(nodes, name):
    return json.loads((nodes.data(name) / "disk.json").read_text())["stamp"]


def stop_once_stamped(nodes, case, worker):
    nodes.cluster.watch(nodes.cluster.submit(case()))
    wait_until(lambda: all(age(nodes, name) > 1 and stamp(nodes, name)
                           for name in nodes.coordinators))
    nodes.kill(*nodes.coordinators, worker)


def test_folders_that_are_restored_in_place_are_known_for_copies(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2, coordinators=3)
    with Nodes(cluster) as nodes:
        names, (off, busy) = nodes.coordinators, nodes.workers
        stop_once_stamped(nodes, case, off)
        for name in names:
            shutil.copytree(nodes.data(name), tmp_path / name)
        before = {stamp(nodes, name) for name in names}
        nodes.start(*names)
        cluster.watch(cluster.submit(case(), "--workers", 1))
        wait_until(lambda: all(stamp(nodes, name) not in before
                               and len(list(nodes.data(name).glob("stamp*"))) == 1
                               for name in names), timeout=30)
        nodes.kill(*names, busy)
        for name in names:  # as by `rsync -a`, which leaves alone what looks the same
            for part in "etcd", "files":
                shutil.rmtree(nodes.data(name) / part)
            for part in (tmp_path / name).iterdir():
                there = nodes.data(name) / part.name
                if not there.exists() or there.stat().st_mtime_ns != part.stat().st_mtime_ns:
                    if there.is_dir():
                        shutil.rmtree(there)
                    part.rename(there)
        nodes.start(*names, off)
        nodes.wait_for_refusal("has a copy of a data folder")
        nodes.restore()
        nodes.wait_for_refusal("from a copy of their data")
        nodes.start(busy)
        nodes.wait_for_refusal("older than those seen")


@pytest.mark.parametrize("is_declared", [True, pytest.param(False, marks=UNDECLARED)])
def test_three_snapshots_are_not_shown_to_a_worker_that_was_off(
    start_cluster, case, tmp_path, is_declared
):
    cluster = start_cluster(workers=2, coordinators=3)
    with Nodes(cluster) as nodes:
        names, (off, busy) = nodes.coordinators, nodes.workers
        stop_once_stamped(nodes, case, off)
        for name in names:  # the folder itself is the snapshot, and the cluster goes on in a copy
            nodes.data(name).rename(tmp_path / name)
            nodes.put_back(name, tmp_path / name)
        nodes.start(*names)
        cluster.command("cluster", "accept-loss")
        cluster.watch(cluster.submit(case(), "--workers", 1))
        nodes.kill(*names, busy)
        for name in names:
            shutil.rmtree(nodes.data(name))
            (tmp_path / name).rename(nodes.data(name))
            if is_declared:
                nodes.declare(name, names[0])
        nodes.start(*names, off)
        if is_declared:
            nodes.wait_for_refusal(f"waits to hear from {busy}.")
        assert holds_for(30, lambda: all(status == 503 for status, _ in nodes.answers()))


def test_records_that_lack_only_changes_of_users_are_known_to_be_old(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        (lone,), (worker,) = nodes.coordinators, nodes.workers
        cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
        testimony = nodes.data(worker) / "testimony.json"
        wait_until(testimony.exists)
        nodes.freeze(lone)
        shutil.copytree(nodes.data(lone), tmp_path / "snapshot")
        nodes.signal(signal.SIGCONT, lone)
        # The first change of the worker's note may be of a mark from before the snapshot.
        for change in ["add", "bo", "--out", tmp_path / "bo"], ["remove", "ada"]:
            before = testimony.read_text()
            cluster.command("user", *change)
            wait_until(lambda: testimony.read_text() != before, timeout=30)
        nodes.kill(lone)
        nodes.put_back(lone, tmp_path / "snapshot")
        nodes.start(lone)
        nodes.wait_for_refusal("older than those seen")


def test_a_local_cluster_that_is_put_back_whole_needs_no_command(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    cluster.down()
    shutil.copytree(cluster.folder.rename(tmp_path / "backup"), cluster.folder)
    assert "The cluster is up" in millrace("cluster", "up", "--dir", cluster.folder).stdout
    assert cluster.watch(job) == rows
