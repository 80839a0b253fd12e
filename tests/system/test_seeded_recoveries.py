"""Any mixture of restores, lost disks and moves ends in a quorum that has the newest records,
if the administrator does as the messages say.

MILLRACE_RECOVERY_SEEDS=100 tries that many.
"""

import json
import os
import random
import shutil
import time

import pytest

from cluster import wait_until
from nodes import Nodes
from test_moved_coordinators import move
from test_regained_quorums import wait_until_all_pass

SEEDS = range(int(os.environ.get("MILLRACE_RECOVERY_SEEDS", 0))) or [0, 2, 17]


def draw(seed, names):
    """What has become of each coordinator's disk, which have moved, and how they are started."""
    chance = random.Random(seed)
    others = chance.choice([["empty"], ["backup"], ["own", "own", "copy"],
                            ["own", "copy", "backup", "empty"]])
    disks = [chance.choice(["own", "copy"]), *chance.choices(others, k=len(names) - 1)]
    if "backup" not in disks and 2 * disks.count("empty") > len(names):
        disks = ["sole survivor"] + ["empty"] * (len(names) - 1)
    starts = chance.sample([*names, "worker-1"], len(names) + 1)
    starts += chance.sample(names, chance.choice([0, 1, 2]))  # these are killed first
    plan = {"disks": dict(zip(chance.sample(names, len(names)), disks)),
            "backups have run": "backup" in disks and chance.random() < 0.5,
            "moved": chance.sample(names, len(names) - chance.choice([0, 0, 1, 2, len(names)])),
            "starts": [(name, chance.choice([0, 0, 0.3, 2, 7]) * chance.uniform(0.7, 1))
                       for name in starts]}
    intact = [name for name, disk in plan["disks"].items() if disk in ("own", "copy")]
    return plan | {"lagging": intact[1:1 + chance.randint(0, len(names) // 2)]}


@pytest.mark.parametrize("seed", SEEDS)
def test_the_coordinators_recover(start_cluster, case, tmp_path, seed):
    cluster = start_cluster(workers=1, coordinators=5 if seed % 2 else 3)
    with Nodes(cluster) as nodes:
        names = nodes.coordinators
        plan = draw(seed, names)
        print(json.dumps(plan))
        wait_until_all_pass(nodes, "age", 0)
        if "backup" in plan["disks"].values():
            nodes.kill(*names)
            for name in names:
                shutil.copytree(nodes.data(name), tmp_path / "backup" / name)
            nodes.start(*names)
            wait_until_all_pass(nodes, "age", 0)
        nodes.kill(*plan["lagging"])
        job = cluster.submit(case())
        rows = cluster.watch(job)
        wait_until_all_pass(nodes, "age", 2, without=plan["lagging"])
        nodes.kill(*names, *nodes.workers)

        for name in names:
            nodes.data(name).rename(tmp_path / name)
        if plan["backups have run"]:
            for name in names:
                nodes.put_back(name, tmp_path / "backup" / name)
            nodes.start(*names)
            nodes.restore()
            nodes.wait_for_refusal("waits to hear from")
            nodes.kill(*names)
        for name, disk in plan["disks"].items():
            if disk == "backup" and plan["backups have run"]:
                continue
            shutil.rmtree(nodes.data(name), ignore_errors=True)
            if disk == "copy":
                nodes.put_back(name, tmp_path / name)
            elif disk != "empty":
                (tmp_path / ("backup" if disk == "backup" else "") / name).rename(nodes.data(name))
            if disk == "sole survivor":
                (nodes.data(name) / "sole-survivor").touch()
        for name in *names, "backup":
            shutil.rmtree(tmp_path / name, ignore_errors=True)
        for name in plan["moved"]:
            move(cluster, name)

        for name, pause in plan["starts"]:
            time.sleep(pause)
            nodes.kill(name)
            nodes.start(name)
            wait_until(lambda: nodes.groups(name))

        def answers_after_any_advice():
            if any(body.get("behind") for status, body in nodes.answers() if status == 503) and (
                    source := nodes.advice()):
                cluster.command("cluster", "restore", "--from", source)
            return any(status == 200 for status, _ in nodes.answers())

        wait_until(answers_after_any_advice)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows
