"""Coordinators on machines that are up, but whose disks, names or launchers are amiss."""

import contextlib
import json
import os
import resource
import select
import shutil
import signal
import socket
import stat

import pytest

from api import Api
from cluster import Cluster, background, children_of, holds_for, millrace, wait_until
from nodes import Nodes


@pytest.fixture
def sicken(library, tmp_path):
    """sicken(nodes, name) starts it again on a sick_machine.c, and gives its folder of troubles.

    While that has a file `no-etcd`, its etcd ends at once, and adds a line to the file.
    """
    preloaded = library("sick_machine")

    def restart(nodes, name, *troubles):
        folder = tmp_path / f"troubles-of-{name}"
        folder.mkdir()
        for trouble in troubles:
            (folder / trouble).touch()
        (folder / "etcd").write_text(f"""#!/bin/sh
[ $1 != --version -a -e {folder}/no-etcd ] && echo >> {folder}/no-etcd && exit 1
exec {shutil.which("etcd")} "$@"
""")
        (folder / "etcd").chmod(0o755)
        nodes.kill(name)
        nodes.start(name, env={**os.environ, "LD_PRELOAD": preloaded, "TROUBLES": str(folder),
                               "PATH": f"{folder}:{os.environ['PATH']}"})
        return folder

    return restart


def signal_etcd(nodes, number, *names):
    for group in nodes.groups(*names):
        for child in children_of(group):
            os.kill(child, number)


def logs_of(cluster):
    return "".join(path.read_text() for path in cluster.folder.glob("logs/coordinator-*.log"))


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_full_disk_is_named_and_costs_a_coordinator_nothing(start_cluster, sicken, coordinators):
    cluster = start_cluster(workers=1, coordinators=coordinators)
    with Nodes(cluster) as nodes:
        name = nodes.coordinators[0]
        mark = nodes.data(name) / "etcd" / "untouched"
        mark.touch()
        troubles = sicken(nodes, name, "full", "no-etcd")
        starts = 11 if coordinators == 1 else 4  # more than would count as damage
        wait_until(lambda: len((troubles / "no-etcd").read_text()) >= starts)
        assert "its disk is full" in str(nodes.answers("/v1/nodes"))
        for trouble in "no-etcd", "full":
            (troubles / trouble).unlink()
        nodes.wait_for_all()
        assert mark.exists()


def test_records_that_were_set_aside_make_room_once_others_are_vouched_for(start_cluster, sicken):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        name = nodes.coordinators[0]
        nodes.kill(name)
        aside = nodes.data(name) / "set-aside"
        for number in "000001", "000002":
            (aside / number / "etcd").mkdir(parents=True)
        troubles = sicken(nodes, name)
        wait_until(lambda: os.listdir(aside) == ["000002"], timeout=60)
        (troubles / "full").touch()
        wait_until(lambda: not os.listdir(aside), timeout=60)


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_disk_that_hangs_is_named(start_cluster, sicken, case, coordinators):
    cluster = start_cluster(workers=1, coordinators=coordinators)
    with Nodes(cluster) as nodes:
        name = nodes.coordinators[0]
        troubles = sicken(nodes, name)
        nodes.wait_for_all()
        (troubles / "hangs").touch()
        if coordinators == 1:  # etcd makes its own system calls, so it is frozen instead
            wait_until(lambda: "its disk hangs" in str(nodes.answers("/v1/nodes")))
            signal_etcd(nodes, signal.SIGSTOP, name)
            wait_until(lambda: "answer yet; its disk hangs" in str(nodes.answers()))
            signal_etcd(nodes, signal.SIGCONT, name)
        wait_until(lambda: "its disk hangs" in str(nodes.answers("/v1/nodes")))
        (troubles / "hangs").unlink()
        assert len(cluster.watch(cluster.submit(case()))) == 40


