"""`cluster rekey` replaces node.key while jobs run, and no crash splits the cluster."""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from api import Api
from cluster import BINARY, Cluster, background, free_ports, holds_for, millrace, wait_until

COORDINATORS = [f"coordinator-{number}" for number in (1, 2, 3)]
WORKERS = ["a", "b", "c", "d"]
ENDLESS = {"time": {"steps": 10**7}, "checkpoint": {"every_seconds": 1},
           "resources": {"layout": [1, 2]}}


class Machines:
    """A cluster in which each node has its own copy of the cluster folder."""

    def __init__(self, root, stack):
        self.root, self.processes = root, {}
        port = free_ports()
        millrace("cluster", "init", "--dir", root / "first", "--coordinators",
                 ",".join(f"127.0.0.{number}:{port}" for number in (1, 2, 3)))
        self.cluster = Cluster(root / "first")
        stack.callback(lambda: self.crash(*self.processes))
        for name in COORDINATORS + WORKERS:
            shutil.copytree(root / "first", root / name)
        self.start(*COORDINATORS, *WORKERS)
        self.await_nodes()

    def start(self, *names):
        for name in names:
            role, folder = "worker" if name in WORKERS else "coordinator", self.root / name
            with open(folder / "log", "w") as log:
                self.processes[name] = subprocess.Popen(
                    [BINARY, role, "--name", name, "--cluster", folder, "--data", folder / "data",
                     *(["--threads", "1"] if name in WORKERS else [])],
                    stdout=log, stderr=log, start_new_session=True)

    def crash(self, *names):
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGSTOP)
        for name in names:
            process = self.processes.pop(name)
            self.cluster.kill({"pid": process.pid})
            process.wait()

    def await_nodes(self):
        def listed():
            nodes = json.loads(self.cluster.command("nodes", "--json", status=None).stdout or "[]")
            return {n["pid"] for n in nodes if n["state"] not in ("down", "joining")}

        wait_until(lambda: listed() == {process.pid for process in self.processes.values()})

    def key(self, name):
        return self.root / name / "node.key"

    def stage(self, name):
        text = self.key(name).read_text()
        return json.loads(text)["stage"] if text.startswith("{") else 0


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Machines(tmp_path, stack)


def test_a_leaked_node_key_is_replaced_while_a_job_runs_and_then_opens_nothing(machines, case):
    cluster = machines.cluster
    leaked = machines.key("a").read_text().strip()
    job = cluster.submit(case(**ENDLESS))
    status = cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    absent = next(name for name in WORKERS if name not in status["nodes"])
    follower = cluster.nodes(leader=False)[0]["name"]
    machines.crash(absent, follower)
    machines.await_nodes()

    cluster.command("user", "add", "ada", "--out", machines.root / "ada")
    refused = Cluster(machines.root / "ada").command("cluster", "rekey", status=None)
    assert refused.returncode != 0 and "only the administrator" in refused.stderr
    assert "--without-absent" in cluster.command("cluster", "rekey", status=3).stderr
    cluster.command("cluster", "rekey", "--without-absent")
    for name in machines.processes:
        assert leaked not in machines.key(name).read_text()
        assert machines.key(name).stat().st_mode & 0o077 == 0
    step = cluster.status(job)["step"]
    assert cluster.wait_for(job, lambda status: status["saved_step"] > step)["attempt"] == 1

    machines.start(follower)
    wait_until(lambda: "node.key" in cluster.nodes(name=follower)[0]["note"])
    machines.start(absent)
    wait_until(lambda: "node.key; copy it" in (machines.root / absent / "log").read_text())
    assert cluster.nodes(name=absent, state="down")
    machines.crash(absent, follower)
    for name in absent, follower:
        assert machines.stage(name) == 0
        shutil.copy(machines.key(status["nodes"][0]), machines.key(name))
    machines.start(absent, follower)
    machines.await_nodes()

    # The solver that is left was started with the old key, and must call its new peer.
    machines.crash(status["nodes"][1])
    step = cluster.status(job)["step"]
    status = cluster.wait_for(job, lambda s: s["attempt"] > 1 and s["saved_step"] > step)
    assert status["attempt"] == 2


