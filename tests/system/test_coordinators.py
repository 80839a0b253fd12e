"""Three coordinators, while they crash, freeze and lose their disks."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from api import Api
from cluster import background, children_of, living_processes, wait_until

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 200}}


@pytest.fixture
def running(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    return cluster, job


def wait_for_a_new_save(cluster, job):
    step = cluster.status(job)["step"]
    return cluster.wait_for(job, lambda status: status["saved_step"] > step)


def all_steps(cluster, job):
    cluster.command("cancel", job)
    lines = cluster.command("watch", job, "--json", status=None).stdout.splitlines()
    assert lines
    return [int(line.split('"step":')[1].split(",")[0]) for line in lines]


def test_losing_each_leader_in_turn_with_its_disk_interrupts_no_stepping(running):
    cluster, job = running
    for _ in range(3):
        (leader,) = cluster.nodes(leader=True)
        shown = cluster.status(job)
        cluster.kill(leader)
        shutil.rmtree(leader["data_dir"])
        after = cluster.status(job)
        assert after["step"] >= shown["step"] and after["saved_step"] >= shown["saved_step"]
        assert wait_for_a_new_save(cluster, job)["attempt"] == 1
        cluster.up()
    steps = all_steps(cluster, job)
    assert steps == list(range(1, len(steps) + 1))


def test_a_frozen_leader_that_wakes_answers_nothing_stale(running, case):
    cluster, job = running
    (leader,) = cluster.nodes(leader=True)
    old = Api(cluster, leader["name"])
    paths = [f"/v1/jobs/{job}", f"/v1/jobs/{job}/rows", "/v1/jobs/2", "/v1/jobs", "/v1/nodes"]
    connections = [old.connect() for _ in paths]
    for connection in connections:
        connection.connect()

    cluster.kill(leader, signal.SIGSTOP)
    try:
        assert cluster.submit(case("second.toml")) == "2"
        wait_for_a_new_save(cluster, job)
        for path, connection in zip(paths, connections):
            old.send("GET", path, connection=connection)
    finally:
        cluster.kill(leader, signal.SIGCONT)
    assert [old.receive(connection)[0] for connection in connections] == [503] * len(paths)
    assert wait_for_a_new_save(cluster, job)["attempt"] == 1


def test_without_a_quorum_nothing_is_shown_and_clients_are_told_so(running, case):
    cluster, job = running
    api = Api.leader(cluster)
    for follower in cluster.nodes(leader=False):
        cluster.kill(follower)
    submission = {"case": case("second.toml").read_text(), "request_id": "once"}

    def both_name_the_quorum():
        """A leader whose term ends first needs a greeting's time to learn why."""
        answers = api.get(f"/v1/jobs/{job}"), api.post("/v1/jobs", submission)
        for status, body in answers:
            assert status == 503 and any(text in body["error"] for text in ("quorum", "choosing"))
        return all("quorum" in body["error"] for _, body in answers)

    wait_until(both_name_the_quorum, 5)
    wait_until(lambda: not api.get("/v1/health")[1]["ready"])

    cluster.up()
    assert wait_for_a_new_save(cluster, job)["attempt"] == 1
    for _ in range(2):
        assert Api.leader(cluster).post("/v1/jobs", submission)[1]["job"] == "2"
    assert len(cluster.json("queue")) == 2


def test_a_coordinator_with_an_old_disk_catches_up_and_can_then_be_relied_on(running, tmp_path):
    cluster, job = running
    returning, other = cluster.nodes(leader=False)
    cluster.kill(returning)
    shutil.copytree(returning["data_dir"], tmp_path / "backup")
    cluster.up()
    shown = wait_for_a_new_save(cluster, job)
    cluster.kill(cluster.nodes(name=returning["name"])[0])
    shutil.rmtree(returning["data_dir"])
    shutil.copytree(tmp_path / "backup", returning["data_dir"])
    cluster.up()

    cluster.kill(other)
    assert cluster.status(job)["saved_step"] >= shown["saved_step"]
    wait_for_a_new_save(cluster, job)


def test_killing_everything_at_once_loses_nothing_that_was_shown(running):
    cluster, job = running
    nodes = cluster.nodes()
    shown = cluster.status(job)
    for number in signal.SIGSTOP, signal.SIGKILL:
        for node in nodes:
            cluster.kill(node, number)
    cluster.up()
    after = cluster.status(job)
    assert after["step"] >= shown["step"] and after["saved_step"] >= shown["saved_step"]
    wait_for_a_new_save(cluster, job)