def test_a_restore_does_not_wait_for_one_whose_etcd_keeps_stopping(start_cluster, sicken):
    cluster = start_cluster(workers=1, coordinators=3)
    cluster.command("user", "add", "ada")
    with Nodes(cluster) as nodes:
        survivor = cluster.nodes(leader=True)[0]["name"]
        broken, emptied = set(nodes.coordinators) - {survivor}
        sicken(nodes, broken, "no-etcd")
        nodes.kill(emptied)
        shutil.rmtree(nodes.data(emptied))
        nodes.start(emptied)
        wait_until(lambda: not Api(cluster, survivor).get("/v1/health")[1]["ready"])
        cluster.command("cluster", "restore", "--from", survivor)
        wait_until(lambda: (200, ["ada"]) in nodes.answers("/v1/users"))


@pytest.mark.parametrize("part, are_copies", [
    ("wal/*.wal", False), ("wal/*.wal", True), ("snap/db", True)])
def test_a_restore_is_advised_from_records_that_can_be_opened(
    start_cluster, tmp_path, part, are_copies
):
    cluster = start_cluster(workers=1, coordinators=3)
    cluster.command("user", "add", "ada")
    with Nodes(cluster) as nodes:
        damaged, sound, emptied = nodes.coordinators
        nodes.kill(emptied)
        shutil.rmtree(nodes.data(emptied))
        cluster.command("user", "add", "bo")  # so both of the others have the last change
        nodes.kill(damaged, sound, *nodes.workers)
        with next(nodes.data(damaged).glob("etcd/member/" + part)).open("r+b") as file:
            file.write(b"\xff" * 20000)
        for name in [damaged, sound] * are_copies:
            nodes.put_back(name, nodes.data(name).rename(tmp_path / name))
        nodes.start(*nodes.coordinators, *nodes.workers)
        if part == "snap/db":  # which only its etcd can find out
            assert wait_until(nodes.advice) == damaged
            (nodes.data(damaged) / "sole-survivor").touch()
            wait_until(lambda: nodes.advice() == sound)
        assert nodes.restore() == sound
        wait_until(lambda: (200, ["ada", "bo"]) in nodes.answers("/v1/users"))
        nodes.wait_for_all()


def test_slow_disks_lead_if_the_fast_one_cannot_and_otherwise_it_does(start_cluster, sicken):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        fast, *slow = nodes.coordinators
        troubles = sicken(nodes, fast)
        nodes.wait_for_all()
        wait_until(lambda: json.loads((nodes.data(fast) / "disk.json").read_text())["age"] > 5)
        (troubles / "no-etcd").touch()
        (troubles / "full").touch()
        signal_etcd(nodes, signal.SIGKILL, fast)
        for name in slow:
            (sicken(nodes, name) / "slow").write_text("500000")
        wait_until(lambda: any(status == 200 and sum(node["slow"] == "disk" for node in body) == 2
                               for status, body in nodes.answers("/v1/nodes")), timeout=60)
        assert cluster.nodes(leader=True)[0]["name"] in slow
        for trouble in "no-etcd", "full":
            (troubles / trouble).unlink()
        wait_until(lambda: Api(cluster, fast).get("/v1/health")[1]["leader"])


def test_a_disk_that_hangs_as_its_folder_is_stamped_is_named(start_cluster, sicken):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        nodes.kill(lone)
        stamp = nodes.data(lone) / "stamp"
        stamp.unlink(missing_ok=True)
        nodes.signal(signal.SIGSTOP, *nodes.workers)
        troubles = sicken(nodes, lone)
        nodes.wait_for_refusal("waits to hear from")
        record = nodes.data(lone) / "disk.json"
        written = record.stat().st_mtime_ns
        wait_until(lambda: record.stat().st_mtime_ns != written)  # the next is due in 2 s
        (troubles / "hangs").touch()
        nodes.signal(signal.SIGCONT, *nodes.workers)
        wait_until(lambda: "its disk hangs" in str(nodes.answers("/v1/nodes")), timeout=30)
        (troubles / "hangs").unlink()


def test_a_leader_waits_longer_for_a_quorum_whose_disks_are_slow(start_cluster, sicken):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        for name in nodes.coordinators:
            troubles = sicken(nodes, name)
            nodes.wait_for_all()
        for troubles in troubles.parent.glob("troubles-of-*"):
            (troubles / "slow").write_text("999999")
        wait_until(lambda: len(cluster.nodes(role="coordinator", slow="disk")) == 3)
        nodes.wait_for_all()
        before = logs_of(cluster).count(" ends: ")
        signal_etcd(nodes, signal.SIGSTOP, *nodes.coordinators)
        assert holds_for(12, lambda: logs_of(cluster).count(" ends: ") == before)
        signal_etcd(nodes, signal.SIGCONT, *nodes.coordinators)
        nodes.wait_for_all()


