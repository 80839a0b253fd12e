"""A release's turbines, maps, ground, local averages and kept copies open whole in this build."""

import pytest

from archives import SITES, opened
from cluster import Cluster, read_rows
from test_stored_data import assert_holds, datasets

FARM, GROUND = "1", "2"


@pytest.fixture(params=sorted(SITES.iterdir()), ids=lambda path: path.name)
def site(request, tmp_path):
    return opened(request.param, tmp_path)


def assert_opens_and_goes_on(cluster, job, old, new):
    cluster.export(job, new)
    patterns = ["final.h5"]
    if old.name == FARM:
        patterns += ["probes.h5", "boxes/*.h5", "snapshots/*.h5"]
        assert_holds(new / "turbines.h5", old / "turbines.h5", 0, ["time", "power", "velocity"])
    for pattern in patterns:
        assert (files := list(old.glob(pattern)))
        for file in files:
            assert_holds(new / file.relative_to(old), file, 0)
    # The farm's means depend on how a release treats its pulsation, of 1%.
    for name in "statistics.h5", "averages_1.h5", "averages_2.h5":
        assert "u_mean" in datasets(old / name)
        assert_holds(new / name, old / name, 1e-2 if old.name == FARM else 1e-11, ["u_mean"])
    before = read_rows(old)
    assert read_rows(new) == before

    cluster.command("extend", job, "--steps", len(before) + 1)
    after = cluster.watch(job)[-1]
    assert after["step"] == len(before) + 1
    for name in "turbulent_energy", "dissipation":
        assert after[name] == pytest.approx(2 * before[-1][name] - before[-2][name], rel=0.01)


def test_stored_jobs_of_a_site_export_what_they_did_and_go_on(site):
    cluster = Cluster(site / "run" / "cluster").up()
    for job in FARM, GROUND:
        assert_opens_and_goes_on(cluster, job, site / "exported" / job, site / f"new-{job}")


def test_stored_kept_copies_go_on_in_another_cluster(site, start_cluster):
    cluster = start_cluster(workers=2)
    places = sorted(path for path in (site / "kept").iterdir() if path.is_dir())
    for was, place in zip((FARM, GROUND), places, strict=True):
        job = cluster.command("unpack", place).stdout.strip()
        assert_opens_and_goes_on(cluster, job, site / "exported" / was, site / f"new-{job}")
