"""Flipped bits in the coordinators' databases, under jobs. damage_test.cpp tries every kind."""

import re
import struct

import pytest

from cluster import wait_until
from nodes import Nodes

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 200}}


def database(nodes, name):
    return nodes.data(name) / "etcd" / "member" / "snap" / "db"


def flip(path, text, offset=0, bit=1):
    """Wherever the text lies, since the database keeps stale pages too."""
    contents = bytearray(path.read_bytes())
    places = [found.start() for found in re.finditer(re.escape(text), contents)]
    assert places
    for place in places:
        contents[place + offset] ^= bit
    path.write_bytes(contents)


def settle(cluster):
    """etcd writes its database lazily."""
    cluster.down()
    cluster.up().down()


def test_a_follower_with_a_damaged_head_never_leads_and_mends_itself(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case(**ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    victim = cluster.nodes(leader=False)[0]["name"]
    with Nodes(cluster) as nodes:
        nodes.kill(victim)
        flip(database(nodes, victim), b'","sequence":', -2)  # in the leader's name
        nodes.start(victim)

        def has_joined_afresh():
            assert sum(body["leader"] for _, body in nodes.answers("/v1/health")) <= 1
            return list(nodes.data(victim).glob("set-aside/*"))

        wait_until(has_joined_afresh, timeout=60)
        nodes.wait_for_all()
        shown = cluster.status(job)["step"]
        nodes.kill(cluster.nodes(leader=True)[0]["name"])
        cluster.wait_for(job, lambda status: status["saved_step"] > shown)


def test_one_that_must_fetch_its_records_again_is_never_shown_as_up(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    cluster.watch(cluster.submit(case()))
    with Nodes(cluster) as nodes:
        settle(cluster)
        heads = re.finditer(rb'(coordinator-\d)","sequence":(\d+)',
                            database(nodes, nodes.coordinators[0]).read_bytes())
        leader = max(heads, key=lambda found: int(found[2]))[1].decode()
        victim, late = set(nodes.coordinators) - {leader}
        flip(database(nodes, victim), b"\x0a\x0crecord/job/1", 9)
        nodes.start(leader, victim, *nodes.workers)
        log = cluster.folder / "logs" / f"{victim}.log"

        def is_named_or_mended():  # it mends them at once if it happens to lead
            for status, body in nodes.answers("/v1/nodes"):
                for node in body if status == 200 else []:
                    if node["name"] == victim and node["state"] == "up":
                        assert not node["note"] and "it is mended" in log.read_text()
                        return True
                    if node["name"] == victim and "damaged" in node["note"]:
                        return True

        wait_until(is_named_or_mended)
        nodes.start(late)
        nodes.wait_for_all()


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_damaged_key_and_a_damaged_row_change_no_job(start_cluster, case, tmp_path, coordinators):
    cluster = start_cluster(workers=2, coordinators=coordinators)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    field = (cluster.export(job, tmp_path / "before") / "final.h5").read_bytes()
    nodes = Nodes(cluster)
    settle(cluster)
    heads = re.finditer(rb'(coordinator-\d)","sequence":(\d+)',
                        database(nodes, nodes.coordinators[0]).read_bytes())
    victim = max(heads, key=lambda found: int(found[2]))[1].decode()  # likeliest to lead again
    flip(database(nodes, victim), b"\x0a\x0crecord/job/1", 9)
    if coordinators > 1:  # a lone one's spare has the same bytes
        flip(database(nodes, victim), struct.pack("<d", rows[20]["re_tau"]), 6)
    assert cluster.up().watch(job) == rows
    assert (cluster.export(job, tmp_path / "after") / "final.h5").read_bytes() == field
    log = cluster.folder / "logs" / f"{victim}.log"
    wait_until(lambda: "damaged" in log.read_text(), timeout=30)


def test_a_lone_coordinator_outlives_damage_to_the_framing_of_etcds_database(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    field = (cluster.export(job, tmp_path / "before") / "final.h5").read_bytes()
    running = cluster.submit(case(**ENDLESS))
    shown = cluster.wait_for(running, lambda status: status["saved_step"] > 0)["step"]
    nodes = Nodes(cluster)
    (lone,) = nodes.coordinators
    settle(cluster)
    flip(database(nodes, lone), b"\x0a\x13spare/inline/spec/1\x10", bit=4)
    assert cluster.up().status(running)["step"] >= shown
    assert list(nodes.data(lone).glob("set-aside/*/etcd/member/snap/db"))
    assert cluster.watch(job) == rows
    assert (cluster.export(job, tmp_path / "after") / "final.h5").read_bytes() == field
    shown = cluster.status(running)["step"]
    cluster.wait_for(running, lambda status: status["saved_step"] > shown)
