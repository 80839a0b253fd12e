"""What an administrator does to a cluster that holds jobs, as the manual describes it."""

import itertools
import json
import shutil
import subprocess

import pytest

from api import Api
from cluster import Cluster, background, millrace, wait_until
from relay import Hangup, relayed


def finished_job(cluster, path):
    job = cluster.submit(path, "--workers", 2)
    return job, cluster.watch(job)


def test_a_removed_users_token_stops_working_and_their_jobs_stay(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    for name in "bo", "ada":
        cluster.command("user", "add", name, "--out", tmp_path / name)
    ada, bo = Cluster(tmp_path / "ada"), Cluster(tmp_path / "bo")
    job, rows = finished_job(ada, case())
    assert bo.command("user", "list").stdout == "ada\nbo\n"
    assert "administrator" in bo.command("user", "remove", "ada", status=2).stderr

    def lose_first_answer(path, forward):
        answer = forward()
        if next(tries) == 0:
            raise Hangup
        return answer

    tries = itertools.count()
    with relayed(cluster, tmp_path / "relay", lose_first_answer) as administrator:
        administrator.command("user", "remove", "ada")
    assert "token" in ada.command("queue", status=2).stderr
    assert "no user ada" in cluster.command("user", "remove", "ada", status=2).stderr
    cluster.down()
    assert cluster.up().json("user", "list") == ["bo"]
    ada.command("queue", status=2)
    assert bo.watch(job) == rows


def test_a_worker_that_is_gone_can_be_taken_off_the_list(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.command("node", "remove", "worker-2", status=2)
    cluster.kill(cluster.nodes(name="worker-2")[0])
    wait_until(lambda: cluster.nodes(name="worker-2", state="down"))
    cluster.command("node", "remove", "worker-2")
    assert [node["name"] for node in cluster.nodes(role="worker")] == ["worker-1"]


def test_renewed_certificates_keep_the_jobs_and_the_tokens(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2, coordinators=3)
    cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
    ada = Cluster(tmp_path / "ada")
    job, rows = finished_job(ada, case())
    assert "running" in millrace("cluster", "renew", "--dir", cluster.folder, status=2).stderr
    assert "coordinator's" in millrace("cluster", "renew", "--dir", ada.folder, status=2).stderr
    cluster.down()
    for _ in range(2):
        millrace("cluster", "renew", "--dir", cluster.folder)
    cluster.up()
    assert "ca.pem" in ada.command("queue", status=1).stderr
    shutil.copy(cluster.folder / "ca.pem", ada.folder)
    assert ada.watch(job) == rows == finished_job(ada, case())[1]


def test_a_leaked_administrators_token_is_replaced(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2, coordinators=3)
    cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
    ada, leaked = Cluster(tmp_path / "ada"), (cluster.folder / "token").read_text().strip()
    job, rows = finished_job(ada, case())
    millrace("cluster", "renew", "--dir", ada.folder, "--token", status=2)
    cluster.down()
    millrace("cluster", "renew", "--dir", cluster.folder, "--token")
    assert "ada" in cluster.up().command("user", "list").stdout
    assert Api.leader(cluster, leaked).get("/v1/user")[0] == 401
    assert ada.watch(job) == rows


@pytest.mark.parametrize("coordinators", [3, 1])
def test_a_coordinator_is_replaced_by_one_at_another_address(start_cluster, case, coordinators):
    cluster = start_cluster(workers=2, coordinators=coordinators)
    job, rows = finished_job(cluster, case())
    cluster.down()
    if coordinators > 1:
        shutil.rmtree(cluster.folder / "nodes" / "coordinator-1")
    port = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"][0]["api"]
    address = port.replace("127.0.0.1", "127.0.0.2")
    millrace("cluster", "replace", "coordinator-1", "--dir", cluster.folder, "--host", address)
    cluster.up()
    wait_until(lambda: cluster.nodes(name="coordinator-1", address=address, state="up"))
    if coordinators > 1:  # the new one has a vote, and its predecessor has none
        cluster.kill(cluster.nodes(name="coordinator-2")[0])
    assert cluster.watch(job) == rows == finished_job(cluster, case())[1]


def test_a_watch_goes_on_through_new_certificates_and_a_new_address(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 10**9}), "--workers", 1)
    address = cluster.nodes(role="coordinator")[0]["address"].replace("127.0.0.1", "127.0.0.2")
    with background("watch", job, "--cluster", cluster.folder, stdout=subprocess.PIPE,
                    stderr=subprocess.PIPE) as watch:
        assert watch.stdout.readline()
        cluster.down()
        millrace("cluster", "replace", "coordinator-1", "--dir", cluster.folder, "--host", address)
        cluster.up().command("cancel", job)
        assert "was cancelled" in watch.communicate(timeout=120)[1]


def test_a_lone_coordinator_outlives_a_damaged_record(start_cluster, case):
    cluster = start_cluster(workers=2)
    job, rows = finished_job(cluster, case(name="a name to find"))
    cluster.down()
    cluster.up().down()  # etcd writes its database lazily
    database = cluster.folder / "nodes" / "coordinator-1" / "etcd" / "member" / "snap" / "db"
    contents = bytearray(database.read_bytes())
    key = f"inline/spec/{job}".encode()
    places = [at for at in range(len(contents))
              if contents.startswith(key, at) and not contents.startswith(b"spare/", at - 6)]
    assert places
    for at in places:
        contents[contents.index(b"a name to find", at)] ^= 1
    database.write_bytes(contents)

    assert cluster.up().status(job)["name"] == "a name to find"
    assert "spare copy" in (cluster.folder / "logs" / "coordinator-1.log").read_text()
    cluster.command("extend", job, "--steps", 50)
    assert cluster.watch(job)[:40] == rows


def test_a_lone_coordinator_is_restored_from_a_backup(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    kept, rows = finished_job(cluster, case())
    moved_on, _ = finished_job(cluster, case())
    field = (cluster.export(kept, tmp_path / "before") / "final.h5").read_bytes()
    data = cluster.folder / "nodes" / "coordinator-1"
    cluster.kill(cluster.nodes(role="coordinator")[0])
    shutil.copytree(data, tmp_path / "backup")

    cluster.up().command("extend", moved_on, "--steps", 50)
    cluster.watch(moved_on)
    forgotten, _ = finished_job(cluster, case("other.toml", initial={"seed": 2}))
    wait_until(lambda: not list(cluster.folder.glob(f"nodes/*/storage/save-{moved_on}-*-40")))
    cluster.down()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "backup", data)

    assert "accept-loss" in cluster.up().command("status", kept, status=None).stderr
    assert list(cluster.folder.glob(f"nodes/*/storage/save-{forgotten}-*"))
    cluster.command("cluster", "accept-loss", "--delete-saves")
    wait_until(lambda: not list(cluster.folder.glob(f"nodes/*/storage/save-{forgotten}-*")))
    assert (cluster.export(kept, tmp_path / "after") / "final.h5").read_bytes() == field
    cluster.command("extend", moved_on, "--steps", 50)
    cluster.wait_for(moved_on, lambda s: s["state"] == "paused" and "save" in s["reason"])
    cluster.command("cancel", moved_on)
    new, new_rows = finished_job(cluster, case())
    assert int(new) in range(100_001, 10**10, 100_000) and new_rows == rows
    assert (cluster.export(new, tmp_path / "new") / "final.h5").read_bytes() == field
