"""The span that is averaged, the verdict on it, and reports that compare runs."""

import json
import shutil

import h5py
import numpy as np
import pytest

from cluster import millrace, read_rows, read_summary, write_case

GRID = {"size": [4.0, 2.0, 1.6], "cells": [20, 32, 28], "stretch": 1.8}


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


def test_a_job_ends_once_it_has_converged(converged):
    summary = read_summary(converged)
    statistics = summary["statistics"]
    assert summary["state"] == "finished" and summary["time"] < 3000
    assert statistics["converged"] is True and statistics["time_needed"] == 0
    assert 0 < statistics["re_tau_error"] <= 0.01 * statistics["re_tau"]
    assert statistics["turnovers"] >= 15 and statistics["stress_balance_error"] < 0.04
    rows = [row for row in read_rows(converged)[9::10] if row["time"] >= statistics["first_time"]]
    stress = np.average([row["wall_stress"] for row in rows], weights=[row["dt"] for row in rows])
    assert statistics["re_tau"] == pytest.approx(2800 * stress**0.5, rel=1e-9)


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
    assert status["statistics"] == pytest.approx(summary["statistics"])
    assert "Converged." in cluster.command("status", job).stdout


def figures_in(page):
    data = page.read_text().partition("plots} = ")[2]
    plots = json.JSONDecoder().raw_decode(data)[0]["plots"]
    return {figure["title"]: figure for figure in plots["figures"]}


def test_the_report_has_the_indicator_and_a_spectrogram_that_peaks_at_the_streaks(converged):
    figures = figures_in(converged / "report.html")
    indicator = figures["Indicator of the log law"]["series"][0]
    assert indicator["y"][0] == pytest.approx(indicator["x"][0], rel=0.1)
    figure = figures["Premultiplied spectrogram of uu in z"]
    shades = figure["map"]
    row, column = divmod(shades["pixels"].index(max(shades["pixels"])), shades["columns"])
    assert 80 < np.geomspace(*figure["x"]["range"], shades["columns"])[column] < 260
    assert 8 < np.geomspace(*figure["y"]["range"], shades["rows"])[-1 - row] < 30
