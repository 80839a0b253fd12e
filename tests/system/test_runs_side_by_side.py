"""`compare` and the Python package give each run and each table its own numbers."""

import h5py
import numpy as np
import pytest

from cluster import figures_in, millrace, read_summary

HEAT = {"name": "heat", "bottom_value": 0.0, "top_value": 1.0}
MEANS = "# y+ U+\n1 1.0\n5 4.8\n15 10.9\n\n"


def compare(tmp_path, *sources, status=0):
    done = millrace("compare", *sources, "--out", tmp_path / "page.html", status=status)
    return figures_in(tmp_path / "page.html") if status == 0 else done.stderr


@pytest.mark.parametrize("heading", ["# y+ R_uu", "y_plus,uu", "% stresses\n% y+ R_uu"])
def test_each_block_of_a_table_has_its_own_heading(tmp_path, heading):
    (tmp_path / "table").write_text(f"{MEANS}{heading}\n2 0.25\n# a remark\n6 4.0\n")
    series = {title: figure["series"][0]
              for title, figure in compare(tmp_path, tmp_path / "table").items()}
    assert series.pop("Mean velocity")["y"] == [1.0, 4.8, 10.9]
    assert [2, 6] in [curve["x"] for curve in series.values()]


@pytest.mark.parametrize("heading", ["# y/h R_uu", "# y/h T", "# y+ R_uu at Re 180"])
def test_a_block_whose_heading_does_not_fit_is_refused(tmp_path, heading):
    (tmp_path / "table").write_text(f"{MEANS}{heading}\n2 0.25\n6 4.0\n")
    assert "line 7 begins another block" in compare(tmp_path, tmp_path / "table", status=2)


@pytest.mark.parametrize("heading", ["% y+ R_uu (wall units)\n% -----", "# YP UU\n#",
                                     "# Reynolds stress in the streamwise direction"])
def test_a_block_under_any_other_comments_is_refused(tmp_path, heading):
    (tmp_path / "table").write_text(f"{MEANS}{heading}\n2 0.25\n6 4.0\n")
    assert "begins another block" in compare(tmp_path, tmp_path / "table", status=2)


def test_a_block_of_unknown_columns_is_named_and_joins_no_other(tmp_path):
    (tmp_path / "table").write_text(f"{MEANS}# Y+ UU\n#\n2 0.25\n6 4.0\n")
    done = millrace("compare", tmp_path / "table", "--out", tmp_path / "page.html")
    assert "not drawn: UU" in done.stderr
    [curve] = figures_in(tmp_path / "page.html")["Mean velocity"]["series"]
    assert (curve["x"], curve["y"]) == ([1, 5, 15], [1.0, 4.8, 10.9])


@pytest.mark.parametrize("table", [
    "# y/h y+ U+\n.01 1 1\n.05 5 4\n# above y+ 30\n.35 35 13\n",
    "# y+ U+\n1 1\n5 4\n# y+ >30\n35 13\n"])
def test_a_remark_on_y_plus_is_no_heading(tmp_path, table):
    (tmp_path / "table").write_text(table)
    assert compare(tmp_path, tmp_path / "table")["Mean velocity"]["series"][0]["y"] == [1, 4, 13]


def test_a_scalar_that_does_not_fold_is_compared_too(case, tmp_path):
    for name, flux in ("alike", 1e-3), ("unlike", 2e-3):
        scalar = {"name": "heat", "bottom_flux": 1e-3, "top_flux": flux}
        millrace("run", case(scalars=[scalar]), "--out", tmp_path / name)
    figures = compare(tmp_path, tmp_path / "alike", tmp_path / "unlike")
    assert {len(figures[title]["series"]) for title in figures if "heat" in title} == {2}


@pytest.mark.parametrize("order", [1, -1])
def test_a_member_of_a_sweep_has_nan_for_what_it_lacks(package, case, tmp_path, order):
    members = [package.run(case(scalars=[HEAT | {"buoyancy": buoyancy}]), tmp_path / str(buoyancy))
               for buoyancy in (0.0, 0.04)]
    length = package.open_sweep(members[::order], "walls").obukhov_length
    assert np.isnan(length.sel(buoyancy=0)).all() and np.isfinite(length.sel(buoyancy=0.04)).all()


def test_the_error_that_ends_a_member_is_no_swept_key(package, case, tmp_path):
    members = []
    for reynolds, error in (2800, 0.01), (3500, 0.005):
        path = case(flow={"re_bulk": reynolds}, time={"end_time": 3.0, "until_converged": error})
        members.append(package.run(path, tmp_path / str(reynolds)))
    assert package.open_sweep(members).u_mean.dims[0] == "re_bulk"
    curves = compare(tmp_path, tmp_path / "2800", tmp_path / "3500")["Mean velocity"]["series"]
    assert "until_converged" not in str(curves)


def test_python_warns_of_a_scalar_that_the_start_lacks(package, case, tmp_path):
    package.run(case(), tmp_path / "parent")
    path = case(scalars=[HEAT], initial={"kind": "file", "path": "parent/final.h5"})
    with pytest.warns(UserWarning, match='no scalar "heat"'):
        package.run(path, tmp_path / "child")


@pytest.mark.parametrize("reynolds, drive", [
    ("re_bulk", "bulk_velocity"), ("re_tau", "pressure_gradient")])
def test_setting_the_viscosity_keeps_the_drive(case, tmp_path, reynolds, drive):
    path = case(flow={reynolds: 100}, scalars=[HEAT], time={"steps": 1})
    millrace("run", path, "--out", tmp_path / "out", "--set", "flow.viscosity=0.02")
    flow = read_summary(tmp_path / "out")["settings"]["flow"]
    assert (flow["viscosity"], flow[drive]) == (0.02, 1)


def convect(case, folder, viscosity):
    heat = {"name": "heat", "buoyancy": 1.0, "bottom_value": 1.0, "top_value": 0.0, "noise": 0.01}
    millrace("run", case(flow={"viscosity": viscosity}, scalars=[heat], initial={"kind": "rest"},
                         time={"steps": 30}), "--out", folder)
    return folder


def test_compare_of_convection(case, tmp_path):
    folders = [convect(case, tmp_path / str(viscosity), viscosity) for viscosity in (0.01, 0.02)]
    figures = compare(tmp_path, *folders)
    for place, folder in enumerate(folders):
        with h5py.File(folder / "statistics.h5") as file:
            for title, path in (("Variance of v", "vv"), ("Profile of heat", "scalars/heat/mean"),
                                ("Upward flux of heat: total", "scalars/heat/total_flux")):
                curve = figures[title]["series"][place]
                assert curve["name"] == f"flow.viscosity = {folder.name}"
                np.testing.assert_allclose([curve["x"], curve["y"]], [file["y"], file[path]], 1e-5)
    table = folders[0] / "statistics.csv"
    table.write_text(table.read_text()[:-100])
    assert "statistics.csv is damaged" in compare(tmp_path, *folders, status=2)


def test_convection_is_compared_with_a_sheared_flow_in_the_units_that_both_have(case, tmp_path):
    (tmp_path / "table").write_text(MEANS)
    millrace("run", case(scalars=[HEAT]), "--out", tmp_path / "sheared")
    figures = compare(tmp_path, tmp_path / "table", convect(case, tmp_path / "still", 0.01),
                      tmp_path / "sheared")
    for title, colours in ("Profile of heat", [1, 2]), ("Mean velocity", [0, 2]):
        assert [curve["colour"] for curve in figures[title]["series"]
                if "guide" not in curve] == colours
    assert "Profile of heat" not in compare(tmp_path, tmp_path / "sheared")
