"""A job that is packed before its first save takes along all that decides its start."""

from test_continued_flows import sliding


def test_a_packed_branch_is_converted_as_it_would_have_been(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    parent = cluster.submit(case(**sliding([-1, 0], [1, 0]), time={"steps": 5},
                                 scalars=[{"name": "heat", "initial": 5.0}]))
    cluster.wait_for(parent)
    blocker = cluster.submit(case(time={"steps": 10**8}))
    cluster.wait_for(blocker, "running")
    branch = cluster.submit(case(**sliding([-2, 0], [2, 0]), time={"steps": 5},
                                 scalars=[{"name": "Heat"}],
                                 initial={"kind": "job", "job": parent}))
    assert cluster.command("pack", branch, "--out", tmp_path / "pack").stdout.endswith("step 0\n")
    cluster.command("cancel", blocker)
    copy = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    assert cluster.watch(copy) == cluster.watch(branch)