def test_a_power_cut_at_each_stage_leaves_one_cluster_that_finishes_by_itself(
    machines, case, tmp_path
):
    cluster = machines.cluster
    job = cluster.submit(case(), "--workers", 2)
    cluster.wait_for(job)
    before = (cluster.export(job, tmp_path / "before") / "final.h5").read_bytes()

    rings = {0: machines.key("a").read_text()}
    with background("cluster", "rekey", "--cluster", cluster.folder):
        wait_until(lambda: max(map(machines.stage, COORDINATORS)) > 0)
    for stage in 1, 2, 3:
        wait_until(lambda: max(map(machines.stage, COORDINATORS)) >= stage)
        machines.crash(*COORDINATORS, *WORKERS)
        latest = max(COORDINATORS, key=machines.stage)
        ring = json.loads(machines.key(latest).read_text())
        rings[ring["stage"]] = json.dumps(ring, separators=(",", ":"))
        # A stage spreads in a moment. These are put back as if the power had gone before it came.
        for name in {*COORDINATORS, "c", "d"} - {latest}:
            if earlier := rings.get(ring["stage"] - 1):
                machines.key(name).write_text(earlier)
        machines.start(*COORDINATORS, "a", "b", "c")
        machines.await_nodes()
        if machines.stage("d") < min(ring["stage"], 3):
            assert holds_for(3, lambda: max(map(machines.stage, COORDINATORS)) == ring["stage"])
        machines.start("d")
    machines.await_nodes()
    wait_until(lambda: min(map(machines.stage, COORDINATORS)) == 4)
    for name in COORDINATORS + WORKERS:
        assert json.loads(machines.key(name).read_text())["secrets"] == ring["secrets"][-1:]
    cluster.wait_for(job, lambda status: (status["protection"] or {}).get("workers") == 3)
    assert (cluster.export(job, tmp_path / "after") / "final.h5").read_bytes() == before


def test_nodes_that_are_left_out_of_a_stalled_change_end_up_with_no_working_key(machines):
    cluster = machines.cluster
    os.killpg(machines.processes["d"].pid, signal.SIGSTOP)
    assert Api.leader(cluster).post("/v1/rekey", {"generation": 1})[0] == 200
    wait_until(lambda: machines.stage("c") == 1)
    follower = cluster.nodes(leader=False)[0]["name"]
    machines.crash("c", "d", follower)
    machines.await_nodes()
    with background("cluster", "rekey", "--without-absent", "--cluster", cluster.folder) as rekey:
        wait_until(lambda: machines.stage("a") > 1)
        machines.start("c", "d", follower)
        assert rekey.wait(120) == 0
    [secret] = json.loads(machines.key("a").read_text())["secrets"]
    for name in "c", "d", follower:
        assert secret not in machines.key(name).read_text()


def test_a_plain_rekey_is_refused_while_a_stalled_one_leaves_out_a_node_that_is_up(machines):
    machines.key("a").unlink()
    (machines.key("a") / "in the way").mkdir(parents=True)
    Api.leader(machines.cluster).post("/v1/rekey", {"generation": 1, "without": ["d"]})
    wait_until(lambda: machines.stage("b") == 1)
    refusal = machines.cluster.command("cluster", "rekey", status=3).stderr
    assert "an unfinished change" in refusal and "locked out: d." in refusal


