"""The span that is averaged, the verdict on it, and reports that compare runs."""

import json
import shutil
import subprocess

import h5py
import numpy as np
import pytest

from cluster import BINARY, ROOT, figures_in, millrace, read_rows, read_summary, write_case

GRID = {"size": [4.0, 2.0, 1.6], "cells": [20, 32, 28], "stretch": 1.8}
PEAK_OF_CHILD = ("import resource, subprocess, sys; subprocess.run(sys.argv[1:]); "
                 "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)")  # in kB


def run(folder, name, **tables):
    millrace("run", write_case(folder / f"{name}.toml", grid=GRID, **tables), "--out",
             folder / name, "--threads", 1)
    return folder / name


@pytest.fixture(scope="module")
def short(tmp_path_factory):
    return run(tmp_path_factory.mktemp("short"), "short", time={"end_time": 120.0})


@pytest.fixture(scope="module")
def converged(tmp_path_factory):
    return run(tmp_path_factory.mktemp("converged"), "converged",
               time={"end_time": 1e5, "until_converged": 0.01})


def peak_rms_v(folder):
    with h5py.File(folder / "statistics.h5") as file:
        return file["wall_units/folded/vv"][:].max() ** 0.5


def test_the_transition_is_left_out_unless_the_case_gives_a_start(short, converged, tmp_path):
    statistics = read_summary(short)["statistics"]
    assert 25 < statistics["first_time"] == statistics["transient_end"] < 95
    assert peak_rms_v(short) == pytest.approx(peak_rms_v(converged), rel=0.08)
    whole = run(tmp_path, "whole", time={"end_time": 120.0}, statistics={"start_time": 0})
    assert read_summary(whole)["statistics"]["samples"] == read_summary(whole)["steps"] // 10
    assert peak_rms_v(whole) > 1.2 * peak_rms_v(converged)


def test_a_short_average_shows_no_error_bars_and_says_what_it_needs(short):
    statistics = read_summary(short)["statistics"]
    assert statistics["converged"] is False and statistics["re_tau_error"] is None
    assert statistics["turnovers"] < 8 and statistics["time_needed"] > 100
    assert statistics["verdict"].startswith("Not converged")
    with h5py.File(short / "statistics.h5") as file:
        assert np.isnan(file["errors/u_mean"]).all()


def test_a_job_ends_once_it_has_converged(converged, tmp_path):
    summary = read_summary(converged)
    statistics = summary["statistics"]
    assert summary["state"] == "finished" and summary["time"] < 3000
    assert statistics["converged"] is True and statistics["time_needed"] == 0
    assert 0 < statistics["re_tau_error"] <= 0.01 * statistics["re_tau"]
    assert statistics["turnovers"] >= 15 and statistics["stress_balance_error"] < 0.04
    # The last sample's weight takes in the step that would have followed it.
    shutil.copytree(converged, tmp_path / "copy")
    rows = read_rows(run(tmp_path, "copy", time={"steps": summary["steps"] + 1}))
    samples = [(row["wall_stress"], row["dt"] + after["dt"])
               for row, after in zip(rows[9::10], rows[10::10])
               if row["time"] >= statistics["first_time"]]
    stresses, weights = zip(*samples)
    assert statistics["re_tau"] == pytest.approx(
        2800 * np.average(stresses, weights=weights) ** 0.5, rel=1e-9)


def test_running_again_goes_on_only_for_a_smaller_error(converged, tmp_path):
    shutil.copytree(converged, tmp_path / "copy")
    steps = read_summary(converged)["steps"]
    again = run(tmp_path, "copy", time={"end_time": 2e5, "until_converged": 0.01})
    assert read_summary(again)["steps"] == steps
    run(tmp_path, "copy", time={"steps": steps + 50, "until_converged": 1e-4})
    assert read_summary(again)["steps"] == steps + 50
    assert read_summary(again)["statistics"]["converged"] is False


