"""A snapshot time that comes too late for its job is named."""

from cluster import Cluster, millrace


def until(end, times):
    return {"time": {"dt": 0.01, "end_time": end}, "output": {"snapshot_times": times}}


def test_a_second_run_names_a_new_snapshot_time_that_has_passed(case, tmp_path):
    millrace("run", case(**until(0.1, [0.02])), "--out", tmp_path / "out")
    done = millrace("run", case(**until(0.2, [0.02, 0.05, 0.15])), "--out", tmp_path / "out")
    assert done.stderr.count("takes no snapshot") == 1
    assert "takes no snapshot at time 0.05" in done.stderr
    assert len(list((tmp_path / "out" / "snapshots").glob("*.h5"))) == 2


def test_amend_names_it_too(case, tmp_path):
    cluster = Cluster(tmp_path / "cluster").up(workers=1, coordinators=1)
    try:
        job = cluster.submit(case(**until(0.1, [0.02])))
        cluster.wait_for(job)
        done = cluster.command("amend", job, case(**until(0.2, [0.02, 0.05])))
        assert "takes no snapshot at time 0.05" in done.stderr
    finally:
        cluster.down()
