"""Refusals that must harm nobody else: of large orders, and of the leader's own packets."""

import json
import re

from cluster import wait_until

ENDLESS = {"steps": 10**9}


def test_a_sweep_beyond_a_users_limit_submits_nothing(start_cluster, case):
    cluster = start_cluster(workers=1)
    cluster.submit(case(time=ENDLESS))
    seeds = ",".join(map(str, range(1, 1001)))
    refusal = cluster.command("submit", case(), "--sweep", f"initial.seed={seeds}", status=3)
    assert "1000 jobs" in refusal.stderr
    assert len(cluster.json("queue")) == 1


def test_workers_that_refuse_only_the_leader_are_not_taken_for_dead(
        start_cluster, case, library, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", library("reject_ports"))
    monkeypatch.setenv("REJECTED_PORTS", str(tmp_path / "rejected"))
    cluster = start_cluster(workers=2, coordinators=3)
    job = cluster.submit(case(time=ENDLESS, resources={"workers": 2}))
    cluster.wait_for(job, lambda status: status["step"] > 0)

    leader = wait_until(lambda: cluster.nodes(leader=True))[0]
    coordinators = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"]
    addresses = [each["nodes"] for each in coordinators if each["name"] == leader["name"]]
    addresses += [worker["address"] for worker in cluster.nodes(role="worker")]
    ports = tmp_path / "ports"
    ports.write_text(" ".join(address.rpartition(":")[2] for address in addresses))
    rejected = ports.rename(tmp_path / f"rejected.{leader['pid']}")

    log = cluster.folder / "logs" / f"{leader['name']}.log"
    wait_until(lambda: re.search("has stopped|refuses this coordinator", log.read_text()))
    rejected.unlink()
    step = cluster.status(job)["step"]
    assert cluster.wait_for(job, lambda status: status["step"] > step)["attempt"] == 1