def test_the_next_leader_leaves_out_the_same_nodes_and_an_old_key_is_then_refused(machines):
    machines.crash("d")
    machines.await_nodes()
    Api.leader(machines.cluster).post("/v1/rekey", {"generation": 1, "without": ["d", "le café"]})
    wait_until(lambda: max(map(machines.stage, COORDINATORS)) > 0)
    machines.crash(*COORDINATORS)
    machines.start(*COORDINATORS, "d")
    wait_until(lambda: min(map(machines.stage, COORDINATORS)) == 4)
    assert machines.stage("d") == 0

    # As after `cluster renew` on the first folder.
    machines.crash("coordinator-1")
    shutil.copy(machines.key("first"), machines.key("coordinator-1"))
    machines.start("coordinator-1")
    assert machines.processes["coordinator-1"].wait(60) == 2
    del machines.processes["coordinator-1"]
    assert "copy node.key from a worker" in (machines.root / "coordinator-1" / "log").read_text()


def test_a_wrong_key_on_one_coordinator_is_named_and_spreads_to_no_other(machines):
    cluster = machines.cluster
    cluster.command("cluster", "rekey")
    wait_until(lambda: min(map(machines.stage, COORDINATORS)) == 4)
    follower = cluster.nodes(leader=False)[0]["name"]
    right = json.loads(machines.key(follower).read_text())
    for owner in right["cluster"] ^ 1, right["cluster"]:  # another cluster, and a copy of this one
        machines.crash(follower)
        machines.key(follower).write_text(json.dumps(
            {**right, "stage": 8, "secrets": ["wrong"], "cluster": owner}, separators=(",", ":")))
        machines.start(follower)
        wait_until(lambda: "node.key" in cluster.nodes(name=follower)[0]["note"], 60)
        assert holds_for(2, lambda: all(json.loads(machines.key(name).read_text()) == right
                                        for name in COORDINATORS if name != follower))

    # Nor does the coordinators' own key bring it to light.
    token = hashlib.sha256(b"peer " + (cluster.folder / "coordinator.key").read_bytes()).hexdigest()
    peer, guess = Api.leader(cluster, token), {**right, "stage": 0, "secrets": ["guess"]}
    assert peer.post("/peer/hello")[0] == 200
    for body in guess, {"from": follower, "ring": json.dumps(guess)}:
        assert right["secrets"][0] not in str(peer.post("/peer/ring", body))


def test_two_coordinators_that_are_rebuilt_with_the_dropped_key_do_not_outvote_the_third(machines):
    cluster = machines.cluster
    cluster.command("cluster", "rekey")
    survivor, *lost = COORDINATORS
    machines.crash(*lost)
    for name in lost:
        shutil.rmtree(machines.root / name)
        shutil.copytree(cluster.folder, machines.root / name)
    (machines.root / survivor / "data" / "sole-survivor").touch()
    machines.start(*lost)
    machines.await_nodes()
    for node in cluster.nodes(role="coordinator"):
        assert node["leader"] == ("node.key" not in node["note"]) == (node["name"] == survivor)


def restore_all_but_the_third_to_before_a_rekey(machines: Machines, tmp_path: Path) -> None:
    *pair, third = COORDINATORS
    restored = pair + WORKERS
    machines.crash(*restored, third)
    for name in restored:
        shutil.copytree(machines.root / name, tmp_path / "backup" / name)
    machines.start(*restored, third)
    machines.await_nodes()
    machines.cluster.command("cluster", "rekey")
    wait_until(lambda: machines.stage(third) == 4)
    machines.crash(*restored, third)
    for name in restored:
        shutil.rmtree(machines.root / name)
        (tmp_path / "backup" / name).rename(machines.root / name)


