"""Restores and losses after which the coordinators must find a quorum, at any pace of starting."""

import contextlib
import json
import os
import random
import shutil
import signal
from pathlib import Path

import pytest

from api import Api
from archives import change_disk_record
from cluster import children_of, holds_for, wait_until
from nodes import Nodes
from test_moved_coordinators import move, settings_of
from test_restores import wait_until_ready


def record(nodes, name):
    return json.loads((nodes.data(name) / "disk.json").read_text())


def wait_until_all_pass(nodes, key, margin, without=()):
    names = [name for name in nodes.coordinators if name not in without]
    before = {name: max(record(nodes, name)[key], 1) for name in names}
    wait_until(lambda: all(record(nodes, name)[key] > before[name] + margin for name in names))


def back_up(nodes, names, folder):
    wait_until_all_pass(nodes, "age", 0)
    stopped = dict.fromkeys([*names, *nodes.coordinators])
    nodes.kill(*stopped)
    for name in names:
        shutil.copytree(nodes.data(name), folder / name)
    nodes.start(*stopped)


def etcds_of(nodes):
    found = set()
    for group in nodes.groups(*nodes.coordinators):
        for pid in children_of(group):
            with contextlib.suppress(OSError):
                if "--data-dir" in Path(f"/proc/{pid}/cmdline").read_text():
                    found.add(pid)
    return found


@pytest.mark.parametrize("count, newer, backups_ran, seed", [
    (3, 1, False, 0), (3, 1, True, 1), (3, 2, True, 4), (5, 1, True, 3),
    (3, 1, "without waiting", 5)])
def test_newer_folders_are_named_beside_backups_that_no_worker_has_seen(
    start_cluster, case, tmp_path, count, newer, backups_ran, seed
):
    cluster = start_cluster(workers=1, coordinators=count)
    with Nodes(cluster) as nodes:
        names = nodes.coordinators
        back_up(nodes, names, tmp_path / "backup")
        job = cluster.submit(case())
        rows = cluster.watch(job)
        wait_until_all_pass(nodes, "age", 2)
        nodes.kill(*names, *nodes.workers)
        for name in names:
            nodes.data(name).rename(tmp_path / name)
            nodes.put_back(name, tmp_path / "backup" / name)
        for name in "backup", *names[newer:]:
            shutil.rmtree(tmp_path / name)
        if backups_ran:
            nodes.start(*names)
            nodes.restore()
            nodes.wait_for_refusal("--keep-saves")
            if backups_ran == "without waiting":
                cluster.command("cluster", "accept-loss", "--keep-saves")
            wait_until_ready(nodes, *names)
            nodes.kill(*names)
        for name in names[:newer]:
            nodes.put_back(name, tmp_path / name)
        for started, name in enumerate(random.Random(seed).sample(names, count), 1):
            nodes.start(name)
            wait_until(lambda: len(nodes.answers()) == started)
        nodes.start(*nodes.workers)
        if backups_ran == "without waiting":  # so each side has a change that the other lacks
            nodes.wait_for_refusal(f"--from {names[0]} --discard-newer")
            cluster.command("cluster", "restore", "--from", names[0], "--discard-newer")
        else:
            wait_until(lambda: nodes.advice() in names[:newer])
            if newer == 1 and backups_ran:
                nodes.wait_for_refusal(f"{names[0]} has newer records than the leader")
                cluster.command("cluster", "accept-loss", "--delete-saves", status=2)
            assert nodes.restore() in names[:newer]
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_two_old_disks_beside_one_that_runs_on_name_the_command_and_refuse_another(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        newer, restored, empty = nodes.coordinators
        back_up(nodes, [restored], tmp_path)
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.wait_for_all()
        assert "have a quorum" in cluster.command(
            "cluster", "restore", "--from", newer, status=2).stderr
        nodes.kill(restored, empty)
        nodes.put_back(restored, tmp_path / restored)
        shutil.rmtree(nodes.data(empty))
        nodes.start(restored, empty)
        assert f"restore --from {newer}`" in cluster.command("status", job, status=None).stderr
        for source, why in (restored, "has later changes"), (empty, "has no records"):
            assert why in cluster.command("cluster", "restore", "--from", source, status=2).stderr
        assert Api(cluster, newer, "another").post("/v1/restore", {"from": newer})[0] == 403
        assert nodes.restore() == newer
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_backup_that_has_run_gives_way_to_a_survivor_that_started_first(start_cluster, tmp_path):
    with Nodes(start_cluster(workers=1, coordinators=3)) as nodes:
        newer, empty, late = names = nodes.coordinators
        back_up(nodes, names, tmp_path)
        nodes.cluster.command("user", "add", "ada")
        wait_until_all_pass(nodes, "age", 1)
        nodes.kill(*names, *nodes.workers)
        nodes.data(newer).rename(tmp_path / "newer")
        for name in names:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*names)
        nodes.restore()
        wait_until_ready(nodes, *names)
        nodes.kill(*names)
        nodes.put_back(newer, tmp_path / "newer")
        (nodes.data(newer) / "sole-survivor").touch()
        nodes.start(newer, late)
        wait_until_ready(nodes, newer, late)
        shutil.rmtree(nodes.data(empty))
        nodes.start(empty, *nodes.workers)
        nodes.wait_for_all()
        assert Api.leader(nodes.cluster).get("/v1/users") == (200, ["ada"])


