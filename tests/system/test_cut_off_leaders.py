"""The leadership goes to a coordinator that reaches the workers."""

import json
import re
import subprocess

from cluster import wait_until


def test_a_leader_that_one_worker_of_four_cannot_reach_is_replaced(
    start_cluster, library, tmp_path, monkeypatch
):
    monkeypatch.setenv("LD_PRELOAD", library("reject_ports"))
    monkeypatch.setenv("REJECTED_PORTS", str(tmp_path / "rejected"))
    cluster = start_cluster(workers=4, coordinators=3)
    (leader,), worker = cluster.nodes(leader=True), cluster.nodes(role="worker")[0]
    listed = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"]
    (address,) = (each["nodes"] for each in listed if each["name"] == leader["name"])
    link = wait_until(lambda: re.search(
        rf":(\d+) .*:(\d+) .*pid={worker['pid']},",
        subprocess.check_output(["ss", "-tnpH", "dst", address], text=True)))
    (tmp_path / "ports").write_text(" ".join(link.groups()))
    (tmp_path / "ports").rename(tmp_path / f"rejected.{worker['pid']}")
    wait_until(lambda: cluster.nodes(leader=True)[0]["name"] != leader["name"])
    wait_until(lambda: not cluster.nodes(state="down"))