@pytest.mark.parametrize("is_emptied", [True, False])
def test_a_later_key_does_not_outvote_a_cluster_that_was_restored(machines, tmp_path, is_emptied):
    *pair, third = COORDINATORS
    restored = pair + WORKERS
    restore_all_but_the_third_to_before_a_rekey(machines, tmp_path)
    if is_emptied:
        shutil.rmtree(machines.root / third / "data")
    machines.start(*restored)
    machines.cluster.command("cluster", "restore", "--from", pair[0], "--discard-newer")
    wait_until(lambda: machines.cluster.command("nodes", status=None).returncode == 0)
    machines.start(third)

    def blamed():
        with contextlib.suppress(OSError):
            answers = [Api(machines.cluster, name).get("/v1/nodes") for name in COORDINATORS]
            return [node["name"] for status, body in answers if status == 200 for node in body
                    if node["role"] == "coordinator" and "node.key" in node["note"]]

    assert wait_until(blamed, 30) == [third]
    machines.await_nodes()
    machines.crash(*COORDINATORS, *WORKERS)
    machines.start(third, *restored)
    machines.await_nodes()
    machines.crash(machines.cluster.nodes(leader=True)[0]["name"])
    machines.await_nodes()
    assert machines.cluster.nodes(leader=True)[0]["name"] in pair


def test_a_worker_with_the_dropped_key_does_not_bring_it_back_while_the_rest_are_off(machines):
    survivor, *lost = COORDINATORS
    machines.crash("d", survivor)
    data = machines.root / survivor / "data"
    shutil.copytree(data.rename(machines.root / "moved"), data)  # which looks like a restore
    machines.start(survivor)
    machines.await_nodes()
    machines.cluster.command("cluster", "rekey", "--without-absent")
    machines.crash(*machines.processes)
    for name in lost:
        shutil.rmtree(machines.root / name)
        shutil.copytree(machines.cluster.folder, machines.root / name)
    (data / "sole-survivor").touch()
    machines.start(*COORDINATORS, "d")
    wait_until(lambda: "leading in term" in (machines.root / survivor / "log").read_text())
    machines.start("a", "b", "c")
    wait_until(lambda: machines.cluster.command("nodes", status=None).returncode == 0)
    assert not any("leading in term" in (machines.root / name / "log").read_text() for name in lost)


def test_a_worker_that_is_left_out_cannot_fetch_the_key_under_another_name(machines):
    machines.crash("c", "d")
    machines.await_nodes()
    Api.leader(machines.cluster).post("/v1/rekey", {"generation": 1, "without": ["d"]})
    shutil.rmtree(machines.root / "c")
    shutil.copytree(machines.root / "d", machines.root / "c", ignore=shutil.ignore_patterns("data"))
    machines.start("c")

    def is_named():
        answer = Api.leader(machines.cluster).post("/v1/rekey", {})[1]
        assert machines.stage("c") == 0
        return "joined since" in answer.get("awaited", {}).get("c", "")

    wait_until(is_named)
    machines.crash(*COORDINATORS)
    machines.start(*COORDINATORS)
    machines.await_nodes()
    wait_until(is_named)
    assert holds_for(3, lambda: machines.stage("c") == 0)

    machines.cluster.command("cluster", "rekey", "--without-absent")  # so it is a machine of ours
    assert machines.stage("c") == machines.stage("a") and machines.stage("d") == 0


def test_a_worker_that_joins_with_the_new_key_holds_nothing_up(machines):
    machines.crash("c")
    Api.leader(machines.cluster).post("/v1/rekey", {"generation": 1})
    wait_until(lambda: machines.stage("a") == 1)
    shutil.rmtree(machines.root / "c" / "data")
    shutil.copy(machines.key("a"), machines.key("c"))
    machines.start("c")
    wait_until(lambda: min(map(machines.stage, COORDINATORS)) == 4)
    assert machines.stage("c") == 3


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="node.key is all that shows a worker to be the cluster's")
def test_a_worker_that_joined_with_a_leaked_key_does_not_get_the_next(machines):
    folder = shutil.copytree(machines.cluster.folder, machines.root / "stranger")
    with background("worker", "--name", "stranger", "--cluster", folder, "--data", folder / "data",
                    "--threads", 1):
        wait_until(lambda: machines.cluster.nodes(name="stranger"))
        machines.cluster.command("cluster", "rekey", status=None)
    assert machines.stage("stranger") == 0
