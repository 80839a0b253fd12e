"""Short freezes of whole workers cost time and nothing else."""
import json
import subprocess
import sys

from cluster import BINARY, ROOT


def test_no_hiccup_causes_an_eviction_or_a_rollback(start_cluster, case):
    cluster = start_cluster(workers=5)
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_seconds": 1},
                              resources={"workers": 4}))
    before = cluster.wait_for(job, lambda status: status["step"] > 0)
    freezer = subprocess.run(
        [sys.executable, ROOT / "benchmarks/hiccups/freeze.py", "--millrace", BINARY,
         "--cluster", cluster.folder, "--rate", "6", "--seconds", "12", "--seed", "1"],
        capture_output=True, check=True)
    assert json.loads(freezer.stdout)["freezes"] > 20
    disturbed = cluster.status(job)
    after = cluster.wait_for(job, lambda status: status["saved_step"] > disturbed["step"])
    assert (after["state"], after["attempt"]) == ("running", before["attempt"])
