"""The results of flows with scalars, forces and other walls: exact solutions, and NumPy."""

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import figures_in, millrace, read_summary
from textbook import X, Z, Snapshot, between, mean, mirrored, prime, to_centres


def run(folder, text):
    (folder / "case.toml").write_text(text)
    millrace("run", folder / "case.toml", "--out", folder / "out", "--threads", 1)
    return folder / "out"


def laminar(folder, tables, height=2, end=60, statistics=""):
    return run(folder, f"""
        [grid]
        size = [1.0, {height}, 1.0]
        cells = [4, 64, 4]
        stretch = 1.0
        [initial]
        kind = "rest"
        [time]
        end_time = {end}
        dt = 0.02
        [statistics]
        start_time = {end - 8}
        {statistics}
        {tables}""")


def titles_in(folder):
    return set(figures_in(folder / "report.html"))


def test_couette_flow_with_conduction(tmp_path):
    out = laminar(tmp_path, """
        [flow]
        viscosity = 0.1
        pressure_gradient = 0
        [walls]
        bottom_velocity = [-0.6, -0.8]
        top_velocity = [0.6, 0.8]
        [[scalars]]
        name = "heat"
        prandtl = 0.5
        bottom_value = 300
        top_value = 304
        buoyancy = 0.01""")
    summary = read_summary(out)
    walls, heat = summary["walls"], summary["scalars"]["heat"]
    assert walls["stress_x"] == pytest.approx([0.06, -0.06], rel=1e-6)
    assert walls["stress_z"] == pytest.approx([0.08, -0.08], rel=1e-6)
    assert walls["power"] == pytest.approx([0.1, 0.1], rel=1e-6)
    assert summary["statistics"]["re_tau"] == pytest.approx(10**0.5, rel=1e-6)
    assert heat["wall_flux"] == pytest.approx([-0.4, 0.4], rel=1e-6)
    assert heat["nusselt"] == pytest.approx([1, 1], rel=1e-6)
    assert walls["obukhov_length"] == pytest.approx(2 * [0.1**1.5 / (0.4 * 0.01 * 0.4)], rel=1e-6)
    assert not summary["warnings"]
    with h5py.File(out / "statistics.h5") as file:
        y_plus = file["wall_units/y_plus"][:]
        np.testing.assert_allclose(file["wall_units/moments/speed"], y_plus, rtol=1e-6)
        np.testing.assert_allclose(file["wall_units/scalars/heat/from_wall"], y_plus / 2, rtol=1e-6)
        assert "folded" not in file


def test_an_open_channel_has_one_wall_and_a_heated_one_its_nusselt_number(tmp_path):
    out = laminar(tmp_path, """
        [flow]
        viscosity = 0.1
        pressure_gradient = 1
        [walls]
        top = "free-slip"
        [[scalars]]
        name = "heat"
        bottom_value = 0
        source = 1""", height=1)
    summary = read_summary(out)
    assert summary["statistics"]["re_tau"] == pytest.approx(10, rel=1e-5)
    assert summary["walls"]["stress_x"] == pytest.approx([1, 0], rel=1e-5)
    assert summary["statistics"]["stress_balance_error"] < 1e-5
    # The scalar is the same parabola as u, whose flow-weighted mean is 4.
    assert summary["scalars"]["heat"]["nusselt"] == pytest.approx([5, 0], rel=1e-3)


def test_the_stress_of_an_ekman_layer_is_turned_by_45_degrees(tmp_path):
    out = laminar(tmp_path, """
        [flow]
        viscosity = 0.02
        rotation = [0, 1.0, 0]
        geostrophic_wind = [0.0, 1.0]
        [walls]
        top = "free-slip"
        """, height=1, end=200)
    summary = read_summary(out)
    assert abs(summary["walls"]["veer"][0]) == pytest.approx(45, abs=0.3)
    assert summary["statistics"]["re_tau"] == pytest.approx(0.2**0.5 / 0.02, rel=3e-3)
    assert summary["statistics"]["stress_balance_error"] < 1e-3


def test_the_error_of_the_stress_balance_stays_when_a_case_is_turned(tmp_path):
    errors = []
    for name, velocity in ("x", [1.0, 0.0]), ("z", [0.0, 1.0]):
        (tmp_path / name).mkdir()
        out = laminar(tmp_path / name, f"""
            [flow]
            viscosity = 0.02
            pressure_gradient = 0
            [walls]
            top_velocity = {velocity}""", end=10)
        errors.append(read_summary(out)["statistics"]["stress_balance_error"])
    assert errors[1] == pytest.approx(errors[0], rel=1e-3)


def test_the_eddies_of_a_flow_along_z_close_its_stress_balance(tmp_path):
    out = run(tmp_path, """
        grid = { size = [3.0, 2.0, 6.0], cells = [16, 32, 16], stretch = 1.3 }
        flow = { viscosity = 1e-3, pressure_gradient = 0 }
        walls = { bottom_velocity = [0, -1], top_velocity = [0, 1] }
        initial.kind = "synthetic"
        time.end_time = 1000.0
        statistics.start_time = 200.0""")
    statistics = read_summary(out)["statistics"]
    assert statistics["re_tau"] > 50 and 1e-4 < statistics["stress_balance_error"] < 0.05


