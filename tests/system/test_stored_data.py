"""What a released build stored opens whole in this one. store_a_release.py makes the archives."""

import json
import re
import shutil

import h5py
import numpy as np
import pytest

from api import Api
from archives import STORED, STUDIES, as_if_in_place, opened
from cluster import Cluster, millrace, read_rows, read_summary

RUN, PAUSED, CUT_OFF, QUEUED = "1", "2", "3", "4"
SERIES = "probes.h5", "planes/x_1.h5", "planes/y_1.h5"
# These are round-off, or a small difference of large terms, so another build need not repeat them.
NOISY_COLUMNS = "max_divergence", "energy_residual"
# 0.1.0 formed these wrongly from the stored sums, or gave errors for runs too short to have any.
CORRECTED = re.compile(r"errors/|(flatness|skewness)/v$|/(dissipation|viscous_diffusion)$")


@pytest.fixture(params=sorted(STORED.glob("*.tar.xz")), ids=lambda path: path.name)
def stored(request, tmp_path):
    return opened(request.param, tmp_path)


@pytest.fixture(params=sorted(STUDIES.iterdir()), ids=lambda path: path.name)
def study(request, tmp_path):
    return opened(request.param, tmp_path)


def datasets(path):
    found = {}
    with h5py.File(path) as file:
        file.visititems(
            lambda name, item: found.update({name: item[()]}) if hasattr(item, "shape") else None)
    return found


def mended_in(old):
    """The relative changes that are allowed in results which releases up to 78634f5 formed wrongly.
    None leaves one out."""
    settings, mended = read_summary(old)["settings"], {}
    walls = settings.get("walls", {})
    if walls.get("bottom_velocity") != walls.get("top_velocity"):
        # They averaged the stress's size, and not the stress.
        mended |= {"^wall_units/": 1e-5}
    if walls.get("oscillation"):
        mended |= {"surface_layer/": 5e-3, "(walls/stress_z|wall_shear/z)$": None}
    if any(isinstance(value, list) for scalar in settings.get("scalars", [])
           for value in scalar["values"]):
        mended |= {"/nusselt$": None}
    return mended


def assert_holds(path, old_path, tolerance, names=None, mended={}):
    old = datasets(old_path)
    assert old
    with h5py.File(path) as file:
        new = {name: file[name][()]
               for name in names or [name for name in old if not CORRECTED.search(name)]}
    for name in new:
        scale = np.nanmax(np.abs(old[name]), initial=1)
        allowed = [tolerance] + [mended[kind] for kind in mended if re.search(kind, name)]
        assert np.shape(new[name]) == np.shape(old[name])
        if None not in allowed:
            np.testing.assert_allclose(new[name], old[name], 0, max(allowed) * scale, err_msg=name)


def assert_went_on(new, stored, *files):
    """Fields or series, of a job that was stored at step 40. Earlier releases wrote p as it was
    half a step before, so later steps must have the p of a run that this build made throughout."""
    anew = stored / "anew"
    has_our_start = not read_summary(stored / "run")["lineages"][0]["build"].startswith("0.1.0+")
    if has_our_start and not anew.exists():
        millrace("run", stored / "long.toml", "--out", anew, "--workers", 4, "--threads", 1)
    for file in files:
        assert_holds(new / file, stored / "reference" / file, 2e-6, mended={"^p$": 4e-3})
        old = datasets(stored / "reference" / file)
        if "p" not in old:
            continue
        with h5py.File(new / file) as ours:
            p = ours["p"][()]
        theirs = old["step"] <= 40 if "step" in old else np.full(len(old["p"]), False)
        np.testing.assert_allclose(p[theirs], old["p"][theirs], 0, 2e-6)
        if has_our_start:  # the two builds took the first 40 steps with other errors in time
            np.testing.assert_allclose(p[~theirs], datasets(anew / file)["p"][~theirs], 0, 3e-6)


def assert_same_results(new, old, count):
    files = [path.relative_to(old) for path in old.rglob("*.h5")]
    assert len(files) == count
    for file in files:
        assert_holds(new / file, old / file, 1e-11 if file.name == "statistics.h5" else 0,
                     mended=mended_in(old))
    assert [{name: row[name] for name in was} for row, was in zip(read_rows(new), read_rows(old))] \
        == read_rows(old)
    for key in "state", "steps", "time", "case", "layout":
        assert read_summary(new)[key] == read_summary(old)[key]


def start(stored, is_copy=True):
    """A copy may be a backup, which only a worker that has its note can vouch for."""
    cluster = Cluster(stored / "run" / "cluster")
    silent = [f"worker-{number}" for number in range(1, 5) if is_copy and not (
        cluster.folder / "nodes" / f"worker-{number}" / "testimony.json").exists()]
    up = millrace("cluster", "up", "--dir", cluster.folder)
    awaited = (up.stdout + up.stderr).partition("waits to hear from")[2].partition(".")[0]
    assert re.findall(r"worker-\d", awaited) == silent
    if silent:
        cluster.command("cluster", "accept-loss")
    return cluster


