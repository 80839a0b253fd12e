"""The HTTP API's tokens, limits and answers."""

import json
import re
import stat
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from api import Api
from cluster import ROOT, Cluster, write_case


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its job 1 has finished 40 steps."""
    folder = tmp_path_factory.mktemp("api")
    cluster = Cluster(folder / "cluster").up(workers=2, coordinators=1, threads=1)
    try:
        cluster.wait_for(cluster.submit(write_case(folder / "case.toml")))
        yield cluster
    finally:
        cluster.down()


@pytest.fixture
def api(cluster):
    return Api.leader(cluster)


def user(cluster, name):
    return Api.leader(cluster, cluster.command("user", "add", name).stdout.strip())


@pytest.mark.parametrize("token", ["", "wrong"])
def test_nothing_but_health_and_the_empty_page_is_served_without_a_valid_token(cluster, token):
    stranger = Api.leader(cluster, token)
    for path in "/v1/jobs", "/v1/jobs/1/rows", "/v1/nodes", "/metrics", "/peer/hello":
        assert stranger.get(path)[0] == 401
    assert stranger.post("/v1/jobs/1/delete")[0] == 401
    assert stranger.receive(stranger.send("PUT", "/v1/uploads/u/0", bytes(2 << 20)))[0] == 401
    assert stranger.get("/v1/health")[0] == stranger.get("/")[0] == 200


def test_users_see_every_job_and_change_only_their_own(cluster, api, case):
    ada, bob = user(cluster, "ada"), user(cluster, "bob")
    job = ada.post("/v1/jobs", {"case": case().read_text()})[1]["job"]
    assert bob.get(f"/v1/jobs/{job}")[1]["user"] == "ada"
    for action in "pause", "resume", "cancel", "delete", "extend", "resize":
        assert bob.post(f"/v1/jobs/{job}/{action}")[0] == 403
    assert bob.post("/v1/users", {"name": "ada"})[0] == 403
    assert bob.post("/v1/nodes/worker-1/drain")[0] == bob.post("/v1/accept-loss")[0] == 403
    assert bob.post("/peer/hello")[0] == api.post("/peer/hello")[0] == 401
    assert ada.post(f"/v1/jobs/{job}/cancel")[0] == 200


def test_a_token_outlives_a_restart_until_it_is_replaced_or_removed(cluster, api):
    first = user(cluster, "eve")
    cluster.kill(cluster.nodes(role="coordinator")[0])
    cluster.up()
    assert first.get("/v1/jobs")[0] == 200
    second = user(cluster, "eve")
    assert (first.get("/v1/jobs")[0], second.get("/v1/jobs")[0]) == (401, 200)
    assert "eve" in api.get("/v1/users")[1]
    assert api.post("/v1/users/eve/remove")[0] == 200
    assert second.get("/v1/jobs")[0] == 401


@pytest.mark.parametrize(
    "path, body, status",
    [
        ("/v1/jobs/1/pause", "x" * (2**20 + 1), 413),
        ("/v1/jobs", "x" * (3 * 2**20 + 2**16 + 1), 413),
        ("/v1/jobs", '{"case": ' + "[" * 400_000 + "]" * 400_000 + "}", 400),
        ("/v1/jobs", b'{"case": "\xff"}', 400),
        ("/v1/jobs", "[]", 400),
        ("/v1/jobs", {"case": 5}, 400),
        ("/v1/jobs", {"case": "[grid"}, 400),
        ("/v1/jobs/1/extend", {"steps": "many"}, 400),
        ("/v1/jobs/1/extend", {"steps": 2**63 - 1}, 400),
        ("/v1/jobs/1/extend", {"steps": 2**64 - 1}, 400),
        ("/v1/jobs/1/extend", {"end_time": 1e300}, 400),
        ("/v1/jobs/1/hold", {"hold": "x" * 1000}, 400),
        ("/v1/jobs/%zz/pause", None, 400),
        ("/v1/jobs/1/damage", {"damage": []}, 404),
        ("/v1/jobs/%ff%00/pause", None, 404),
        ("/v1/users", {"name": "../x"}, 400),
        ("/v1/users", {"name": "admin"}, 400),
        ("/v1/datasets/header", {"dataset": {"job": "../1"}}, 400),
        ("/v1/uploads", {"grid": {}, "slabs": []}, 400),
    ],
    ids=lambda value: ascii(value)[:30],
)
def test_a_bad_request_gets_a_status_and_a_sentence(api, path, body, status):
    answer = api.post(path, body)
    assert answer[0] == status and answer[1]["error"]


@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/jobs/1/amend"])
def test_a_long_file_name_enters_nobodys_queue(api, case, path):
    status, body = api.post(path, {"case": case().read_text(), "file_name": "x" * 900_000})
    assert status == 400 and "at most 256 bytes" in body["error"] and len(body["error"]) < 200


def test_a_request_id_stands_for_one_case_even_after_the_job_is_changed(cluster, case):
    job = cluster.submit(case(), "--request-id", "once")
    cluster.command("extend", job, "--steps", 45)
    assert cluster.submit(case(), "--request-id", "once") == job
    for words in [case("other.toml", flow={"re_bulk": 3000})], [case(), "--workers", 1]:
        refusal = cluster.command("submit", *words, "--request-id", "once", status=2)
        assert f"already made job {job}" in refusal.stderr


def test_a_body_of_unknown_length_and_an_endless_head_are_refused(api):
    assert api.post("/v1/jobs", iter([b"{}"]))[0] == 411
    assert api.get("/v1/jobs", headers={f"X-{n}": "x" * 1000 for n in range(20)})[0] == 400


def test_rows_come_in_the_range_asked_for(api):
    def steps(query):
        return [row["step"] for row in api.get(f"/v1/jobs/1/rows?{query}")[1]["rows"]]

    assert steps("") == list(range(1, 41))
    assert steps("from=7&limit=3") == [7, 8, 9]
    assert steps("from=41&wait=30") == []
    for query in "from=-1", "from=x", "wait=nan", "wait=31":
        assert api.get(f"/v1/jobs/1/rows?{query}")[0] == 400


def test_a_held_save_can_be_read_within_its_bounds(api):
    save = api.post("/v1/jobs/1/hold")[1]["save"]

    def read(y, z, x):
        box = {"y": y, "z": z, "x": x}
        return api.post("/v1/datasets/read", {"dataset": save, "array": "u", "box": box})

    whole = np.frombuffer(read([0, 24], [0, 16], [0, 16])[1]).reshape(24, 16, 16)
    assert np.array_equal(np.frombuffer(read([3, 20], [5, 6], [2, 9])[1]), whole[3:20, 5, 2:9].flat)
    assert read([0, 25], [0, 16], [0, 16])[0] == read([-1, 2], [0, 1], [0, 1])[0] == 400
    assert read([0, 2**32], [0, 2**32], [0, 2**32])[0] == 413

    def stored(shard, *run):
        return api.post("/v1/datasets/read", {"dataset": save, "shard": shard, "bytes": run})

    assert stored(0, 8, 20_000)[1] == stored(0, 0, 30_000)[1][8:20_000]
    for wrong in (-1, 0, 4), (99, 0, 4), (0, -4, 4), (0, 4, 4), (0, 1, 4), (0, 0, 2**25):
        assert stored(*wrong)[0] == 400
    assert stored(0, 0, 2**40)[0] == 413
    status, refusal = api.post("/v1/datasets/header",
                               {"dataset": save, "direct": True, "split": True})
    assert status == 409 and "0.6.0" in refusal["error"]


def test_hundreds_of_long_polls_hold_up_nobody_and_all_end_with_the_job(cluster, api, case):
    job = cluster.submit(case(time={"steps": 10**8}))
    cluster.wait_for(job, "running")
    polls = [api.send("GET", f"/v1/jobs/{job}/rows?from={10**8}&wait=30") for _ in range(200)]
    assert api.post(f"/v1/jobs/{job}/cancel")[0] == 200
    assert {api.receive(poll)[1]["state"] for poll in polls} == {"cancelled"}


def test_metrics_count_the_jobs_and_machines(api):
    lines = api.get("/metrics")[1].decode().splitlines()
    values = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert values["millrace_leader"] == "1"
    assert float(values['millrace_jobs{state="finished"}']) >= 1
    assert sum(float(v) for name, v in values.items() if re.search('role="worker"', name)) == 2


def test_a_local_cluster_listens_on_loopback_and_keeps_its_secrets_from_other_users(cluster):
    for name in "token", "node.key", "coordinator.key":
        assert stat.S_IMODE((cluster.folder / name).stat().st_mode) == 0o600
    (coordinator,) = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"]
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    listening = [fields[1].split(":") for fields in sockets if fields[3] == "0A"]
    for service in "api", "nodes", "etcd_client", "etcd_peer":
        port = int(coordinator[service].split(":")[1])
        hosts = [host for host, bound in listening if int(bound, 16) == port]
        assert hosts and all(host.endswith("7F") for host in hosts)


def test_the_example_in_the_manual_runs(cluster):
    manual = (ROOT / "docs/development/http-api.md").read_text()
    example = re.search("```python\n(.*?)```", manual, re.DOTALL)[1]
    command = [sys.executable, "-c", example, cluster.folder, "1"]
    output = subprocess.check_output(command, text=True)
    assert [line.split()[0] for line in output.splitlines()] == ["finished", *"12345"]
