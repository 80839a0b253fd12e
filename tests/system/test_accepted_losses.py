"""What follows at once on `accept-loss`, and a sole survivor's need for room."""

import json
import os
import shutil
import signal
import subprocess

import pytest

from cluster import background, holds_for, millrace, read_rows, wait_until
from nodes import Nodes


@pytest.mark.parametrize("were_down", [False, True], ids=["recorded as up", "recorded as down"])
def test_an_export_waits_for_the_workers_that_are_being_recalled(
    start_cluster, case, tmp_path, were_down
):
    cluster = start_cluster(workers=2, coordinators=1)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        (coordinator,) = nodes.coordinators
        if were_down:
            nodes.kill(*nodes.workers)
            wait_until(lambda: len(cluster.nodes(state="down")) == 2)
            cluster.command("user", "add", "ada")  # by then that is stored
        nodes.kill(coordinator, *nodes.workers)
        shutil.copytree(nodes.data(coordinator), tmp_path / "backup")
        cluster.up().watch(cluster.submit(case()))
        cluster.down()
        nodes.put_back(coordinator, tmp_path / "backup")
        nodes.start(coordinator, *nodes.workers)  # on other ports
        nodes.wait_for_refusal("older than those seen by worker-1 and worker-2")

        nodes.signal(signal.SIGSTOP, *nodes.workers)
        cluster.command("cluster", "accept-loss", "--delete-saves")
        with background("export", job, "--out", tmp_path / "out",
                        "--cluster", cluster.folder) as export:
            assert holds_for(1, lambda: export.poll() is None)
            nodes.signal(signal.SIGCONT, *nodes.workers)
            assert export.wait(60) == 0
    assert len(read_rows(tmp_path / "out")) == len(rows)


@pytest.mark.parametrize("workers", ["off", "frozen"])
def test_an_order_to_end_a_wait_deletes_no_save(start_cluster, case, tmp_path, workers):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        cluster.command("user", "add", "ada")  # by then the worker is in the records
        nodes.kill(lone)
        shutil.copytree(nodes.data(lone), tmp_path / "backup")
        nodes.start(lone)
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.kill(lone)
        (nodes.kill if workers == "off" else nodes.freeze)(*nodes.workers)
        nodes.data(lone).rename(tmp_path / "newer")
        nodes.put_back(lone, tmp_path / "backup")
        nodes.start(lone)
        nodes.wait_for_refusal("If they are gone for good")

        if workers == "off":
            nodes.start(*nodes.workers)
            nodes.wait_for_refusal("older than those seen")
        else:
            nodes.kill(lone)
            nodes.signal(signal.SIGCONT, *nodes.workers)
            nodes.start(lone)
            log = cluster.folder / "logs" / f"{lone}.log"
            wait_until(lambda: "older than those seen" in log.read_text())
        for options in [], ["--keep-saves"]:
            refusal = cluster.command("cluster", "accept-loss", *options, status=2).stderr
            assert "--delete-saves" in refusal
        nodes.kill(lone)
        nodes.put_back(lone, tmp_path / "newer")
        nodes.start(lone)
        assert len(read_rows(cluster.export(job, tmp_path / "out"))) == len(rows)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a small disk")
def test_a_sole_survivor_waits_for_room_to_copy_its_records(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        *lost, survivor = nodes.coordinators
        disk = nodes.data(survivor)
        addresses = {name: cluster.nodes(name=name)[0]["address"] for name in lost}
        wait_until(lambda: json.loads((disk / "disk.json").read_text())["age"] > 1)
        cluster.down()
        for name, address in addresses.items():
            shutil.rmtree(nodes.data(name))
            millrace("cluster", "replace", name, "--dir", cluster.folder,
                     "--host", address.replace("127.0.0.1", "127.0.0.2"))
        disk.rename(tmp_path / "survivor")
        disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk]).returncode:
            pytest.skip("no disk can be mounted here")
        nodes.callback(subprocess.run, ["umount", "-l", disk], check=True)
        shutil.copytree(tmp_path / "survivor", disk, dirs_exist_ok=True)

        nodes.start_from_sole_survivor(survivor, *nodes.workers)
        nodes.wait_for_refusal("waits for room to copy its records")
        assert not (disk / "set-aside").exists()
        subprocess.run(["mount", "-o", "remount,size=600m", disk], check=True)
        nodes.wait_for_all()
        assert list(disk.glob("set-aside/*/etcd/member/snap/db"))
        assert cluster.watch(job) == rows