def start_as_ada(stored, is_copy=True):
    cluster = start(stored, is_copy)
    for name in "ca.pem", "cluster.json":
        shutil.copy(cluster.folder / name, stored / "ada")
    return Cluster(stored / "ada")


@pytest.mark.parametrize("lost_worker", [None, "in place", "of a copy"])
def test_a_stored_job_exports_what_it_did(stored, lost_worker):
    cluster = Cluster(stored / "run" / "cluster")
    if lost_worker:
        shutil.rmtree(cluster.folder / "nodes" / "worker-2")
    if lost_worker == "in place":
        as_if_in_place(stored)
    ada = start_as_ada(stored, is_copy=lost_worker != "in place")
    old, new = stored / "run", ada.export(RUN, stored / "exported")
    assert_same_results(new, old, 7)
    viscous = [sum(datasets(folder / "statistics.h5")[f"budgets/k/{term}"]
                   for term in ("dissipation", "viscous_diffusion")) for folder in (new, old)]
    np.testing.assert_allclose(*viscous, 0, 1e-12)


def test_a_stored_job_is_judged_anew_wherever_its_verdict_is_shown(tmp_path):
    stored = opened(STORED / "0.4.0.tar.xz", tmp_path)
    ada = start_as_ada(stored)
    shown = json.loads(ada.command("status", RUN, "--json").stdout)["statistics"]
    exported = read_summary(ada.export(RUN, stored / "exported", "--no-fields"))["statistics"]
    assert "re_tau" in shown and shown.items() <= exported.items()
    api = Api.leader(Cluster(stored / "run" / "cluster"))
    assert api.get(f"/v1/jobs/{RUN}")[1]["statistics"]["outdated"]
    assert api.get(f"/v1/jobs/{RUN}/plots")[1]["statistics"] == shown


def test_a_stored_job_is_packed_and_exported_by_parts(stored, start_cluster):
    start_as_ada(stored).command("pack", RUN, "--out", stored / "pack")
    Cluster(stored / "run" / "cluster").down()
    cluster = start_cluster(workers=4, folder="another")
    job = cluster.command("unpack", stored / "pack").stdout.strip()
    for part in "1/3", "2/3", "3/3":
        cluster.export(job, stored / "parts", "--part", part)
    with h5py.File(stored / "parts" / "final.h5") as new, \
            h5py.File(stored / "run" / "final.h5") as old:
        assert all(np.array_equal(new[name], old[name]) for name in old)
    cluster.command("extend", job, "--steps", 45)
    assert len(cluster.watch(job)) == 45


def test_a_stored_run_goes_on_as_its_own_build_would_have(stored):
    before = read_rows(stored / "run")
    cluster = start(stored)
    for job in CUT_OFF, QUEUED:
        cluster.command("cancel", job)
    millrace("run", stored / "long.toml", "--out", stored / "run")

    rows, reference = read_rows(stored / "run"), read_rows(stored / "reference")
    assert len(rows) == len(reference) == 80
    for name in reference[0]:
        assert [row[name] for row in rows[:40]] == [row[name] for row in before]
        if name not in NOISY_COLUMNS:
            assert [row[name] for row in rows] == pytest.approx(
                [row[name] for row in reference], rel=1e-4)
    # The two releases' steps differ by their errors in time.
    assert_went_on(stored / "run", stored, "final.h5", *SERIES, "planes/z_1.h5")
    assert_holds(stored / "run" / "statistics.h5", stored / "reference" / "statistics.h5", 1e-7,
                 ["u_mean", "uu", "vv", "ww", "uv", "spectra/x/uu", "budgets/k/production"])
    assert_holds(stored / "run" / "statistics.h5", stored / "reference" / "statistics.h5", 2e-6,
                 ["spectra/x/pp"])
    assert [path.name for path in (stored / "run" / "snapshots").glob("*.h5")] == [
        "step_000000015.h5"]


def test_a_copied_run_whose_workers_kept_no_notes_says_how_to_go_on(tmp_path):
    stored = opened(STORED / "0.1.0.tar.xz", tmp_path)
    export = "export", stored / "run", "--out", stored / "exported"
    *_, order, first, option = re.findall("`(?:millrace )?(.*?)`",
                                          millrace(*export, status=1).stderr)
    millrace(*first.split())
    millrace(*order.split(), *option.split())
    millrace(*export)
    assert_same_results(stored / "exported", stored / "run", 7)


def assert_stranded(status, was):
    assert "--new-realisation" in status["reason"] and was["build"] in status["reason"]
    # Going back to that build is no cure, so nothing may advise it.
    assert status["shown_by"] is None and "old build" not in status["reason"]
    assert not any("build" in warning for warning in status["warnings"])
    assert status["saved_step"] == was["saved_step"]


