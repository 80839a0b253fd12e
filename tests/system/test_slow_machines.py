"""A worker that stays slow is named and worked around, on real processes."""

import signal
import threading


def test_a_slow_worker_is_named_and_a_spare_takes_its_rank(start_cluster, case):
    cluster = start_cluster(workers=3, threads=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [128, 96, 128], "stretch": 1.2}
    job = cluster.submit(case(grid=grid, time={"steps": 10**8}, resources={"workers": 2}))
    before = cluster.wait_for(job, lambda status: status["step"] > 0)
    slow = cluster.nodes(name=before["nodes"][1])[0]
    done = threading.Event()

    def throttle():
        while not done.wait(0.01):
            cluster.kill(slow, signal.SIGSTOP)
            done.wait(0.09)
            cluster.kill(slow, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        after = cluster.wait_for(job, lambda status: status["takeovers"], timeout=300)
    finally:
        done.set()
        thread.join()
    assert f"replacing {slow['name']}" in after["takeovers"][0]["cause"]
    assert slow["name"] not in after["nodes"] and after["layout_id"] == before["layout_id"]
    assert after["attempt"] == 1
    listed = cluster.nodes(name=slow["name"])[0]
    assert listed["slow"] == "processor" and listed["speed"] < 0.5
    cluster.wait_for(job, lambda status: status["step"] > after["step"])
