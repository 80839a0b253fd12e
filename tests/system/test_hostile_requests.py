"""What one user sends harms neither the cluster nor the other users."""

import re
import resource
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from api import Api
from cluster import background, wait_until
from relay import relayed
from test_starts import field_on, write_field
from test_uploaded_fields import FROM_FILE, GRID, N, planes, put


def test_the_deepest_case_is_refused_where_stacks_have_no_limit(start_cluster):
    before = resource.getrlimit(resource.RLIMIT_STACK)
    if before[1] != resource.RLIM_INFINITY:
        pytest.skip("the limit on stacks cannot be lifted here")
    resource.setrlimit(resource.RLIMIT_STACK, (before[1], before[1]))
    try:
        cluster = start_cluster(1)
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, before)
    assert Api.leader(cluster).post("/v1/jobs", {"case": "a." * 19_990 + "a = 1"})[0] == 400


def test_a_pack_whose_statistics_lack_their_weights_is_refused(start_cluster, case, tmp_path):
    cluster = start_cluster(1)
    job = cluster.submit(case(statistics={"every_steps": 2}))
    cluster.wait_for(job)
    cluster.command("pack", job, "--out", tmp_path / "pack")

    def hook(path, forward):
        method, _, body, headers = forward.args
        return forward.func(method, path, body.replace(b"gmoments", b"gmomentz"), headers)

    with relayed(cluster, tmp_path / "user", hook) as user:
        assert "statistics" in user.command("unpack", tmp_path / "pack", status=2).stderr


def test_a_body_of_countless_items_is_refused_unread(start_cluster):
    api = Api.leader(start_cluster(1))
    count = 4 << 20
    body = b"\x9a" + count.to_bytes(4, "big") + b"\xa0" * count
    assert api.receive(api.send("PUT", "/v1/unpack/begin", body))[0] == 413


@pytest.mark.parametrize("value, complaint", [
    ("[" * 500_000 + "]" * 500_000, "levels deep"), ("[" + "{}," * 10**6 + "0]", "values")],
    ids=["deep", "wide"])
@pytest.mark.measures_resources
def test_bodies_that_are_refused_take_little_memory(start_cluster, value, complaint):
    cluster = start_cluster(1)
    api, body = Api.leader(cluster), f'{{"a":{value}}}'.encode()
    with ThreadPoolExecutor(40) as pool:
        answers = list(pool.map(
            lambda _: api.receive(api.send("POST", "/v1/jobs", body)), range(40)))
    assert all(code == 400 and complaint in answer["error"] for code, answer in answers)
    status = Path(f"/proc/{cluster.nodes(leader=True)[0]['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) < 300_000


def test_a_case_file_of_the_largest_size_is_taken(start_cluster, case):
    cluster, path = start_cluster(1), case()
    path.write_text(path.read_text() + "\n" * (2**20 - path.stat().st_size))
    cluster.command("amend", cluster.submit(path), path)


def test_a_name_sends_no_controls_to_a_terminal(start_cluster, case):
    cluster, path = start_cluster(1), case()
    path.write_text(path.read_text().replace('"test"', '"a\\u009b2J"'))
    job = cluster.submit(path)
    for words in ["queue"], ["status", job], ["queue", "--json"]:
        shown = cluster.command(*words).stdout
        assert "2J" in shown and "\u009b" not in shown


@pytest.mark.parametrize("removed", ["ada", "bo"])
def test_workers_honour_no_right_of_a_removed_user(start_cluster, case, tmp_path, removed):
    cluster = start_cluster(2)
    job = cluster.submit(case())
    cluster.wait_for(job)
    ada = Api.leader(cluster, cluster.command("user", "add", "ada").stdout.strip())
    cluster.command("user", "add", "bo")
    to_remove = [removed]

    def hook(path, forward):
        if path.endswith("/read") and ada.get("/v1/user")[0] == 401:
            return 401, b'{"error": "revoked"}'
        answer = forward()
        if path.endswith("/header") and to_remove:
            cluster.command("user", "remove", to_remove.pop())
            cluster.wait_for(cluster.submit(case()))  # so the workers have had orders since
        return answer

    with relayed(cluster, tmp_path / "user", hook, direct=True) as user:
        user.command("export", job, "--out", tmp_path / "out", status=2 if removed == "ada" else 0)
    assert (tmp_path / "out" / "final.h5").exists() == (removed == "bo")


def test_a_follower_wants_a_token_for_its_metrics_and_names_the_leader(start_cluster):
    cluster = start_cluster(1, coordinators=3)
    token = cluster.command("user", "add", "ada").stdout.strip()
    follower = Api(cluster, cluster.nodes(role="coordinator", leader=False)[0]["name"], token)
    wait_until(lambda: follower.get("/metrics")[0] == 200)
    wait_until(lambda: follower.post("/v1/datasets/read")[1].get("leader"), 20)
    cluster.command("user", "remove", "ada")
    assert wait_until(lambda: {follower.get("/metrics")[0]} - {503}) == {401}


def test_a_submission_waits_for_its_turn_to_upload(start_cluster, case, tmp_path):
    cluster = start_cluster(1)
    api = Api.leader(cluster)
    field = {"grid": GRID, "slabs": [planes(0, N)]}
    uploads = [api.post("/v1/uploads", field)[1]["upload"] for _ in range(16)]
    write_field(tmp_path / "start.h5", field_on([N, N, N], 1.2))
    path = case(**FROM_FILE, grid={"size": [6.0, 2.0, 3.0], "cells": [N, N, N]})
    with background("submit", path, "--cluster", cluster.folder, stderr=subprocess.PIPE) as command:
        assert command.stderr.readline().startswith("The start: it is interpolated")
        assert command.stderr.readline().startswith("Waiting")
        put(api, uploads[0], 0, 1.0, N)
        assert command.wait(120) == 0


def test_a_storage_port_drops_a_caller_that_proves_nothing(start_cluster):
    host, port = start_cluster(1).nodes(role="worker")[0]["address"].split(":")
    with socket.create_connection((host, int(port)), timeout=45) as caller:
        assert caller.recv(1) == b""


def test_a_folder_that_cannot_be_written_costs_no_token(start_cluster, tmp_path):
    cluster = start_cluster(1)
    ada = Api.leader(cluster, cluster.command("user", "add", "ada").stdout.strip())
    (tmp_path / "ada" / "ca.pem" / "in-the-way").mkdir(parents=True)
    assert cluster.command("user", "add", "ada", "--out", tmp_path / "ada", status=None).returncode
    assert ada.get("/v1/user")[0] == 200