@pytest.mark.parametrize("is_copy", [False, True])
def test_stored_jobs_that_were_paused_running_or_queued_all_finish(stored, request, is_copy):
    is_first_release = request.node.callspec.params["stored"].name.startswith("0.1.0")
    if not is_copy:
        as_if_in_place(stored)
    ada = start_as_ada(stored, is_copy)
    was = {job["job"]: job for job in json.loads((stored / "queue.json").read_text())}
    assert [was[job]["state"] for job in (PAUSED, CUT_OFF, QUEUED)] == [
        "paused", "running", "queued"]
    assert ada.status(PAUSED)["saved_step"] == was[PAUSED]["saved_step"] > 0
    assert ada.status(CUT_OFF)["step"] >= was[CUT_OFF]["step"]
    ada.command("resume", PAUSED, status=2)  # it is not hers
    Cluster(stored / "run" / "cluster").command("resume", PAUSED)
    # It was cut off with steps unsaved, which can be computed again unless 0.1.0 took them.
    cut_off = ada.wait_for(CUT_OFF, lambda status: "--new-realisation" in status["reason"]
                           or status["state"] == "finished")
    if is_first_release:
        assert_stranded(cut_off, was[CUT_OFF])
        Cluster(stored / "run" / "cluster").command("resume", CUT_OFF, "--new-realisation")
    else:
        assert (cut_off["state"], cut_off["breaks"]) == ("finished", [])

    for job, steps in (PAUSED, 600), (CUT_OFF, 1500), (QUEUED, 10):
        rows = ada.watch(job)
        assert [row["step"] for row in rows] == list(range(1, steps + 1))
        assert np.diff([row["time"] for row in rows]) == pytest.approx(
            [row["dt"] for row in rows[1:]])
        assert max(row["max_divergence"] for row in rows) < 1e-11
        # Past the start's transient, a field that was restored wrongly would show as a jump.
        stress = [row["wall_stress"] for row in rows]
        assert stress[51:] == pytest.approx(stress[50:-1], rel=0.05)

    # It was pinned to 1 x 4 pencils in y and z, and 8 cells in z are too few for 4 upright ones.
    assert ada.status(QUEUED)["layout"] == [2, 2]
    text = (stored / "queued.toml").read_text()
    if is_first_release:
        (stored / "queued.toml").write_text(
            text.replace("[1, 4]", "[2, 2]").replace("[flow]", "[flow]\nframe_velocity = 0.8"))
    # The stored upload, and a new one of the file that it came from, are the same field.
    again = ada.submit(stored / "queued.toml")
    assert int(again) > 100_000 if is_copy else again == "5"
    assert [row["turbulent_energy"] for row in ada.watch(again)] == pytest.approx(
        [row["turbulent_energy"] for row in ada.watch(QUEUED)])


def test_a_stored_study_is_read_from_its_fragments_and_its_unpacking_goes_on(study):
    cluster = Cluster(study / "run" / "cluster").up()
    assert cluster.command("unpack", study / "pack", "--part", "1/2").stdout.strip() == "2"
    if read_summary(study / "run")["build"].startswith("0.1.0+"):
        # It kept no record of a dataset until all its shards had come.
        cluster.command("unpack", study / "pack", "--part", "2/2")
    assert_same_results(cluster.export("2", study / "unpacked"), study / "run", 6)
    cluster.down()
    for worker in "worker-1", "worker-2", "worker-3":
        shutil.rmtree(cluster.folder / "nodes" / worker)
    cluster.up()
    assert_same_results(cluster.export(RUN, study / "exported"), study / "run", 6)


def test_a_stored_pack_goes_on_as_its_own_build_would_have(study, start_cluster):
    cluster = start_cluster(workers=4)
    job = cluster.command("unpack", study / "pack").stdout.strip()
    cluster.command("extend", job, "--steps", 80)
    rows, reference = cluster.watch(job), read_rows(study / "reference")
    assert len(rows) == 80
    for name in reference[0].keys() - NOISY_COLUMNS:
        assert [row[name] for row in rows] == pytest.approx(
            [row[name] for row in reference], rel=1e-4), name
    new = cluster.export(job, study / "exported")
    assert_went_on(new, study, "final.h5", *SERIES)
    assert_holds(new / "statistics.h5", study / "reference" / "statistics.h5", 1e-7,
                 ["u_mean", "vv", "uv", "scalars/heat/mean", "scalars/heat/variance"])


def test_stored_exports_are_read_and_added_to(study):
    cluster = Cluster(study / "run" / "cluster").up()
    millrace("check", study / "parts" / "final.h5")
    millrace("compare", study / "run", study / "parts", "--out", study / "page.html")
    millrace("inflow", study / "run", "--out", study / "inflow.bts", "--height", 500, "--hub", 90,
             "--speed", 8)
    start = ["--set", "initial.kind=file", "--set", f"initial.path={study}/run/final.h5"]
    first = cluster.watch(cluster.submit(study / "short.toml", *start))[0]
    for name in "turbulent_energy", "heat_mean":
        assert first[name] == pytest.approx(read_rows(study / "reference")[40][name], rel=0.01)

    cluster.command("extend", RUN, "--steps", 80)
    cluster.command("archive", RUN, "--out", study / "archive")
    (archived,) = (study / "archive").iterdir()
    assert_went_on(archived, study, *SERIES)
    for part in "1/2", "2/2":
        cluster.export(RUN, study / "parts", "--part", part)
    assert_went_on(study / "parts", study, "final.h5")