def etcd_of(node):
    def only_child():  # for a moment there is another, which asks for etcd's version
        children = children_of(node["pid"])
        return len(children) == 1 and children[0]

    return wait_until(only_child)


def test_an_etcd_member_that_dies_is_started_again(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, "running")
    (node,) = cluster.nodes(role="coordinator")
    os.kill(etcd_of(node), signal.SIGKILL)
    assert wait_for_a_new_save(cluster, job)["attempt"] == 1

    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: all(group != node["pid"] for group, _ in living_processes()))


def test_a_leader_that_no_worker_can_reach_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    cluster.kill(cluster.nodes(role="worker")[0])
    (leader,) = cluster.nodes(leader=True)

    settings = json.loads((cluster.folder / "cluster.json").read_text())
    settings["coordinators"] = [c for c in settings["coordinators"] if c["name"] != leader["name"]]
    folder = tmp_path / "without-leader"
    folder.mkdir()
    (folder / "cluster.json").write_text(json.dumps(settings))
    shutil.copy(cluster.folder / "node.key", folder)
    with background("worker", "--cluster", folder, "--data", folder / "data", "--name", "cut-off"):
        wait_until(lambda: cluster.nodes(name="cut-off", state="idle"))


def test_a_worker_that_dies_with_the_leader_is_known_to_have_crashed(start_cluster):
    cluster = start_cluster(workers=2, coordinators=3)
    (leader,), (worker,) = cluster.nodes(leader=True), cluster.nodes(name="worker-1")
    cluster.kill(leader)
    cluster.kill(worker)
    (lost,) = wait_until(lambda: cluster.nodes(role="worker", state="down"))
    assert (lost["name"], lost["note"]) == ("worker-1", "its process ended")


def test_variables_meant_for_another_etcd_are_ignored(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("ETCD_NAME", "other")
    monkeypatch.setenv("ETCD_WAL_DIR", str(tmp_path / "other"))
    assert start_cluster(workers=1).nodes(leader=True)
    assert not (tmp_path / "other").exists()


def test_etcd_3_7_is_given_no_option_that_it_has_dropped(start_cluster, monkeypatch, tmp_path):
    """A script stands in for it: it checks the options, and then runs the etcd that is at hand."""
    script = tmp_path / "etcd"
    script.write_text(f"""#!/bin/bash
[[ $1 == --version ]] && exec echo etcd Version: 3.7.1
[[ $* != *--experimental-* && $* == *--peer-skip-client-san-verification=true* ]] || exit 2
[[ $* == *--max-learners=1* ]] || exit 2
set -- "${{@/#--max-learners=1/--logger=zap}}"
touch {tmp_path}/ran
exec {shutil.which("etcd")} "${{@/#--peer-skip-client-san-verification=true/--logger=zap}}"
""")
    script.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    assert start_cluster(workers=1).nodes(leader=True)
    assert (tmp_path / "ran").exists()


def test_a_mended_etcd_3_5_is_made_to_store_its_members_again(start_cluster, tmp_path, monkeypatch):
    """The etcd at hand stands in for it, and logs what it stores."""
    script = tmp_path / "etcd"
    script.write_text(f"""#!/bin/bash
[[ $1 == --version ]] && exec echo etcd Version: 3.5.30
exec {shutil.which("etcd")} "${{@/#--log-level=error/--log-level=info}}"
""")
    script.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    cluster = start_cluster(workers=1, coordinators=3)
    for node in cluster.nodes(role="coordinator"):
        log = Path(node["data_dir"]) / "etcd.log"
        wait_until(lambda: len(set(re.findall(r'updated-remote-peer-id":"(\w+)',
                                              log.read_text()))) == 3)


def test_etcd_3_6_is_not_started_beside_one_that_may_have_lost_a_promotion(
        start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    cluster = start_cluster(workers=1, coordinators=3)
    node = cluster.nodes(role="coordinator", leader=False)[0]
    script, mark = tmp_path / "etcd", Path(node["data_dir"]) / "etcd" / "untouched"
    script.write_text(f"#!/bin/sh\n[ $1 = --version ] || touch {tmp_path}/ran\n"
                      "echo etcd Version: 3.6.0\n")
    script.chmod(0o755)
    mark.touch()
    os.kill(etcd_of(node), signal.SIGKILL)
    wait_until(lambda: any("bring every coordinator to 3.5.26" in log.read_text()
                           for log in cluster.folder.rglob("*.log")))
    assert not (tmp_path / "ran").exists()

    script.unlink()
    wait_until(lambda: Api(cluster, node["name"]).get("/v1/health")[1]["ready"])
    assert mark.exists()