def test_a_queued_job_ends_at_the_same_step_despite_saves_and_can_be_extended(
        converged, start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(grid=GRID, time={"end_time": 1e5, "until_converged": 0.01},
                              checkpoint={"every_steps": 333}))
    status, summary = cluster.wait_for(job), read_summary(converged)
    assert (status["step"], status["progress"]) == (summary["steps"], 1)
    del summary["statistics"]["bulk_velocity"], summary["statistics"]["bulk_velocity_error"]
    assert status["statistics"] == pytest.approx(summary["statistics"])
    assert "converged" in status["reason"] and summary["reason"] == status["reason"]
    shown = cluster.command("status", job).stdout
    assert "Converged." in shown and "converged before time 100000" in shown
    cluster.command("extend", job, "--steps", summary["steps"] + 25)
    status = cluster.wait_for(job)
    assert (status["step"], status["reason"]) == (summary["steps"] + 25, "")
    assert "until_converged" not in status["case"]
    cluster.command("amend", job, "--set", f"time.steps={summary['steps'] + 2000}")
    status = cluster.wait_for(job)
    assert (status["step"], status["end"]["until_converged"]) == (summary["steps"] + 2000, None)


def test_a_stratified_flow_whose_turbulence_dies_says_so_and_is_not_converged(tmp_path):
    case = write_case(tmp_path / "case.toml", grid={"size": [1.0, 2.0, 0.5], "cells": [8, 16, 8]},
                      flow={"re_bulk": 800}, time={"end_time": 1500.0, "until_converged": 0.005},
                      scalars=[{"name": "b", "bottom_value": 0, "top_value": 1, "buoyancy": 0.5}])
    done = millrace("run", case, "--out", tmp_path / "out", "--threads", 1)
    summary = read_summary(tmp_path / "out")
    assert summary["time"] >= 1500 and not summary["statistics"]["converged"]
    assert "the turbulence has died away" in done.stdout
    assert "relaminarising" in summary["warnings"][0]


def test_convection_whose_seeds_disagree_gives_no_error(case, tmp_path):
    sums = []
    for seed in 1, 2, 3:
        path = case(grid={"size": [4.0, 2.0, 4.0], "cells": [16, 16, 16], "stretch": 1.0},
                    flow={"viscosity": 0.0126}, initial={"kind": "rest", "seed": seed},
                    time={"end_time": 1000.0},
                    scalars=[{"name": "b", "buoyancy": 1.0, "noise": 0.01, "bottom_value": 0.5,
                              "top_value": -0.5}])
        out = tmp_path / str(seed)
        millrace("run", path, "--out", out, "--threads", 1, "--workers", 1)
        with h5py.File(out / "statistics.h5") as file:
            assert file.attrs["batches"] > 0 and file.attrs["converged"]
            for name in ("uu", "ww", "vv", "moments/uu_plus_ww", "spectra/x/vv", "moments/pp",
                         "budgets/k/dissipation", "scalars/b/variance", "scalars/b/nusselt"):
                assert np.isfinite(file[name]).all() and np.isnan(file["errors"][name]).all()
                assert "rolls" in file["errors"][name].attrs["withheld"] in file.attrs["verdict"]
            assert np.array_equal(file["moments/uu_plus_ww"], file["uu"][:] + file["ww"][:])
            sums.append(file["moments/uu_plus_ww"][8])
        summary = read_summary(out)
        assert summary["statistics"]["friction_error"] is None
        assert summary["scalars"]["b"]["nusselt_error"] == [None, None]
    assert np.ptp(sums) > 0.02 * max(sums)


@pytest.mark.parametrize("buoyancy", [1e-9, -1e-9])
def test_a_buoyant_flow_that_coasts_has_the_wall_units_of_a_passive_one(short, tmp_path, buoyancy):
    def coasting(name, **more):
        out = run(tmp_path, name, flow={"viscosity": 1 / 2800, "pressure_gradient": 0.0},
                  initial={"kind": "file", "path": str(short / "final.h5")},
                  time={"end_time": 5.0}, statistics={"start_time": 0},
                  scalars=[{"name": "b", "bottom_value": -0.5, "top_value": 0.5, **more}])
        with h5py.File(out / "statistics.h5") as file:
            assert "convection" not in file.attrs["verdict"]
            return [read_summary(out)["statistics"]["turnovers"], *file["wall_units/u_mean"]]

    assert coasting("buoyant", buoyancy=buoyancy) == pytest.approx(coasting("passive"), rel=1e-3)


