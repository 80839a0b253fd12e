"""The manual's two ways to upgrade.

They start from a copy of this build that counts as another. To start from a release of an earlier
protocol where that is allowed, name its program in MILLRACE_EARLIER.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

import cluster as driver
from api import Api
from cluster import living_processes, wait_until
from nodes import Nodes


def stop(cluster, *nodes):
    """As systemd does, with KillMode=mixed."""
    for node in nodes:
        os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not {node["pid"] for node in nodes} & dict(living_processes()).keys())


def test_a_rolling_upgrade_loses_no_step_and_recomputes_none(
    start_cluster, case, other_build, monkeypatch
):
    new = driver.BINARY
    old = other_build
    monkeypatch.setattr(driver, "BINARY", old)
    cluster = start_cluster(workers=2, coordinators=3)
    job = cluster.submit(case(time={"steps": 10**8}, resources={"workers": 2}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    monkeypatch.setattr(driver, "BINARY", new)
    (old_build,) = {node["build"] for node in cluster.nodes(role="worker")}

    # The leader first, which is the harder order.
    for node in sorted(cluster.nodes(role="coordinator"), key=lambda node: not node["leader"]):
        stop(cluster, node)
        cluster.up()
        wait_until(lambda: len(cluster.nodes(role="coordinator", state="up")) == 3)
        step = cluster.status(job)["step"]
        assert cluster.wait_for(job, lambda status: status["step"] > step)["attempt"] == 1
    listing = cluster.command("nodes").stdout
    (new_build,) = {node["build"] for node in cluster.nodes(role="coordinator")}
    assert listing.count(old_build) == 2 and listing.count(new_build) == 3
    assert new_build in subprocess.check_output([new, "--version"], text=True)

    shown = cluster.status(job)["step"]
    stop(cluster, *cluster.nodes(role="worker"))
    stopped = cluster.status(job)
    assert stopped["saved_step"] == stopped["step"] >= shown
    cluster.up()
    after = cluster.wait_for(job, lambda status: status["step"] > stopped["step"] + 100)
    assert (after["build"], after["workers"]) == (new_build, 2)
    assert after["history"][-1]["from_step"] == stopped["step"]

    cluster.command("cancel", job)
    rows = cluster.command("watch", job, "--json", status=None).stdout.splitlines()
    assert len(rows) == cluster.status(job)["step"]


def test_a_job_that_is_paused_for_an_upgrade_goes_on_from_that_step(
    start_cluster, case, other_build, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(driver, "BINARY", Path(os.environ.get("MILLRACE_EARLIER", other_build)))
        cluster = start_cluster(workers=2)
        job = cluster.submit(case(time={"steps": 10**8}, resources={"workers": 2}))
        cluster.wait_for(job, lambda status: status["step"] > 0)
        cluster.command("pause", job)
        paused = cluster.status(job)
        cluster.down()
    cluster.up().command("resume", job)
    after = cluster.wait_for(job, lambda status: status["step"] > paused["step"])
    assert after["build"] != paused["build"] and not after["breaks"]
    assert after["history"][-1]["from_step"] == paused["step"]


@pytest.mark.parametrize("coordinators", [1, 3])
def test_an_upgrade_of_a_stopped_cluster_needs_no_administrator(
    start_cluster, case, other_build, monkeypatch, coordinators
):
    with monkeypatch.context() as patch:
        patch.setattr(driver, "BINARY", Path(os.environ.get("MILLRACE_EARLIER", other_build)))
        cluster = start_cluster(workers=2, coordinators=coordinators)
        rows = cluster.watch(cluster.submit(case()))
        cluster.down()
    assert cluster.up().watch("1") == rows
    assert cluster.submit(case()) == "2"  # in a copy, the ids would leap


def test_a_crash_at_each_stage_of_an_upgrade_loses_nothing(
    start_cluster, case, other_build, monkeypatch
):
    new, old = driver.BINARY, other_build
    monkeypatch.setattr(driver, "BINARY", old)
    cluster = start_cluster(workers=4, coordinators=3)
    short = case("short.toml", resources={"workers": 1})
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 200},
                              resources={"workers": 2, "min_workers": 2}))
    finished = {}

    with Nodes(cluster) as nodes:
        programs = dict.fromkeys(nodes.coordinators + nodes.workers, old)

        def start(*names):
            for name in names:
                monkeypatch.setattr(driver, "BINARY", programs[name])
                nodes.start(name)
            nodes.wait_for_all()

        def crash_and_go_on(*names):
            submitted = cluster.submit(short)
            shown = cluster.status(job)
            rows = Api.leader(cluster).get(f"/v1/jobs/{job}/rows?from={shown['step']}&limit=1")
            nodes.kill(*names)
            start(*names)
            after = cluster.status(job)
            assert after["step"] >= shown["step"] and after["saved_step"] >= shown["saved_step"]
            cluster.wait_for(job, lambda status: status["saved_step"] > after["step"])
            again = Api.leader(cluster).get(f"/v1/jobs/{job}/rows?from={shown['step']}&limit=1")
            assert again[1]["rows"] == rows[1]["rows"]
            finished[submitted] = cluster.watch(submitted)

        cluster.wait_for(job, lambda status: status["saved_step"] > 0)
        for name in nodes.coordinators:
            nodes.kill(name)
            programs[name] = new
            start(name)
            crash_and_go_on(*programs)
        crash_and_go_on(cluster.nodes(leader=True)[0]["name"], cluster.status(job)["nodes"][0])
        for names in nodes.workers[:2], nodes.workers[2:]:
            stop(cluster, *(node for node in cluster.nodes() if node["name"] in names))
            programs.update(dict.fromkeys(names, new))
            start(*names)
            crash_and_go_on(*programs)

        assert len({node["build"] for node in cluster.nodes()}) == 1
        assert {each: cluster.watch(each) for each in finished} == finished
        assert not cluster.status(job)["breaks"]
