"""An export's variables, precision, chunks and compression."""

from xml.etree import ElementTree

import h5py
import numpy as np
import pytest

from cluster import millrace


def test_chosen_fields_hold_the_values_of_whole_ones(start_cluster, case, tmp_path, package):
    cluster = package.Cluster(start_cluster(workers=2).folder)
    job = cluster.submit(case(
        grid={"size": [5.0, 2.0, 3.0], "cells": [70, 34, 36]}, time={"steps": 2, "dt": 0.01},
        scalars=[{"name": "heat", "bottom_value": 1.0, "top_value": 0.0}],
        output={"snapshot_times": [0.01]}, resources={"workers": 2})).wait()
    whole = job.export(tmp_path / "whole", aligned=True).field()

    def check(results, names, kind):
        with results.field() as field:
            assert set(field.data_vars) == set(names)
            for name in names:
                assert field[name].dtype == field[name].values.dtype == kind
                assert np.array_equal(field[name], whole[name].astype(kind))
        for item in ElementTree.parse(results.folder / "series.xdmf").iter("DataItem"):
            path, dataset = item.text.split(":")
            with h5py.File(results.folder / path) as file:
                assert file[dataset].dtype.itemsize == int(item.get("Precision"))

    out = tmp_path / "out"
    check(job.export(out, aligned=True, chunked=True), whole.data_vars, "f8")
    with h5py.File(out / "final.h5") as file:
        assert file["u"].chunks == (17, 18, 24) and not file["u"].compression
    check(job.export(out, aligned=True, precision="single"), whole.data_vars, "f4")
    millrace("check", out / "final.h5")

    whole["z_y_x_v"] = whole.velocity.sel(component=1)
    some = {"aligned": True, "variables": ["heat", "v"], "precision": "single", "compress": True}
    names = "v", "heat", "z_y_x_v", "z_y_x_heat"
    check(job.export(out, **some), names, "f4")
    with h5py.File(out / "snapshots/step_000000001.h5") as file:
        assert file["v"].compression == "gzip" and file["v"].shuffle
    job.export(out, part="2/2", **some)
    check(job.export(out, part="1/2", **some), names, "f4")
    with h5py.File(out / "final.h5") as file:
        v = file["v"]
        next((out / "final.parts").glob("*.h5")).unlink()
        with pytest.raises(OSError):
            v[...]

    with pytest.raises(package.BadInput, match="choose among u, v, w, p, heat"):
        job.export(tmp_path / "none", variables="q")
    # An archive may hold a snapshot's only copy.
    archive = job.archive(tmp_path / "archive", keep=True)
    job.export(archive.folder, variables="p", precision="single")
    assert archive.field(1).u.dtype == "f8"
