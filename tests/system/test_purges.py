"""Files that vanish from the workers' folders are rebuilt, and do not count meanwhile."""

import os

from cluster import wait_until
from test_lost_saves import copies, holders, results


def test_purged_files_are_rebuilt_or_else_do_not_count(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=6)
    job = cluster.submit(case(), "--workers", 2)
    cluster.wait_for(job)
    before = results(cluster, job, tmp_path / "before")
    nodes = holders(cluster, job)

    def sizes():
        return {path: path.stat().st_size for node in nodes for path in copies(node, job)}

    whole = sizes()
    for path in copies(nodes[0], job):
        path.unlink()
    os.truncate(copies(nodes[1], job, "*.shard")[0], 5000)
    copies(nodes[2], job)[0].write_bytes(b"")
    # The background check would take a minute.
    wait_until(lambda: sizes() == whole, 25)
    cluster.wait_for(job, lambda status: status["protection"]["workers"] == 3)
    assert results(cluster, job, tmp_path / "after") == before

    for path in whole:
        path.unlink()
    cluster.wait_for(job, lambda status: status["protection"]["workers"] < 0, 25)
