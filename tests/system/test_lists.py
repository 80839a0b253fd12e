"""Filters and pages of jobs and nodes, and orders to several jobs."""

from api import Api
from cluster import wait_until


def test_the_queue_filters_and_several_jobs_go_at_once(start_cluster, case, package):
    cluster = start_cluster(workers=1)
    ada = Api.leader(cluster, cluster.command("user", "add", "ada").stdout.strip())
    endless = case(name="Big é & slow", time={"steps": 10**8})
    cluster.wait_for(ada.post("/v1/jobs", {"case": endless.read_text()})[1]["job"], "running")
    cluster.submit(case(), "--after", 1, "--sweep", "initial.seed=1,2,3,4,5,6,7,8,9,0,10")

    def ids(*filters):
        return cluster.command("queue", "--ids", *filters).stdout.split()

    assert ids("--user", "ada") == ids("--state", "running,failed") == ["1"]
    assert ids("--search", "& big é") == ["1"]
    assert ids("--mine", "--search", "seed=1") == ["2", "12"]
    assert "choose from queued" in cluster.command("queue", "--state", "done", status=2).stderr
    assert "cannot be empty" in cluster.command("queue", "--user", "", status=2).stderr

    assert "there is no job 99" in cluster.command("cancel", 3, 99, 4, status=2).stderr
    assert ids("--state", "cancelled") == ["3", "4"]
    cluster.command("delete", 3, 4, 3)
    python = package.Cluster(cluster.folder)
    python.cancel("12")
    python.cancel([python.job(5), 6])
    python.delete(python.queue(state=["cancelled"]))
    python.delete(python.queue(user="nobody"))
    assert ids() == ["1", "2", "7", "8", "9", "10", "11"]
    assert [node["name"] for node in python.nodes(job=1)] == ["worker-1"]


def test_what_a_large_cluster_sends_by_default_is_bounded(start_cluster):
    cluster = start_cluster(workers=102)
    cluster.kill(cluster.nodes(name="worker-102")[0])
    wait_until(lambda: cluster.json("nodes", "--state", "down"))
    table = cluster.command("nodes").stdout
    workers = [line.split()[0] for line in table.splitlines() if line.startswith("worker-")]
    assert workers[0] == "worker-102" and len(workers) == 100
    assert "100 of 102 workers" in table and "1 down" in table and "coordinator-1" in table
    assert cluster.command("nodes", "--all").stdout.count("\nworker-") == 102
    assert len(cluster.nodes()) == 103

    api = Api.leader(cluster)
    assert api.get("/metrics")[1].count(b"worker_free_disk_bytes{") == 100
    assert api.get("/metrics?all")[1].count(b"worker_free_disk_bytes{") >= 101
    assert api.get("/v1/machines?limit=1001")[0] == 400