def test_a_free_mean_flow_has_the_error_of_its_ratio_to_the_friction(tmp_path):
    out = run(tmp_path, "free", flow={"re_tau": 150}, time={"end_time": 20.0},
              statistics={"start_time": 4.0})
    found = read_summary(out)["statistics"]
    assert found["bulk_velocity_error"] >= 0.999 * found["bulk_error"] * found["bulk_velocity"] > 0
    with h5py.File(out / "statistics.h5") as file:
        assert (file["errors/u_mean"][:] >= 0.999 * found["bulk_error"] * file["u_mean"][:]).all()


@pytest.mark.parametrize("wavenumber", [0, np.pi / 2])
def test_a_travelling_wave_is_not_given_as_turbulence(package, tmp_path, recwarn, wavenumber):
    out = run(tmp_path, "wave", time={"steps": 200}, statistics={"start_time": 0, "every_steps": 2},
              walls={"oscillation": {"amplitude": 0.75, "period": 20.0, "wavenumber": wavenumber}})
    travels = wavenumber != 0
    with h5py.File(out / "statistics.h5") as file:
        for name in ("ww", "windows/ww", "wall_units/folded/ww", "flatness/w", "vorticity/xx",
                     "budgets/k/dissipation", "spectra/z/ww", "folded/spectrograms/x/ww",
                     "correlations/z/ww", "spectra_2d/ww", "pdfs/velocity/w"):
            assert np.isnan(file[name]).all() == ("withheld" in file[name].attrs) == travels, name
        for name in "uu", "uv", "moments/pp", "vorticity/zz", "budgets/uu/production":
            assert np.isfinite(file[name]).all()
    package.Results(out).statistics()
    assert any("travelling wave" in str(warning.message) for warning in recwarn) == travels
    millrace("compare", out, "--out", tmp_path / "all.html")
    for page, title in ((out / "report.html", "Budget of turbulent energy"),
                        (out / "report.html", "Premultiplied spectrogram of ww in z"),
                        (tmp_path / "all.html", "Velocity fluctuations: w")):
        assert (title not in figures_in(page)) == ("travelling wave" in page.read_text()) == travels


def test_the_report_has_the_indicator_and_a_spectrogram_that_peaks_at_the_streaks(converged):
    figures = figures_in(converged / "report.html")
    indicator = figures["Indicator of the log law"]["series"][0]
    assert indicator["y"][0] == pytest.approx(indicator["x"][0], rel=0.1)
    figure = figures["Premultiplied spectrogram of uu in z"]
    shades = figure["map"]
    row, column = divmod(shades["pixels"].index(max(shades["pixels"])), shades["columns"])
    assert 80 < np.geomspace(*figure["x"]["range"], shades["columns"])[column] < 260
    assert 8 < np.geomspace(*figure["y"]["range"], shades["rows"])[-1 - row] < 30


@pytest.mark.parametrize("text", [
    "y_plus,u_mean,vv\n1,1,0.01\n100,17,0.64\n",
    '\ufeff"y_plus","u_mean","vv",\r\n1, 1, 1e-2,\r\n100, +17, .64,\r\n,,,\r\n',
    "# Authors: A, B, C, D\n#\n#  y  y+  Umean  R_vv\n#\n 0.1  1  1  0.01\n 0.6  100  17  0.64",
    "% y/delta  y^+  U  v'v'\n% -----\n0.1\t1\t1\t0.01\n0.6\t100\t17\t0.64\n",
    "u_mean,y_plus,vv\n#N/A,1,0.01\n#2,50,0.3\n17,100,0.64\n#N/A,#N/A,#N/A\n",
    "y y_plus u_mean vv\n#DIV/0! 1 NA 0.01\n0.6 100 17 0.64\n",
    'Table 2\rsource,y_plus,u_mean,vv\r"DNS, ""fine""",1,1,0.01\rhot wire,100,17,0.64\r',
    "note\ty_plus\tu_mean\tvv\tnote\nhot wire\t1\t\t0.01\ta, b\n\t100\t17\t0.64\t\n",
    '"y_plus" "u_mean" "vv"\n"1" 1 1 0.01\n"2" 100 17 0.64\n',
    "y_plus;u_mean;vv\n1;1;0.01\n100;17;0.64\n"])
