"""An acknowledged order holds, whatever earlier request arrives after it."""

import pytest

from api import Api
from relay import relayed

ENDLESS = {"steps": 10**9, "dt": 1e-3}


class Late:
    """Runs commands, and keeps their requests so that each can arrive again."""

    def __init__(self):
        self.kept = []

    def hook(self, path, forward):
        self.kept.append(forward)
        return forward()

    def arrive(self):
        for forward in self.kept:
            forward()


@pytest.fixture
def setting(start_cluster, tmp_path):
    cluster, late = start_cluster(1), Late()
    with relayed(cluster, tmp_path / "late", late.hook) as user:
        yield cluster, user, late


def test_orders_that_arrive_again_undo_nothing_even_under_a_new_leader(setting, case):
    cluster, user, late = setting
    worker = cluster.nodes(role="worker")[0]["name"]
    job = cluster.submit(case(time=ENDLESS))
    user.command("delete", job, status=2)
    user.command("extend", job, "--steps", 2 * 10**9)
    user.command("resume", job)  # which changes nothing now
    user.command("drain", worker)
    cluster.command("drain", worker, "--undo")
    cluster.command("extend", job, "--steps", 3 * 10**9)
    cluster.command("pause", job)
    for _ in range(2):
        late.arrive()
        status = cluster.status(job)
        assert (status["end"]["steps"], status["state"]) == (3 * 10**9, "paused")
        assert not status["waits"] and "drain" not in cluster.nodes(role="worker")[0]["state"]
        cluster.down()
        cluster.up()


def test_a_submission_that_arrives_again_does_not_bring_a_deleted_job_back(setting, case):
    cluster, user, late = setting
    job = user.submit(case())
    cluster.wait_for(job)
    cluster.command("delete", job)
    late.arrive()
    assert cluster.json("queue") == []


def test_changes_of_users_that_arrive_again_neither_void_a_token_nor_revive_one(setting):
    cluster, user, late = setting
    kept, revoked = (user.command("user", "add", name).stdout.strip() for name in ("ada", "bo"))
    cluster.command("user", "remove", "bo")
    cluster.command("user", "add", "cy")
    user.command("user", "remove", "cy")
    renewed = cluster.command("user", "add", "cy").stdout.strip()
    late.arrive()
    answers = [Api.leader(cluster, token).get("/v1/user")[0] for token in (kept, revoked, renewed)]
    assert answers == [200, 401, 200]
    assert cluster.json("user", "list") == ["ada", "cy"]


def test_amend_keeps_the_orders_that_come_while_it_runs(start_cluster, case, tmp_path):
    cluster = start_cluster(2)
    job = cluster.submit(case(time=ENDLESS), "--workers", 1)
    cluster.command("pause", job)
    others = iter([("extend", job, "--steps", 2 * 10**9), ("resize", job, "--workers", 2),
                   ("amend", job, "--set", "output.snapshot_times=[77.5]")])

    def hook(path, forward):
        if path.endswith("/amend") and (other := next(others, None)):
            cluster.command(*other)
        return forward()

    with relayed(cluster, tmp_path / "user", hook) as user:
        user.command("amend", job, "--set", "checkpoint.every_seconds=123")
    status = cluster.status(job)
    assert (status["end"]["steps"], status["wanted_workers"]) == (2 * 10**9, 2)
    assert "77.5" in status["case"] and "every_seconds = 123" in status["case"]