@pytest.mark.parametrize("keys", [
    "bottom_value = [[100.0, 1.0], [110.0, 100.0]]", "bottom_value = [[0.0, 9.0], [2.0, 1.0]]",
    "bottom_value = 1.0, initial = 9.0"])
def test_turnovers_follow_the_walls_within_the_span(tmp_path, keys):
    turnovers = []
    for name, heat in ("plain", "bottom_value = 1.0"), ("other", keys):
        (tmp_path / name).mkdir()
        out = run(tmp_path / name, f"""
            grid = {{ size = [4.0, 2.0, 4.0], cells = [4, 12, 4], stretch = 0 }}
            flow.viscosity = 0.01
            scalars = [{{ name = "heat", top_value = 0.0, buoyancy = 1.0, {heat} }}]
            initial.kind = "rest"
            time = {{ end_time = 12.0, dt = 0.04 }}
            statistics.start_time = 4.0""")
        turnovers.append(read_summary(out)["statistics"]["turnovers"])
    assert turnovers[1] == pytest.approx(turnovers[0]) and turnovers[0] > 0


@pytest.mark.parametrize("end, window", [(12.0, 1.0), (12.2, 1.0), (12.0, 4.0)])
def test_a_cooling_lid_has_the_turnovers_of_a_source_of_its_rate(tmp_path, end, window):
    turnovers = []
    for name, heat in (("source", "top_value = 0.0, source = 0.01"),
                       ("ramp", "top_value = [[0.0, 0.0], [100.0, -1.0]]")):
        (tmp_path / name).mkdir()
        out = run(tmp_path / name, f"""
            grid = {{ size = [4.0, 2.0, 4.0], cells = [4, 12, 4], stretch = 0 }}
            flow.viscosity = 0.01
            scalars = [{{ name = "heat", initial = 0.0, buoyancy = 1.0, {heat} }}]
            initial.kind = "rest"
            time = {{ end_time = {end}, dt = 0.04 }}
            statistics = {{ start_time = 4.0, window = {window} }}""")
        turnovers.append(read_summary(out)["statistics"]["turnovers"])
    assert turnovers[1] == pytest.approx(turnovers[0]) and turnovers[0] > 0


def test_turnovers_under_a_cycling_wall_do_not_go_with_the_window(tmp_path):
    turnovers = []
    for window in 0.5, 4.0, 8.0:
        (tmp_path / str(window)).mkdir()
        wall = [[2.0 * n, float(n % 2)] for n in range(11)]
        out = run(tmp_path / str(window), f"""
            grid = {{ size = [4.0, 2.0, 4.0], cells = [4, 12, 4], stretch = 0 }}
            flow.viscosity = 0.01
            scalars = [{{ name = "heat", initial = 0.0, buoyancy = 1.0, bottom_value = {wall} }}]
            initial.kind = "rest"
            time = {{ end_time = 20.0, dt = 0.02 }}
            statistics = {{ start_time = 4.0, window = {window} }}""")
        turnovers.append(read_summary(out)["statistics"]["turnovers"])
    assert turnovers == pytest.approx([turnovers[0]] * 3, rel=0.1) and turnovers[0] > 0


def test_a_span_that_does_not_fold_leaves_no_earlier_folded_table(tmp_path):
    for end, folds in (10, True), (20, False):
        out = run(tmp_path, f"""
            grid = {{ size = [1.0, 2.0, 1.0], cells = [4, 16, 4] }}
            flow.re_bulk = 100
            time.end_time = {end}
            statistics.start_time = 0
            [[scalars]]
            name = "heat"
            bottom_value = [[12.0, 0.0], [20.0, 0.5]]
            top_value = 1.0
            buoyancy = 0.01""")
        assert (out / "statistics_folded.csv").exists() == folds


def test_oscillating_walls_spend_the_power_of_a_stokes_layer(tmp_path):
    out = laminar(tmp_path, """
        [flow]
        viscosity = 0.02
        pressure_gradient = 0
        [walls]
        oscillation = { amplitude = 0.5, period = 2.0 }""", statistics="every_steps = 1")
    power = 0.5**2 / 2 * (0.02 * np.pi / 2) ** 0.5
    assert read_summary(out)["walls"]["power"] == pytest.approx([power, power], rel=0.01)


def test_a_canopy_counts_towards_the_friction_and_the_balance(tmp_path):
    out = laminar(tmp_path, """
        [flow]
        viscosity = 0.1
        pressure_gradient = 1
        [walls]
        top = "free-slip"
        [canopy]
        height = 0.3
        drag = 2.0""", height=1)
    statistics = read_summary(out)["statistics"]
    assert statistics["re_tau"] == pytest.approx(10, rel=1e-4)
    assert statistics["stress_balance_error"] < 1e-4
    with h5py.File(out / "statistics.h5") as file:
        assert file["stress/canopy"][0] > 0.3
        np.testing.assert_allclose(file["stress/total"], -file["y"][:], atol=1e-4)