def test_a_leader_that_is_still_reading_the_records_is_not_deposed(start_cluster, sicken, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        troubles = []
        for name in nodes.coordinators:
            troubles.append(sicken(nodes, name))
            nodes.wait_for_all()
        job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_seconds": 3600}))
        # Its unsaved rows are in a file, which a new leader reads.
        cluster.wait_for(job, lambda status: status["step"] > 9000)
        (leader,) = cluster.nodes(leader=True)
        for folder in troubles:
            (folder / "slow-files").touch()
        nodes.kill(leader["name"])
        before = logs_of(cluster).count("cannot hear the leader")
        assert holds_for(12, lambda: logs_of(cluster).count("cannot hear the leader") == before)
        for folder in troubles:
            (folder / "slow-files").unlink()
        assert cluster.status(job)["attempt"] == 1


def test_a_name_that_never_resolves_hides_no_other_coordinator(start_cluster, library, tmp_path):
    cluster = start_cluster(workers=1)
    settings = json.loads((cluster.folder / "cluster.json").read_text())
    (live,) = settings["coordinators"]
    settings["coordinators"] = [{**live, "nodes": live["nodes"].replace("127.0.0.1", host)}
                                for host in ("dead.test", "live.test")]
    folder = tmp_path / "named"
    folder.mkdir()
    (folder / "cluster.json").write_text(json.dumps(settings))
    shutil.copy(cluster.folder / "node.key", folder)
    (folder / "no-answer").touch()
    env = {**os.environ, "LD_PRELOAD": library("sick_machine"), "TROUBLES": str(folder)}
    with background("worker", "--cluster", folder, "--data", folder / "data", "--name", "late",
                    "--host", "127.0.0.1", env=env):
        wait_until(lambda: cluster.nodes(name="late", state="idle"), timeout=30)


def test_etcd_is_started_again_though_the_launcher_ignored_sigchld(start_cluster):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        nodes.kill(*nodes.coordinators)
        before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        nodes.start(*nodes.coordinators)
        signal.signal(signal.SIGCHLD, before)
        nodes.wait_for_all()
        signal_etcd(nodes, signal.SIGKILL, *nodes.coordinators)
        wait_until(lambda: "etcd stopped with status 137" in logs_of(cluster), timeout=30)
        nodes.wait_for_all()


def test_a_host_name_with_a_final_dot_is_refused(tmp_path):
    done = millrace("cluster", "init", "--dir", tmp_path / "cluster", "--coordinators",
                    "head1.example.test.", status=2)
    assert "final dot" in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write for another user")
def test_certificates_that_root_renews_stay_the_services(tmp_path):
    millrace("cluster", "init", "--dir", tmp_path, "--coordinators", "127.0.0.1")
    for path in tmp_path.iterdir():
        os.chown(path, 1234, 5678)
    millrace("cluster", "renew", "--dir", tmp_path)
    assert {(path.stat().st_uid, path.stat().st_gid)
            for path in tmp_path.iterdir()} == {(1234, 5678)}


@pytest.mark.parametrize("has_worker", [True, False])
def test_one_of_two_starts_its_etcd_again_without_a_witness(start_cluster, has_worker):
    cluster = start_cluster(workers=1, coordinators=3)
    down, follower = (node["name"] for node in cluster.nodes(role="coordinator", leader=False))
    with Nodes(cluster) as nodes:
        nodes.kill(down, *([] if has_worker else nodes.workers))
        signal_etcd(nodes, signal.SIGSTOP, follower)
        wait_until(lambda: all(status != 200 for status, _ in nodes.answers()))
        wait_until(lambda: not any(body["ready"] for _, body in nodes.answers("/v1/health")))
        signal_etcd(nodes, signal.SIGKILL, follower)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()), timeout=60)