def test_a_comparison_overlays_jobs_and_reference_data(short, converged, tmp_path, text):
    (tmp_path / "a, b.dat").write_bytes(text.encode())
    millrace("compare", short, converged, tmp_path / "a, b.dat", "--out", tmp_path / "all.html")
    figures = figures_in(tmp_path / "all.html")
    first, second, reference = figures["Velocity fluctuations: v"]["series"]
    assert (reference["name"], reference["x"], reference["y"]) == ("a, b.dat", [1, 100], [0.1, 0.8])
    assert max(first["y"]) == pytest.approx(peak_rms_v(short), rel=1e-5)
    assert "error" in second and "error" not in first
    assert len(figures["Velocity fluctuations: u"]["series"]) == 2


@pytest.mark.parametrize("content, complaint", [
    (b"1 2\n3 4\n", "needs a row that names its 2 columns"),
    (b"y_plus,speed\n1,2\n", "has no column to draw"),
    (b"y_plus,uu\n1,2\n3\n", "line 3 has 1 values"),
    (b"y_plus,uu\n1,2\n3,x\n", 'line 3: "x" is not a number'),
    (b"y_plus,uu\n1,2\n#N/A,3\n", "line 3 has values but no y_plus"),
    (b"y_plus;uu\n1,5;2,5\n", "y_plus"),
    ("y_plus,uu\n1,2\n".encode("utf-16"), "not text in UTF-8")])
def test_a_table_that_cannot_be_read_is_refused_with_the_cause(tmp_path, content, complaint):
    (tmp_path / "data.csv").write_bytes(content)
    done = millrace("compare", tmp_path / "data.csv", "--out", tmp_path / "all.html", status=2)
    assert complaint in done.stderr


def test_a_table_of_nothing_but_headings_is_refused_in_little_memory(tmp_path):
    (tmp_path / "data.csv").write_text("y+\n" * 5_000_000)
    done = subprocess.run(["/usr/bin/python3", "-c", PEAK_OF_CHILD, BINARY, "compare",
                           tmp_path / "data.csv", "--out", tmp_path / "all.html"],
                          capture_output=True, text=True)
    assert "no rows of numbers" in done.stderr and int(done.stdout) < 700_000


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs Chromium")
def test_a_comparison_draws_itself_and_keeps_names_as_text(converged, tmp_path):
    reference = tmp_path / "<img src=x>.csv"
    reference.write_text("y_plus,u_mean\n1,1\n100,17\n")
    millrace("compare", converged, reference, "--out", tmp_path / "all.html")
    page = subprocess.run(
        ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={tmp_path}", "--dump-dom",
         (tmp_path / "all.html").as_uri()], capture_output=True, text=True, check=True).stdout
    drawn = page.partition("<script>")[0]
    assert drawn.count("<circle") == 3 and "<polygon" in drawn and "Converged." in drawn
    assert "&lt;img" in drawn and "<img" not in drawn and "NaN" not in drawn


def test_plan_says_whether_an_average_will_have_error_bars():
    def plan(name, *options):
        found = json.loads(millrace("plan", ROOT / "cases" / name, "--json", *options).stdout)
        return found["turnovers"], [each for each in found["warnings"] if "turnovers" in each]

    for name in "demo.toml", "retau5200.toml", "retau10000.toml":
        span, warnings = plan(name)
        assert span > 16 and not warnings
    span, [warning] = plan("retau5200.toml", "--set", "time.end_time=400.0")
    assert span == pytest.approx(8.3, abs=0.05)
    assert not plan("retau5200.toml", "--set", f"time.end_time={warning.split()[-1]}.0")[1]