def test_convection_has_no_wall_units_and_converges_by_its_nusselt_number(tmp_path):
    out = run(tmp_path, """
        [grid]
        size = [4.0, 2.0, 0.2]
        cells = [32, 32, 4]
        [flow]
        viscosity = 0.02828427
        pressure_gradient = 0
        [initial]
        kind = "rest"
        [[scalars]]
        name = "heat"
        bottom_value = 0.5
        top_value = -0.5
        buoyancy = 1
        noise = 0.01
        [time]
        end_time = 5000
        until_converged = 0.001""")
    summary = read_summary(out)
    assert summary["statistics"]["converged"] and summary["time"] < 1000
    # Steady rolls at a Rayleigh number of 10,000.
    assert summary["scalars"]["heat"]["nusselt"] == pytest.approx([2.65, 2.65], rel=0.03)
    with h5py.File(out / "statistics.h5") as file:
        assert "wall_units" not in file
        np.testing.assert_allclose(file["folded/scalars/heat/total_flux"],
                                   summary["scalars"]["heat"]["wall_flux"][0], rtol=1e-3)
    assert {"Upward flux of heat", "Variances"} <= titles_in(out)


def test_a_scalars_statistics_planes_and_probes_are_those_of_its_field(tmp_path):
    out = run(tmp_path, """
        [grid]
        size = [4.0, 2.0, 2.0]
        cells = [21, 24, 18]
        stretch = 1.5
        [flow]
        re_bulk = 2800
        [[scalars]]
        name = "dust"
        bottom_flux = 0.01
        [[scalars]]
        name = "heat"
        bottom_value = 300
        top_value = 300
        source = 1
        noise = 0.1
        [time]
        steps = 80
        [statistics]
        every_steps = 80
        [resources]
        layout = [2, 2]
        [output]
        probes = [[1.0, 0.3, 1.0]]
        planes = [{normal = "x", position = 1.0, every_steps = 80},
                  {normal = "y", position = 0.3, every_steps = 80, variables = ["heat"]}]""")
    field, across_x, across_y, probes = (
        xr.load_dataset(out / f"{name}.h5", engine="h5netcdf")
        for name in ("final", "planes/x_1", "planes/y_1", "probes"))
    snapshot = Snapshot(field)
    with h5py.File(out / "statistics.h5") as file:
        heights = np.searchsorted(file["y"], file["spectra_y"])
        for name in "dust", "heat":
            s, found = prime(field[name].values), file["scalars"][name]
            expected = {
                "mean": mean(field[name].values), "variance": mean(s * s),
                "flux_x": mean(to_centres(snapshot.u, X) * s),
                "flux_y": between(mean(snapshot.v * between(mirrored(s, 1)))),
                "flux_z": mean(to_centres(snapshot.w, Z) * s)}
            for axis, along in ("x", X), ("z", Z):
                energies = snapshot.cospectrum(s, s, along)
                expected |= {f"spectrograms/{axis}": energies, f"spectra/{axis}": energies[heights]}
            for path, values in expected.items():
                np.testing.assert_allclose(found[path], values, atol=1e-9 * np.abs(values).max(),
                                           err_msg=f"{name}/{path}")
        s = prime(field.heat.values)
        np.testing.assert_allclose(file["scalars/heat/flatness"], mean(s**4) / mean(s * s) ** 2,
                                   rtol=1e-5)
        assert "heat" in file["folded/scalars"] and "dust" not in file["folded/scalars"]
    assert "u" not in across_y
    np.testing.assert_allclose(across_y.heat[0], field.heat.sel(y=across_y.attrs["position"]))
    np.testing.assert_allclose(probes.heat[-1], across_x.heat[0].sel(y=probes.y, z=probes.z))
    assert {"Mean of heat", "Budget of the variance of dust"} <= titles_in(out)


def test_a_scalars_fluxes_leave_out_a_mean_flow_that_swings(tmp_path):
    out = run(tmp_path, """
        grid = { size = [4.0, 2.0, 2.0], cells = [12, 16, 12], stretch = 1.5 }
        flow = { re_bulk = 2800, rotation = [0, 0.3, 0] }
        initial.kind = "synthetic"
        scalars = [{ name = "heat", bottom_value = 1, top_value = 0, source = 0.1 }]
        time = { steps = 4, dt = 0.0625 }
        statistics = { every_steps = 1, start_time = 0 }
        output.snapshot_times = [0.0625, 0.125, 0.1875, 0.25]""")
    fields = [xr.load_dataset(path, engine="h5netcdf") for path in out.glob("snapshots/*.h5")]
    with h5py.File(out / "statistics.h5") as file:
        for name, velocity, axis in ("flux_x", "u", X), ("flux_z", "w", Z):
            fluxes = [mean(to_centres(field[velocity].values, axis) * prime(field.heat.values))
                      for field in fields]
            np.testing.assert_allclose(file["scalars/heat"][name], np.mean(fluxes, axis=0),
                                       atol=1e-12)
