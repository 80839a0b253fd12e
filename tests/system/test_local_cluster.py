"""`cluster up`, `cluster down`, and a cluster put together by hand."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, background, free_ports, living_processes, millrace, wait_until


def test_each_node_is_a_process_group_with_a_private_folder(start_cluster):
    cluster = start_cluster(workers=4, coordinators=3, racks=3)
    nodes = cluster.nodes()
    assert sorted(node["role"] for node in nodes) == ["coordinator"] * 3 + ["worker"] * 4
    assert all(os.getpgid(node["pid"]) == node["pid"] and node["job"] is None for node in nodes)
    assert len({node["data_dir"] for node in nodes if Path(node["data_dir"]).is_dir()}) == 7
    assert len(cluster.nodes(leader=True)) == 1
    for role in ("worker", "coordinator"):
        assert len({node["rack"] for node in cluster.nodes(role=role)}) == 3
    assert cluster.folder.stat().st_mode & 0o077 == 0
    cluster.down()
    assert not {node["pid"] for node in nodes} & {group for group, _ in living_processes()}


def test_a_local_cluster_listens_on_loopback_only(start_cluster):
    groups = {node["pid"] for node in start_cluster(workers=2).nodes()}
    sockets = set()
    for link in Path("/proc").glob("[0-9]*/fd"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(link.parent.name)) in groups:
                for entry in link.iterdir():
                    with contextlib.suppress(FileNotFoundError):  # closed since it was listed
                        sockets.add(os.readlink(entry))
    lines = [
        line.split()
        for table in Path("/proc/net").glob("tcp*")
        for line in table.read_text().splitlines()[1:]
    ]
    hosts = [
        line[1].split(":")[0]
        for line in lines
        if line[3] == "0A" and f"socket:[{line[9]}]" in sockets
    ]
    assert len(hosts) >= 8 and set(hosts) == {"0100007F"}


def test_up_again_starts_only_the_nodes_that_are_down(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3)
    before = {node["name"]: node["pid"] for node in cluster.nodes()}
    victims = [cluster.nodes(role="worker")[1], cluster.nodes(leader=True)[0]]
    for victim in victims:
        cluster.kill(victim)
        shutil.rmtree(victim["data_dir"])
    cluster.up(workers=3)
    restarted = {node["name"] for node in cluster.nodes() if node["pid"] != before[node["name"]]}
    assert restarted == {victim["name"] for victim in victims}


def test_down_ends_frozen_nodes_too_and_up_keeps_the_jobs(start_cluster, case):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case())
    cluster.wait_for(job)
    nodes = cluster.nodes()
    for node in nodes:
        cluster.kill(node, signal.SIGSTOP)
    cluster.down()
    assert not {node["pid"] for node in nodes} & {group for group, _ in living_processes()}
    assert cluster.up().status(job)["saved_step"] == 40


def test_a_copy_of_a_cluster_does_not_answer_for_the_original(start_cluster, case, tmp_path):
    original = start_cluster(workers=1)
    job = original.submit(case())
    original.wait_for(job)
    original.down()
    copy = Cluster(shutil.copytree(original.folder, tmp_path / "copy")).up()
    assert "no coordinator answers" in original.command("delete", job, status=1).stderr
    assert copy.status(job)["state"] == original.up().status(job)["state"] == "finished"


def test_nor_does_a_copy_of_three_coordinators_to_a_user(start_cluster, case, tmp_path):
    original = start_cluster(workers=1, coordinators=3)
    original.command("user", "add", "ada", "--out", tmp_path / "ada")
    ada = Cluster(tmp_path / "ada")
    job = ada.submit(case())
    ada.wait_for(job)
    original.down()
    copy = Cluster(shutil.copytree(original.folder, tmp_path / "copy"))
    original.up()
    copy.up()
    ada.command("delete", job)
    assert copy.status(job)["state"] == "finished" and not original.json("queue")


def test_nor_does_one_that_keeps_its_ports(start_cluster, case, tmp_path):
    original = start_cluster(workers=1, coordinators=3)
    job = original.submit(case())
    original.wait_for(job)
    original.down()
    copy = Cluster(shutil.copytree(original.folder, tmp_path / "copy"))
    original.up()
    said = copy.command("delete", job, status=1).stderr
    assert "no coordinator answers" in said and "another copy" in said
    assert Cluster(original.folder.rename(tmp_path / "moved")).status(job)["state"] == "finished"
    (tmp_path / "moved").rename(original.folder)


def test_a_copy_of_an_earlier_releases_run_takes_new_ports(case, tmp_path):
    millrace("run", case(), "--out", tmp_path / "run")
    original = Cluster(tmp_path / "run" / "cluster")
    (original.folder / "place.json").unlink()
    Cluster(shutil.copytree(original.folder, tmp_path / "copy")).up()
    assert "no coordinator answers" in original.command("delete", 1, status=1).stderr


def test_clusters_started_together_keep_apart(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda n: start_cluster(workers=1, folder=f"c{n}"), range(4)))
    clusters[0].down()
    assert [len(cluster.nodes()) for cluster in clusters[1:]] == [2, 2, 2]


def test_wrong_shapes_and_folders_are_bad_input(start_cluster, tmp_path):
    folder = start_cluster(workers=1).folder
    millrace("cluster", "up", "--dir", folder, "--coordinators", 3, status=2)
    millrace("cluster", "up", "--dir", tmp_path / "new", status=2)
    millrace("cluster", "up", "--dir", tmp_path / "new", "--workers", 10**6, status=2)
    millrace("cluster", "down", "--dir", tmp_path / "new", status=2)
    millrace("nodes", "--cluster", tmp_path / "new", status=2)


def test_a_cluster_made_by_init_runs_a_job(tmp_path, case):
    cluster = Cluster(tmp_path / "keys")
    host = f"127.0.0.1:{free_ports()}"
    millrace("cluster", "init", "--dir", cluster.folder, "--coordinators", host)
    millrace("cluster", "up", "--dir", cluster.folder, "--workers", 1, status=2)
    options = {"env": {**os.environ, "MILLRACE_CLUSTER": str(cluster.folder)},
               "stderr": subprocess.DEVNULL}
    with background(
        "coordinator", "--name", "coordinator-1", "--data", tmp_path / "c", **options
    ), background("worker", "--data", tmp_path / "w", "--threads", 1, **options):
        assert wait_until(lambda: cluster.nodes(role="worker"))[0]["name"] == socket.gethostname()
        assert cluster.wait_for(cluster.submit(case()))["step"] == 40
