"""A cluster of 24 workers or more gives its saves 15 + 5 fragments."""

from test_lost_saves import copies, destroy, holders, results


def test_a_job_goes_on_with_the_same_bits_after_six_losses_twice(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=27)
    unbroken, job = (
        cluster.submit(case(resources={"layout": [1, 2]}, time={"steps": steps}))
        for steps in (40, 20)
    )
    cluster.wait_for(unbroken)
    expected = results(cluster, unbroken, tmp_path / "unbroken")["diagnostics.csv"]
    protection = cluster.wait_for(job)["protection"]
    assert (protection["workers"], protection["racks"]) == (6, 6)
    before = results(cluster, job, tmp_path / "before")

    def destroy_the_owner_and_five_data_fragments():
        names = ["0.shard", *(f"0.fragment-15-{number}" for number in range(5))]
        nodes = [n for n in holders(cluster, job) if any(copies(n, job, name) for name in names)]
        assert len(nodes) == 6
        destroy(cluster, nodes)

    destroy_the_owner_and_five_data_fragments()
    assert results(cluster, job, tmp_path / "after") == before
    cluster.wait_for(job, lambda status: status["protection"]["workers"] == 6)

    destroy_the_owner_and_five_data_fragments()
    cluster.command("extend", job, "--steps", 40)
    cluster.wait_for(job, lambda status: status["state"] == "finished" and status["step"] == 40)
    assert results(cluster, job, tmp_path / "extended")["diagnostics.csv"] == expected
