"""Many users share a real cluster while its workers and its leader are killed.

The full size is MILLRACE_QUEUE_JOBS=200 MILLRACE_QUEUE_WORKERS=12; with -s it prints its figures.
"""

import contextlib
import os
import random
import threading
import time

from api import Api
from cluster import wait_until

JOBS = int(os.environ.get("MILLRACE_QUEUE_JOBS", 20))
WORKERS = int(os.environ.get("MILLRACE_QUEUE_WORKERS", 5))
USERS = JOBS // 5
LEAST_STEPS = 400 if JOBS >= 100 else 100
FAULT_GAP_SECONDS = 20 if JOBS >= 100 else 2


class Client:
    """Finds the leader by itself, and times the requests that it answers."""

    def __init__(self, cluster):
        self.apis = [Api(cluster, node["name"]) for node in cluster.nodes(role="coordinator")]
        self.seconds = {"submit": [], "status": []}

    def call(self, method, path, body=None, token=None, kind=None):
        headers = {"Authorization": f"Bearer {token}"} if token else None

        def attempt():
            api, began = self.apis[0], time.monotonic()
            with contextlib.suppress(OSError):
                code, answer = api.receive(api.send(method, path, body, headers))
                if code != 503:
                    assert code == 200, answer
                    self.seconds.get(kind, []).append(time.monotonic() - began)
                    return [answer]
            self.apis.append(self.apis.pop(0))

        return wait_until(attempt)[0]


def kill_nodes(cluster, done, killed):
    chance = random.Random(2)
    while not done.wait(FAULT_GAP_SECONDS):
        wanted = {"leader": True} if len(killed) % 3 == 1 else {"role": "worker"}
        killed.append(chance.choice(wait_until(lambda: cluster.nodes(**wanted))))
        cluster.kill(killed[-1])
        done.wait(FAULT_GAP_SECONDS / 2)
        cluster.up()


def heavy_tailed(chance, least, most):
    return int(min(least * chance.paretovariate(1.1), most))


def test_every_job_finishes_once_while_workers_and_the_leader_fail(start_cluster, case):
    cluster = start_cluster(workers=WORKERS, coordinators=3)
    client, chance = Client(cluster), random.Random(1)
    tokens = [client.call("POST", "/v1/users", {"name": f"user{n}"})["token"] for n in range(USERS)]
    done, killed, steps = threading.Event(), [], {}
    busy, wasted, healthy = 0, 0, 1e-9
    killer = threading.Thread(target=kill_nodes, args=(cluster, done, killed))
    killer.start()
    try:
        while True:
            if (number := len(steps)) < JOBS:
                length = heavy_tailed(chance, LEAST_STEPS, 10 * LEAST_STEPS)
                path = case(time={"steps": length}, checkpoint={"every_seconds": 2},
                            resources={"workers": heavy_tailed(chance, 1, WORKERS * 3 // 4)})
                body = {"case": path.read_text(), "file_name": "c.toml", "request_id": str(number)}
                token = tokens[number // 5 if number % 5 == 0 else chance.randrange(3)]
                steps[client.call("POST", "/v1/jobs", body, token, "submit")["job"]] = length
            client.call("GET", f"/v1/jobs/{chance.choice(list(steps))}", kind="status")
            jobs = client.call("GET", "/v1/jobs")
            states = [job["state"] for job in jobs]
            assert "failed" not in states
            if states == ["finished"] * JOBS:
                break
            if waiting := [job["wanted_workers"] for job in jobs if job["state"] == "queued"]:
                nodes = [n for n in client.call("GET", "/v1/nodes") if n["role"] == "worker"]
                healthy += sum(node["state"] != "down" for node in nodes)
                busy += sum(node["job"] is not None for node in nodes)
                idle = sum(node["state"] == "idle" for node in nodes)
                wasted += idle if idle >= min(waiting) else 0
            time.sleep(0.2)
    finally:
        done.set()
        killer.join()

    for job, length in steps.items():
        assert [row["step"] for row in cluster.watch(job)] == list(range(1, length + 1))
    assert sum(user["jobs"] for user in cluster.json("usage")) == JOBS
    assert len(cluster.json("usage")) == USERS and killed
    print(f"{len(killed)} nodes killed; while jobs waited, workers were {busy / healthy:.1%} busy,"
          f" and {wasted / healthy:.1%} idle although a waiting job fitted in the idle ones")
    for kind, seconds in client.seconds.items():
        slow = sorted(seconds)[len(seconds) * 99 // 100]
        print(f"{kind}: {1000 * slow:.0f} ms at the 99th percentile of {len(seconds)}")
