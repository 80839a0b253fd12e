"""Tries that were given up, packs beside an `amend`, and rights that outlive their user."""

import signal

import pytest

from cluster import millrace, wait_until
from nodes import Nodes
from relay import Hangup, relayed

ENDLESS = {"steps": 10**9, "dt": 1e-3}


def test_a_hold_that_arrives_again_does_not_split_an_export(start_cluster, case, tmp_path):
    cluster, holds = start_cluster(2), []
    job = cluster.submit(case(time=ENDLESS, checkpoint={"every_steps": 50}))

    def wait_for_a_save():
        saved = cluster.status(job)["saved_step"]
        wait_until(lambda: cluster.status(job)["saved_step"] > saved)

    def hook(path, forward):
        if path.endswith("/hold"):
            holds.append(forward)
        return forward()

    wait_for_a_save()
    with relayed(cluster, tmp_path / "user", hook) as user:
        user.export(job, tmp_path / "out", "--part", "1/2")
    wait_for_a_save()
    holds[0]()
    cluster.export(job, tmp_path / "out", "--part", "2/2")
    millrace("check", tmp_path / "out" / "final.h5")


def test_a_refused_removal_of_a_user_stays_refused(start_cluster, tmp_path):
    cluster, tries = start_cluster(1), []

    def hook(path, forward):
        tries.append(forward)
        return forward()

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("user", "remove", "ada", status=2)
    cluster.command("user", "add", "ada")
    assert tries[-1]()[0] == 404
    assert cluster.json("user", "list") == ["ada"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the leader cannot know that a try is older than the orders it has seen")
def test_an_order_that_was_given_up_undoes_no_later_one(start_cluster, case, tmp_path):
    cluster, delayed = start_cluster(1), []
    job = cluster.submit(case(time=ENDLESS))

    def hook(path, forward):
        if not path.endswith("/extend"):
            return forward()
        delayed.append(forward)
        raise Hangup

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("extend", job, "--steps", 2 * 10**9, status=1)
    cluster.command("extend", job, "--steps", 3 * 10**9)
    delayed[0]()
    assert cluster.status(job)["end"]["steps"] == 3 * 10**9


@pytest.mark.parametrize("mends", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a pack's id leaves out its case"))])
def test_the_parts_of_a_pack_are_of_one_case(start_cluster, case, tmp_path, mends):
    cluster = start_cluster(1)
    job = cluster.submit(case())
    cluster.wait_for(job)

    def pack(part, status=0):
        return cluster.command("pack", job, "--out", tmp_path / "pack", "--part", f"{part}/2",
                               status=status)

    pack(1)
    if mends:
        pack(2)
    cluster.command("amend", job, "--set", "checkpoint.every_steps=77")
    if mends:
        pack(2, status=None)
    else:
        assert "run part 1/2 again" in pack(2, status=3).stderr
        pack(1)
        pack(2)
    unpacked = cluster.command("unpack", tmp_path / "pack", status=None if mends else 0)
    assert unpacked.returncode or "= 77" in cluster.status(unpacked.stdout.strip())["case"]


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the leader tells a worker of a revocation"))])
def test_a_right_that_a_removed_user_has_kept_is_void(start_cluster, case, tmp_path, is_cut_off):
    cluster, answers, is_removed = start_cluster(1), {}, False
    nodes = Nodes(cluster)
    job = cluster.submit(case())
    cluster.wait_for(job)
    cluster.command("user", "add", "ada")

    def hook(path, forward):
        """After the removal, the command has only what it was told before."""
        asked = path, forward.args[2]
        if path.endswith("/read") or (is_removed and asked not in answers):
            return 401, b'{"error": "revoked"}'
        if not is_removed:
            answers[asked] = forward()
        return answers[asked]

    with relayed(cluster, tmp_path / "user", hook, direct=True) as user:
        user.export(job, tmp_path / "before")
        is_removed = True
        try:
            if is_cut_off:
                nodes.signal(signal.SIGSTOP, *nodes.workers)
                wait_until(lambda: cluster.nodes(role="worker", state="down"))
            cluster.command("user", "remove", "ada")
            if is_cut_off:
                nodes.signal(signal.SIGSTOP, *nodes.coordinators)
                nodes.signal(signal.SIGCONT, *nodes.workers)
            else:
                cluster.wait_for(cluster.submit(case()))  # so the worker has had orders since
            user.command("export", job, "--out", tmp_path / "after", status=None)
        finally:
            nodes.signal(signal.SIGCONT, *nodes.workers, *nodes.coordinators)
    assert not (tmp_path / "after" / "final.h5").exists()
