"""Tries that were given up, packs beside an `amend`, and rights that outlive their user."""

import signal

import pytest

from cluster import millrace, wait_until
from nodes import Nodes
from relay import relayed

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
    method, path, _, key = tries[-1].args
    assert tries[-1]()[0] == 412
    assert tries[-1].func(method, path, b"{}", key)[0] == 404  # by its key alone
    assert cluster.json("user", "list") == ["ada"]


def test_a_removal_that_was_in_doubt_and_overtaken_succeeds(start_cluster, tmp_path):
    cluster, tries = start_cluster(1), []
    cluster.command("user", "add", "ada")

    def hook(path, forward):
        if path.endswith("/remove"):
            tries.append(forward)
            if len(tries) == 1:
                # As if a leader had removed her, and had been lost before it noted the key.
                cluster.command("user", "remove", "ada")
                return 503, b'{"error": "no quorum", "in_doubt": true}'
        return forward()

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("user", "remove", "ada")
    assert cluster.json("user", "list") == []


def test_an_order_that_was_given_up_undoes_no_later_one(start_cluster, case, tmp_path):
    cluster, delayed = start_cluster(2), {}
    job = cluster.submit(case(time=ENDLESS, resources={"workers": 1}))
    worker = cluster.nodes(role="worker")[0]["name"]
    cluster.command("user", "add", "ada")

    def hook(path, forward):
        if forward.args[0] == "GET":
            return forward()
        delayed[path] = forward
        return 500, b'{"error": "lost on the way"}'

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("extend", job, "--steps", 2 * 10**9, status=1)
        user.command("cancel", job, status=1)
        user.command("drain", worker, status=1)
        user.command("user", "remove", "ada", status=1)
    cluster.command("extend", job, "--steps", 3 * 10**9)
    cluster.command("drain", worker, "--undo")
    cluster.command("user", "add", "ada")
    assert [forward()[0] for forward in delayed.values()] == [412] * 4
    status = cluster.status(job)
    assert status["end"]["steps"] == 3 * 10**9 and status["ended"] is None
    assert not cluster.nodes(name=worker)[0]["state"].startswith("drain")
    assert cluster.json("user", "list") == ["ada"]


def test_an_order_that_another_overtakes_is_made_anew(start_cluster, case, tmp_path):
    cluster, answers = start_cluster(1), []
    job = cluster.submit(case(time=ENDLESS))

    def hook(path, forward):
        if not path.endswith("/extend"):
            return forward()
        if not answers:
            cluster.command("pause", job)
        answers.append(forward())
        return answers[-1]

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("extend", job, "--steps", 2 * 10**9)
    assert [status for status, _ in answers] == [412, 200]
    status = cluster.status(job)
    assert (status["end"]["steps"], status["state"]) == (2 * 10**9, "paused")


@pytest.mark.parametrize("mends", [False, True])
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
        assert "before the job's case was changed" in pack(2, status=2).stderr
    else:
        assert "run part 1/2 again" in pack(2, status=3).stderr
        pack(1)
        pack(2)
    unpacked = cluster.command("unpack", tmp_path / "pack")
    assert ("= 77" in cluster.status(unpacked.stdout.strip())["case"]) != mends


def test_packs_from_before_and_after_an_amend_are_two(start_cluster, case, tmp_path):
    cluster = start_cluster(1)
    job = cluster.submit(case())
    cluster.wait_for(job)
    for name in "before", "after":
        for part in 1, 2:
            cluster.command("pack", job, "--out", tmp_path / name, "--part", f"{part}/2")
        unpacked = cluster.command("unpack", tmp_path / name).stdout.strip()
        assert ("= 77" in cluster.status(unpacked)["case"]) == (name == "after")
        cluster.command("amend", job, "--set", "checkpoint.every_steps=77")
    cluster.command("unpack", tmp_path / "before", "--part", "1/2")
    refused = cluster.command("unpack", tmp_path / "after", "--part", "2/2", status=2)
    assert "case was changed" in refused.stderr
    for file in (tmp_path / "after").glob("part-2-*"):
        file.replace(tmp_path / "before" / file.name)
    assert "case was changed" in cluster.command("unpack", tmp_path / "before", status=2).stderr


@pytest.mark.parametrize("is_cut_off", [False, True])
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
