"""A worker's name belongs to one process at a time."""

from cluster import background, wait_until


def test_a_second_worker_with_a_name_in_use_is_refused_and_harms_no_job(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(time={"steps": 10**8}, resources={"workers": 2}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    (holder,) = cluster.nodes(name="worker-1")

    refused = cluster.command("worker", "--name", "worker-1", "--data", tmp_path / "new", status=2)
    assert f"worker-1 is already running at {holder['address']}" in refused.stderr
    step = cluster.status(job)["step"]
    assert cluster.wait_for(job, lambda status: status["step"] > step)["attempt"] == 1
    assert cluster.nodes(name="worker-1")[0]["pid"] == holder["pid"]


def test_a_new_machine_takes_the_name_of_one_that_has_died(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.kill(cluster.nodes(name="worker-1")[0])
    words = "--cluster", cluster.folder, "--name", "worker-1", "--data", tmp_path / "new"
    with background("worker", *words) as successor:
        wait_until(lambda: cluster.nodes(name="worker-1", state="idle", pid=successor.pid))
