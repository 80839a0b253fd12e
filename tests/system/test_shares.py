"""No caller keeps the coordinators' connections, places or memory from the others."""

import contextlib
import re
import resource
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from api import Api
from cluster import wait_until


@pytest.fixture
def links():
    """Closes what is entered, and allows thousands of connections meanwhile."""
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (before[1], before[1]))
    with contextlib.ExitStack() as stack:
        yield lambda link: stack.enter_context(contextlib.closing(link))
    resource.setrlimit(resource.RLIMIT_NOFILE, before)


def user(cluster, name):
    return Api.leader(cluster, cluster.command("user", "add", name).stdout.strip())


def begin_handshake(api):
    host, port = api.address.split(":")
    link = socket.create_connection((host, int(port)), timeout=60)
    link.sendall(b"\x16\x03\x01\x10\x00")  # the head of a TLS record of 4,096 bytes
    return link


def is_closed_despite_a_byte(link):
    time.sleep(0.2)
    try:
        link.sendall(b"a")
    except OSError:
        return True
    return False


def test_strangers_keep_nobody_out_and_cannot_stay(start_cluster, links):
    api = Api.leader(start_cluster(1))
    earlier = api.send("GET", "/v1/user")
    earlier.getresponse().read()
    strangers = [links(begin_handshake(api)) for _ in range(2000)]
    assert api.get("/v1/user")[0] == 200
    assert api.get("/v1/user", connection=earlier)[0] == 200
    wait_until(lambda: is_closed_despite_a_byte(strangers[-1]), 45)


def test_a_user_with_every_connection_gives_way_to_another(start_cluster, links):
    cluster = start_cluster(1)
    ada, bo = user(cluster, "ada"), user(cluster, "bo")
    for _ in range(2000):
        links(ada.send("GET", "/v1/health")).getresponse().read()
    assert bo.get("/v1/user")[0] == 200


def test_slow_uploads_leave_places_for_others_and_end_with_their_token(start_cluster, links):
    cluster = start_cluster(1)
    ada, bo = user(cluster, "ada"), user(cluster, "bo")
    head = {"Content-Length": "100000", "Expect": "100-continue"}
    uploads = []
    for _ in range(16):
        link = links(ada.send("GET", "/v1/user"))  # so that it is no longer a newcomer
        link.getresponse().read()
        uploads.append(ada.send("PUT", "/v1/uploads/1/0", headers=head, connection=link).sock)
    wait_until(lambda: len(select.select(uploads, [], [], 0)[0]) >= 12)
    assert bo.post("/v1/datasets/read", {})[0] == 400
    cluster.command("user", "remove", "ada")
    for upload in uploads:
        wait_until(lambda: is_closed_despite_a_byte(upload), 20)


def test_a_waiting_request_ends_with_its_token(start_cluster, case):
    cluster = start_cluster(1)
    ada = user(cluster, "ada")
    job = cluster.submit(case(time={"steps": 10**7}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    request = ada.send("GET", f"/v1/jobs/{job}/rows?from={10**7}&wait=30")
    cluster.command("user", "remove", "ada")
    with contextlib.suppress(ConnectionError):  # if it was too slow to refuse
        assert ada.receive(request)[0] == 401


def test_many_readers_of_rows_take_little_more_memory_than_a_few(start_cluster, case):
    cluster = start_cluster(1)
    job = cluster.submit(case(grid={"size": [6.0, 2.0, 3.0], "cells": [8, 16, 8]},
                              time={"steps": 10_000}, checkpoint={"every_seconds": 600}))
    cluster.wait_for(job, timeout=600)
    api, status = Api.leader(cluster), Path(f"/proc/{cluster.nodes(leader=True)[0]['pid']}/status")

    def peak_after(readers):
        connections = [api.connect() for _ in range(readers)]
        for connection in connections:
            connection.connect()
        for connection in connections:
            api.send("GET", f"/v1/jobs/{job}/rows", connection=connection)
        with ThreadPoolExecutor(readers) as pool:
            codes = set(pool.map(status_of, connections))
        assert codes - {503} == {200}
        return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1])

    def status_of(connection):
        with contextlib.closing(connection):
            return connection.getresponse().status

    few = peak_after(20)
    assert peak_after(160) < 3 * few + 300_000


def test_slow_readers_of_a_farms_rows_hold_up_no_export(start_cluster, case, links, tmp_path):
    cluster = start_cluster(1)
    farm = {"position": [0.75, 0.0, 0.75], "diameter": 1.5, "thrust_coefficient": 0.1,
            "rows": 20, "columns": 20}
    job = cluster.submit(case(grid={"size": [30.0, 2.0, 30.0], "cells": [80, 8, 120]},
                              flow={"re_bulk": 100}, initial={"kind": "laminar"}, turbines=[farm],
                              time={"steps": 750}, statistics={"every_steps": 100},
                              checkpoint={"every_seconds": 600}))
    cluster.wait_for(job, timeout=600)
    path = f"/v1/jobs/{job}/rows"
    values = 750 * len(Api.leader(cluster).get(f"{path}?limit=1")[1]["rows"][0])
    readers = [user(cluster, f"reader-{number}") for number in range(3_000_000 // values)]
    answers = [links(reader.send("GET", path)).getresponse() for reader in readers]
    with ThreadPoolExecutor(1) as pool:
        export = pool.submit(cluster.command, "export", job, "--out", tmp_path / "out")
        while not export.done():
            assert all(answer.read(10_000) for answer in answers)
            time.sleep(0.1)
    assert "Waiting" not in export.result().stderr


def test_a_follower_relays_an_answer_with_its_type(start_cluster, case):
    cluster = start_cluster(1, coordinators=3)
    path = f"/v1/jobs/{cluster.submit(case())}/rows?relay&format=binary"
    follower = Api(cluster, cluster.nodes(role="coordinator", leader=False)[0]["name"])

    def relayed_type():
        answer = follower.send("GET", path).getresponse()
        return answer.status == 200 and answer.getheader("Content-Type")

    assert wait_until(relayed_type) == "application/cbor"