def test_a_running_coordinator_takes_no_notice_of_a_renewal(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
    ada, nodes = Cluster(tmp_path / "ada"), Nodes(cluster)
    # A local cluster refuses a renewal while it runs, so the files are renewed beside it.
    renewed = tmp_path / "renewed"
    shutil.copytree(cluster.folder, renewed, ignore=shutil.ignore_patterns("nodes", "local.json"))
    millrace("cluster", "renew", "--dir", renewed)
    for name in "ca.pem", "coordinator.pem", "coordinator.key", "cluster.id":
        shutil.copy(renewed / name, cluster.folder)
    with nodes:
        signal_etcd(nodes, signal.SIGSTOP, *nodes.coordinators)
        wait_until(lambda: "no quorum" in logs_of(cluster))  # and its connections are dropped
        signal_etcd(nodes, signal.SIGCONT, *nodes.coordinators)
    assert len(ada.watch(ada.submit(case()))) == 40
    for name in "coordinator.pem", "coordinator.key", "cluster.id":
        assert stat.S_IMODE((renewed / name).stat().st_mode) == 0o600


def test_a_job_is_not_started_while_the_coordinator_has_no_room_for_its_rows(
    start_cluster, sicken, case
):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        sicken(nodes, *nodes.coordinators, "full")
        wait_until(lambda: "disk is full" in cluster.command("nodes").stdout)
        job = cluster.command("submit", case(time={"steps": 10**8}), status=None).stdout.strip()
        assert not job or holds_for(5, lambda: cluster.status(job)["state"] != "running")


def test_jobs_save_and_wait_while_most_coordinators_lack_room(start_cluster, sicken, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, second = (sicken(nodes, name) / "full" for name in nodes.coordinators[:2])
        nodes.wait_for_all()
        first.touch()
        wait_until(lambda: cluster.nodes(free_disk_bytes=0))
        submitted = cluster.command("submit", case(time={"steps": 10**12}))
        assert "its diagnostics will take" in submitted.stderr
        cluster.wait_for("1", lambda status: status["step"] > 0)
        second.touch()
        paused = cluster.wait_for("1", "paused")
        assert "is too full for more rows" in paused["reason"] and paused["waits"]
        assert paused["saved_step"] == paused["step"]
        first.unlink()
        cluster.wait_for("1", lambda status: status["step"] > paused["step"])


@pytest.mark.parametrize("ports", [(1, 0), (0, 1)], ids=["workers first", "clients first"])
def test_callers_cannot_take_the_descriptors_that_the_records_need(start_cluster, case, ports):
    cluster = start_cluster(workers=2)
    (lone,), api = cluster.nodes(role="coordinator"), Api.leader(cluster)
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 100}))
    cluster.wait_for(job, "running")
    resource.prlimit(lone["pid"], resource.RLIMIT_NOFILE, (256, 256))
    kept = api.connect()

    def saved_step():
        answer = api.send("GET", f"/v1/jobs/{job}", connection=kept).getresponse()
        return json.load(answer)["saved_step"]

    saved_step()
    host, port = lone["address"].split(":")
    with contextlib.ExitStack() as callers:
        for offset in ports:
            links = [callers.enter_context(socket.create_connection((host, int(port) + offset)))
                     for _ in range(300)]
            dropped = select.poll()
            for link in links:
                dropped.register(link, select.POLLRDHUP)
            assert dropped.poll(60_000)
        before = saved_step()
        wait_until(lambda: saved_step() > before + 500, 30)
    assert "Too many open files" not in logs_of(cluster)

    resource.prlimit(lone["pid"], resource.RLIMIT_NOFILE, (64, 256))
    wait_until(lambda: b"raise its limit" in api.send(
        "GET", "/v1/nodes", connection=kept).getresponse().read())


def test_a_moved_folder_beside_two_sick_disks_stops_no_request(start_cluster, sicken, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        moved, *others = nodes.coordinators
        troubles = [sicken(nodes, name) for name in others]
        nodes.wait_for_all()
        for folder in troubles:
            (folder / "hangs").touch()
        nodes.kill(moved)
        nodes.put_back(moved, nodes.data(moved).rename(tmp_path / "old"))
        nodes.start(moved)

        def answers():
            with contextlib.suppress(OSError):
                return Api(cluster, moved).get("/v1/jobs")[0] == 200

        wait_until(answers)