def test_a_backup_that_was_off_as_the_loss_was_accepted_makes_a_quorum(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, second, absent = names = nodes.coordinators
        back_up(nodes, names, tmp_path)
        wait_until_all_pass(nodes, "age", 1)
        cluster.command("user", "add", "ada")
        cluster.command("user", "remove", "ada")  # which waits for the worker to hear of it
        nodes.kill(*names)
        for name in names:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*names)
        nodes.restore()
        wait_until_ready(nodes, *names)
        nodes.kill(absent)
        refusal = cluster.command("cluster", "accept-loss", "--keep-saves", status=2).stderr
        assert "nothing was done" in refusal
        cluster.command("cluster", "accept-loss", "--delete-saves")
        nodes.kill(first)
        wait_until(lambda: "no quorum" in str(nodes.answers()))
        nodes.start(absent)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        wait_until(lambda: Api.leader(cluster).post("/v1/accept-loss/keep-saves", {})[0] == 200)


def test_a_refuted_disk_does_not_overwrite_backups_of_its_quorum_that_have_gone_on(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *pair, third = names = nodes.coordinators

        def wait_for_the_doubt():
            nodes.wait_for_refusal("older than those seen")
            wait_until(lambda: sum(body["ready"] for _, body in nodes.answers("/v1/health")) == 3)

        wait_until_all_pass(nodes, "age", 0)
        nodes.kill(third)
        cluster.watch(cluster.submit(case()))
        nodes.kill(*pair)
        for name in pair:
            shutil.rmtree(nodes.data(name))
        nodes.start_from_sole_survivor(third)
        wait_for_the_doubt()
        nodes.freeze(*names)
        for name in pair:
            shutil.copytree(nodes.data(name), tmp_path / name)
        nodes.signal(signal.SIGCONT, *names)
        for _ in range(3):  # so that the third's log has had more elections than the backups' will
            before = etcds_of(nodes)
            for pid in before:
                os.kill(pid, signal.SIGKILL)
            wait_until(lambda: len(etcds_of(nodes) - before) == 3)
            wait_for_the_doubt()
        nodes.kill(*names)

        for name in pair:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*pair)
        nodes.restore()
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.kill(pair[0])
        wait_until(lambda: "no quorum" in str(nodes.answers()))
        nodes.start(third)
        assert cluster.watch(job) == rows
        nodes.start(pair[0])
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def put_back_as_a_snapshot(nodes, name, copy):
    """Its record then fits the times of its files, as it would on a snapshot of the volume."""
    nodes.put_back(name, copy)
    if name in nodes.coordinators:
        path = nodes.data(name) / "disk.json"
        change_disk_record(path, without=["born"],
                           stamp=next(nodes.data(name).glob("stamp*")).stat().st_ctime_ns)


