"""A job keeps its turn in the queue of a real cluster."""


def test_a_head_that_must_first_catch_up_keeps_its_turn(start_cluster, case):
    cluster = start_cluster(workers=6)

    def running(workers):
        job = cluster.submit(
            case(
                grid={"size": [6.283, 2.0, 3.142], "cells": [48, 32, 32], "stretch": 1.2},
                time={"steps": 10**6},
                checkpoint={"every_seconds": 10**6},
                resources={"workers": workers, "min_workers": workers},
            )
        )
        cluster.wait_for(job, lambda status: status["step"] > 20)
        return job

    first, head = running(4), running(2)
    cluster.kill(cluster.nodes(job=head)[1])
    cluster.wait_for(head, lambda status: status["state"] != "running")
    cluster.command("resize", head, "--workers", 5, "--min-workers", 5)
    cluster.up()
    waiting = cluster.wait_for(head, lambda status: status["place"] == 1)
    assert waiting["step"] > waiting["saved_step"]
    overtaker = running(2)

    cluster.command("cancel", first)
    cluster.wait_for(head, lambda status: status["workers"] == 5)
    assert cluster.status(overtaker)["state"] == "queued"
