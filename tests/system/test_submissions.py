"""A submission makes the job that was asked for, and tells its id."""

import subprocess

from api import Api
from cluster import BINARY
from relay import relayed


def test_the_members_of_a_sweep_start_from_one_save_of_a_running_job(start_cluster, case, tmp_path):
    cluster = start_cluster(1)
    parent = cluster.submit(case(time={"steps": 10**9, "dt": 1e-3}, checkpoint={"every_steps": 20}))
    cluster.wait_for(parent, lambda status: status["saved_step"] > 0)

    def hook(path, forward):
        saved = cluster.status(parent)["saved_step"]
        cluster.wait_for(parent, lambda status: status["saved_step"] > saved)
        return forward()

    child = case("child.toml", initial={"kind": "job", "job": parent})
    with relayed(cluster, tmp_path / "user", hook) as user:
        members = user.submit(child, "--sweep", "initial.seed=1,2,3").split()
    assert len({cluster.status(member)["parent"]["step"] for member in members}) == 1


def test_an_id_that_cannot_be_written_is_a_failure(start_cluster, case):
    with open("/dev/full", "w") as full:
        command = [BINARY, "submit", case(), "--cluster", start_cluster(1).folder]
        assert subprocess.run(command, stdout=full, timeout=120).returncode == 1


def test_an_upload_that_the_case_would_ignore_is_refused(start_cluster, case):
    submission = {"case": case().read_text(), "upload": "u1-1"}
    assert Api.leader(start_cluster(1)).post("/v1/jobs", submission)[0] == 400


def test_a_job_that_is_unpacked_at_its_start_is_not_its_own_parent(start_cluster, case, tmp_path):
    cluster = start_cluster(1)
    parent = cluster.submit(case())
    cluster.wait_for(parent)
    blocker = cluster.submit(case(time={"steps": 10**9, "dt": 1e-3}))
    child = cluster.submit(case(initial={"kind": "job", "job": parent}), "--after", blocker)
    cluster.command("pack", child, "--out", tmp_path / "pack")
    unpacked = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    assert cluster.status(unpacked)["parent"] is None