def put_back_as_a_declared_snapshot(nodes, name, copy):
    put_back_as_a_snapshot(nodes, name, copy)
    if name in nodes.coordinators:
        nodes.declare(name, nodes.coordinators[0])


def restore_all_but_the_third(nodes, case, tmp_path, stop=Nodes.kill, put_back=Nodes.put_back):
    """Gives a job that has run since, and its rows."""
    *pair, third = nodes.coordinators
    restored = [*pair, *nodes.workers]
    back_up(nodes, restored, tmp_path)
    wait_until_all_pass(nodes, "age", 2)
    nodes.freeze(*restored, third)
    stop(nodes, third)
    nodes.kill(*restored)
    for name in restored:
        put_back(nodes, name, tmp_path / name)
    nodes.start(*restored)
    if put_back is Nodes.put_back:
        nodes.restore(pair)
    job = nodes.cluster.submit(case())
    rows = nodes.cluster.watch(job)
    return job, rows


@pytest.mark.parametrize("are_moved", [False, True])
def test_one_that_was_off_as_the_whole_cluster_was_restored_joins_afresh(
    start_cluster, case, tmp_path, are_moved
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *pair, third = nodes.coordinators
        job, rows = restore_all_but_the_third(nodes, case, tmp_path)
        if are_moved:
            nodes.kill(*pair)
            for name in pair:
                nodes.put_back(name, nodes.data(name).rename(tmp_path / f"moved-{name}"))
        nodes.start(third, *pair * are_moved)
        if are_moved:
            assert nodes.restore() in pair
        nodes.wait_for_all()
        assert cluster.watch(job) == rows
        assert (nodes.data(third) / "set-aside").exists()


def test_a_sole_survivor_beside_a_working_quorum_joins_it(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        third = nodes.coordinators[-1]
        job, rows = restore_all_but_the_third(nodes, case, tmp_path)
        (nodes.data(third) / "sole-survivor").touch()
        nodes.start(third)
        wait_until((nodes.data(third) / "set-aside").exists, timeout=30)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_does_not_give_way_to_one_that_missed_the_restore(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        survivor, emptied, third = nodes.coordinators
        job, rows = restore_all_but_the_third(nodes, case, tmp_path)
        nodes.kill(survivor, emptied)
        shutil.rmtree(nodes.data(emptied))
        nodes.start_from_sole_survivor(survivor)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


class LogsMet(Exception):
    pass


@pytest.mark.parametrize("put_back", [
    Nodes.put_back, put_back_as_a_declared_snapshot,
    pytest.param(put_back_as_a_snapshot, marks=pytest.mark.xfail(
        strict=True, raises=LogsMet, reason="a snapshot looks like an ordinary start"))])
def test_an_etcd_that_was_frozen_during_a_restore_is_kept_out(
    start_cluster, case, tmp_path, put_back
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, second, third = nodes.coordinators
        try:
            restore_all_but_the_third(nodes, case, tmp_path, Nodes.freeze, put_back)
            nodes.kill(first)

            def has_quorum():
                return Api(cluster, second).get("/v1/health")[1]["ready"]

            wait_until(lambda: not has_quorum())
            etcds = etcds_of(nodes)
            for pid in etcds:  # ahead of its coordinator
                os.kill(pid, signal.SIGCONT)
            # If the two logs meet, they make a quorum, or one of the etcds panics.
            if not holds_for(40, lambda: not has_quorum() and etcds_of(nodes) == etcds):
                raise LogsMet
        finally:
            nodes.kill(third)


def test_one_that_was_frozen_during_a_restore_is_not_up_until_it_has_joined(
    start_cluster, case, tmp_path
):
    """Or a backup that is made once all are up would hold its abandoned records."""
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        third = nodes.coordinators[-1]
        try:
            restore_all_but_the_third(nodes, case, tmp_path, Nodes.freeze)
        finally:
            nodes.signal(signal.SIGCONT, third)
        nodes.wait_for_all()
        assert (nodes.data(third) / "set-aside").exists()


def test_one_that_is_only_a_moment_ahead_of_a_backup_joins_afresh(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        ahead, second, third = names = nodes.coordinators
        restored = [second, third, *nodes.workers]

        def count_terms():
            return sum(log.read_text().count("leading in term")
                       for log in cluster.folder.glob("logs/coordinator-*.log"))

        terms = count_terms()
        back_up(nodes, restored, tmp_path)
        wait_until(lambda: count_terms() > terms)
        nodes.kill(*names, *nodes.workers)
        for name in restored:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*restored)
        nodes.restore()
        cluster.command("user", "add", "ada")
        nodes.start(ahead)
        nodes.wait_for_all()
        assert (nodes.data(ahead) / "set-aside").exists()
        nodes.kill(third)
        shutil.rmtree(nodes.data(third))
        nodes.start(third)
        nodes.wait_for_all()
        cluster.command("user", "add", "bo")
        nodes.kill(second)
        wait_until(lambda: (200, ["ada", "bo"]) in nodes.answers("/v1/users"))


@pytest.mark.parametrize("leader_returns", [True, False])
def test_a_change_that_a_restored_follower_has_only_in_etcd_is_kept(
    start_cluster, tmp_path, leader_returns
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        third, *pair = nodes.coordinators
        back_up(nodes, pair + nodes.workers, tmp_path)
        cluster.command("user", "add", "abandoned")
        nodes.kill(*nodes.coordinators, *nodes.workers)
        for name in pair + nodes.workers:
            nodes.put_back(name, tmp_path / name)
        nodes.start(*pair)
        nodes.restore()
        wait_until_ready(nodes, *pair)
        leader, follower = sorted(
            pair, key=lambda name: not Api(cluster, name).get("/v1/health")[1]["leader"])
        (process,) = nodes.groups(follower)
        os.kill(process, signal.SIGSTOP)  # its etcd runs on
        nodes.start(*nodes.workers)
        wait_until(lambda: Api(cluster, leader).post("/v1/users", {"name": "ada"})[0] == 200)
        nodes.kill(*pair)
        nodes.start(third, follower, *[leader] * leader_returns)
        wait_until(lambda: (200, ["ada"]) in nodes.answers("/v1/users"))


def test_a_restore_at_new_addresses_keeps_its_first_change(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        third, *pair = nodes.coordinators
        restored = [*pair, *nodes.workers]
        back_up(nodes, restored, tmp_path)
        cluster.command("user", "add", "abandoned")
        wait_until_all_pass(nodes, "age", 2)
        nodes.kill(*restored, third)
        for name in restored:
            nodes.put_back(name, tmp_path / name)
        for name in pair:
            move(cluster, name)
        nodes.start(*restored)
        nodes.restore()

        def is_confirmed_by(name):
            with contextlib.suppress(OSError):
                return Api(cluster, name).post("/v1/users", {"name": "ada"})[0] == 200

        wait_until(lambda: any(map(is_confirmed_by, pair)))
        nodes.kill(*pair)
        nodes.start(*nodes.coordinators)
        nodes.wait_for_all()
        assert Api.leader(cluster).get("/v1/users") == (200, ["ada"])


def test_a_worker_that_restarts_counts_once_among_those_that_a_backup_awaits(start_cluster):
    with Nodes(start_cluster(workers=1, coordinators=3)) as nodes:
        def restart_and_count():
            nodes.kill(*nodes.workers)
            nodes.start(*nodes.workers)
            wait_until(lambda: nodes.cluster.nodes(role="worker")[0]["state"] != "down")
            return max(record(nodes, name)["workers"] for name in nodes.coordinators)

        wait_until(lambda: all(record(nodes, name)["workers"] for name in nodes.coordinators))
        assert holds_for(4, lambda: restart_and_count() == 1)


def test_a_leader_that_was_frozen_during_a_restore_gives_no_orders_and_joins_afresh(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        back_up(nodes, nodes.coordinators + nodes.workers, tmp_path)
        nodes.wait_for_all()
        nodes.kill(*nodes.coordinators)  # so that its term is later than the backups' next
        nodes.start(*nodes.coordinators)
        wait_until_all_pass(nodes, "age", 1)
        frozen = cluster.nodes(leader=True)[0]["name"]
        restored = [name for name in nodes.coordinators + nodes.workers if name != frozen]
        nodes.freeze(frozen)
        try:
            nodes.kill(*restored)
            (log := cluster.folder / "logs" / "worker-1.log").unlink()
            for name in restored:
                nodes.put_back(name, tmp_path / name)
            nodes.start(*restored)
            nodes.restore(set(nodes.coordinators) - {frozen})
            job = cluster.submit(case())
            rows = cluster.watch(job)
        finally:
            nodes.signal(signal.SIGCONT, frozen)
        wait_until((nodes.data(frozen) / "set-aside").exists, timeout=60)
        nodes.wait_for_all()
        assert f"following {settings_of(cluster, frozen)['nodes']}" not in log.read_text()
        nodes.kill(restored[0])
        assert cluster.watch(job) == rows


def test_a_crash_just_as_one_that_missed_the_restore_joins_leaves_a_quorum(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *pair, third = nodes.coordinators
        job, rows = restore_all_but_the_third(nodes, case, tmp_path)
        # As if the backups were a day old.
        change_disk_record(nodes.data(third) / "disk.json", witnessed=dict.fromkeys(pair, 86400))
        (nodes.data(third) / "etcd.log").unlink()
        (nodes.data(third) / "etcd.log").mkdir()  # so that it gets no further than to begin
        nodes.start(third)
        wait_until(lambda: record(nodes, third)["joining"])
        nodes.kill(*nodes.coordinators)
        (nodes.data(third) / "etcd.log").rmdir()
        nodes.start(third)
        wait_until(nodes.answers)
        nodes.start(*pair)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_one_that_missed_a_restore_does_not_prevail_after_the_next(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        *pair, third = nodes.coordinators
        job, rows = restore_all_but_the_third(nodes, case, tmp_path)
        nodes.kill(*pair)
        for name in pair:
            shutil.copytree(nodes.data(name), tmp_path / "second" / name)
        nodes.start(*pair)
        cluster.command("user", "add", "ada")
        cluster.command("user", "remove", "ada")  # which waits for the worker to hear of it
        nodes.kill(*pair)
        for name in pair:
            nodes.put_back(name, tmp_path / "second" / name)
        nodes.start(*nodes.coordinators)
        assert nodes.restore() in pair
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_may_be_named_just_as_the_others_fall_silent(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        *lost, survivor = nodes.coordinators
        wait_until_all_pass(nodes, "age", 0)
        nodes.freeze(*lost)
        file = nodes.data(survivor) / "sole-survivor"
        file.touch()
        wait_until(lambda: "no quorum" in str(Api(cluster, survivor).get("/v1/jobs")))
        assert file.exists()
        nodes.kill(*lost)
        for name in lost:
            shutil.rmtree(nodes.data(name))
        nodes.start(*lost)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_of_five_needs_any_two_others(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=5)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        first, second, *rest, survivor = nodes.coordinators
        wait_until_all_pass(nodes, "age", 0)
        nodes.kill(*nodes.coordinators)
        for name in first, second, *rest:
            shutil.rmtree(nodes.data(name))
        (nodes.data(survivor) / "sole-survivor").touch()
        nodes.start(*rest, survivor)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        nodes.start(first, second)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows
