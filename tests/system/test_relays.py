"""Workers that relay for others are killed, frozen and cut off during saves and recoveries.

docs/development/testing.md says how to run it on hundreds of workers.
"""

import json
import math
import os
import re
import signal
import subprocess
import time

import h5py
import numpy as np

from cluster import read_rows, wait_until

WORKERS = int(os.environ.get("MILLRACE_WORKERS", 11))
SIDE = math.isqrt(WORKERS - 2)
PATIENCE = 120 + WORKERS


def relays_of(cluster):
    """The living workers that relay for others, by their logs. The busiest come first."""
    found = []
    for node in cluster.nodes(role="worker"):
        log = (cluster.folder / "logs" / f"{node['name']}.log").read_text()
        below = log.count("relaying for") - 2 * log.count("no longer relaying for")
        if below > 0 and node["state"] in ("idle", "busy"):
            found.append((-below, node["name"], node))
    return [node for _, _, node in sorted(found)]


def mesh_port(worker):
    sockets = subprocess.check_output(["ss", "-ltnpH"], text=True)
    ports = set(re.findall(rf":(\d+) .*pid={worker['pid']},", sockets))
    (port,) = ports - {worker["address"].rpartition(":")[2]}
    return port


def test_faults_of_relays_change_no_bit_and_condemn_nobody_else(
        start_cluster, case, library, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", library("reject_ports"))
    monkeypatch.setenv("REJECTED_PORTS", str(tmp_path / "rejected"))
    cluster = start_cluster(workers=WORKERS)
    if WORKERS < 100:
        cluster.down()
        settings = cluster.folder / "cluster.json"
        settings.write_text(json.dumps(json.loads(settings.read_text()) | {"branches": 2}))
        cluster.up()
    else:
        cluster.keep_workers_off_one_core()

    def submit(steps):
        """A save is in flight nearly all the time."""
        return cluster.submit(case(
            grid={"size": [6.283, 2, 3.142], "cells": [max(16, 4 * SIDE), 4 * SIDE, 4 * SIDE],
                  "stretch": 1.2},
            time={"steps": steps}, checkpoint={"every_steps": 2},
            resources={"layout": [SIDE, SIDE]}))

    def save_anew(attempt):
        begun = cluster.wait_for(job, lambda now: now["attempt"] >= attempt, PATIENCE)
        return cluster.wait_for(job, lambda now: now["saved_step"] > begun["step"], PATIENCE)

    def choose(**wanted):
        return wait_until(lambda: [
            node for node in relays_of(cluster)
            if wanted.items() <= node.items() and node["name"] not in killed])[0]

    def freeze(worker, meanwhile):
        os.kill(worker["pid"], signal.SIGSTOP)
        meanwhile()
        time.sleep(4)
        os.kill(worker["pid"], signal.SIGCONT)

    def cut_off(worker, meanwhile):
        """From those below it, until they have all turned away."""
        ports = tmp_path / "ports"
        ports.write_text(mesh_port(worker))
        rejected = ports.rename(tmp_path / f"rejected.{worker['pid']}")
        meanwhile()
        wait_until(lambda: worker["name"] not in [node["name"] for node in relays_of(cluster)])
        rejected.unlink()

    killed = []
    job = submit(10**9)
    save_anew(1)
    for fault in freeze, cut_off:
        fault(choose(), lambda: None)
        assert save_anew(1)["attempt"] == 1 + len(killed)
        victim = choose(job=job)
        killed.append(victim["name"])
        fault(choose(), lambda: cluster.kill(victim))
        status = save_anew(1 + len(killed))
    causes = [attempt["cause"] for attempt in status["history"][1:]]
    assert [re.findall(r"worker-\d+", cause) for cause in causes] == [[name] for name in killed]
    assert sorted(node["name"] for node in cluster.nodes(state="down")) == sorted(killed)

    cluster.command("pause", job)
    steps = cluster.wait_for(job, "paused", PATIENCE)["step"]
    faulted = cluster.export(job, tmp_path / "faulted")
    calm = submit(steps)
    cluster.wait_for(calm, timeout=2 * PATIENCE)
    undisturbed = cluster.export(calm, tmp_path / "calm")
    print(f"steps compared on {SIDE * SIDE} ranks: {steps}")
    assert len(read_rows(faulted)) == steps and read_rows(faulted) == read_rows(undisturbed)
    with h5py.File(faulted / "final.h5") as one, h5py.File(undisturbed / "final.h5") as other:
        assert all(np.array_equal(one[name], other[name]) for name in "uvwp")


def test_the_tree_outlasts_its_leader(start_cluster, case):
    cluster = start_cluster(workers=11, coordinators=3)
    cluster.down()
    settings = cluster.folder / "cluster.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"branches": 2}))
    cluster.up()
    job = cluster.submit(case(time={"steps": 10**9}, checkpoint={"every_steps": 20},
                              resources={"workers": 2}))

    def save_anew():
        step = cluster.wait_for(job, "running")["step"]
        return cluster.wait_for(job, lambda now: now["saved_step"] > step)

    def count_direct_calls():
        return sum(log.read_text().count("following ")
                   for log in (cluster.folder / "logs").glob("worker-*.log"))

    save_anew()
    wait_until(lambda: len(relays_of(cluster)) >= 4)
    calls = count_direct_calls()
    cluster.kill(cluster.nodes(leader=True)[0])
    assert save_anew()["attempt"] == 1
    wait_until(lambda: all(node["state"] in ("idle", "busy")
                           for node in cluster.nodes(role="worker")))
    assert count_direct_calls() - calls < 11

    victim = cluster.nodes(state="idle")[-1]
    cluster.kill(victim)
    # The leader watches a link that has had no heartbeat.
    wait_until(lambda: cluster.nodes(name=victim["name"], state="down"))
    assert "its process ended" in cluster.nodes(name=victim["name"])[0]["note"]
