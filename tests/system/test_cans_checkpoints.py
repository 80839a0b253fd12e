"""Each form of CaNS's checkpoints gives its field, and no folder gives another run's."""

import h5py
import numpy as np
import pytest

from foreign_fields import GRID, HEATED

LENGTHS = GRID["size"][0], GRID["size"][2]


def cans_arrays(field):
    return {"u": np.roll(field["u"], -1, 2), "v": np.roll(field["w"], -1, 1), "w": field["v"][1:],
            "p": 0 * field["u"], "s_001": field["theta"]}


def write_grid(folder, field, dtype="f8", geometry=True):
    folder.mkdir()
    ny, nz, nx = field["u"].shape
    np.r_[np.zeros(3 * ny), field["y_face"][1:] + 1].astype(dtype).tofile(folder / "grid.bin")
    if geometry:
        (folder / "geometry.out").write_text(f" {nx} {nz} {ny}\n {LENGTHS[0]} {LENGTHS[1]} 2.0\n")


def split(folder, field, step, stem="fld", dtype="f8"):
    for name, values in cans_arrays(field).items():
        np.append(values, [step / 20, step]).astype(dtype).tofile(folder / f"{stem}_{name}.bin")


def single(folder, field, step):
    split(folder, field, step, dtype="f4")


def joined(folder, field, step, stem="fld"):
    *flow, scalar = cans_arrays(field).values()
    np.append(flow, [step / 20, step]).tofile(folder / f"{stem}.bin")
    np.append(scalar, [step / 20, step]).tofile(folder / f"{stem}_s_001.bin")


def hdf5(folder, field, step, stem="fld", own_grid=False, **options):
    for name, values in cans_arrays(field).items():
        with h5py.File(folder / f"{stem}_{name}.h5", "w") as file:
            file.create_dataset(f"fields/{name}", data=values, **options)
            file["meta/time"], file["meta/istep"] = [step / 20], np.array([step], "i4")
            if not own_grid:
                continue
            for axis, cells, length in zip("xy", values.shape[:0:-1], LENGTHS):
                file[f"grid/{axis}"] = (np.arange(cells + 2) - 0.5) * length / cells
            file["grid/z"] = np.r_[field["y_face"] + 1, 2.1]


def numbered(write):
    return lambda folder, field, step: write(folder, field, step, f"fld_{step:07}")


def error_of(after, field):
    return max(np.abs(after[name] - field[name]).max() for name in ("u", "v", "w", "theta"))


def another(field):
    return field | {name: np.roll(field[name], 5, 2) for name in ("u", "v", "w", "theta")}


@pytest.mark.parametrize("path, geometry, options", [
    ("start", True, {}), ("start/fld_w.h5", False, {"dtype": "f4"}),
    ("start", True, {"chunks": (24, 4, 16), "compression": "gzip", "shuffle": True})])
def test_a_checkpoint_in_hdf5_gives_its_field(turbulent, start, tmp_path, path, geometry, options):
    write_grid(tmp_path / "start", turbulent, geometry=geometry)
    hdf5(tmp_path / "start", turbulent, 100, **options)
    assert error_of(start(path=path), turbulent) < 1e-6


def test_a_checkpoints_own_coordinates_hold_over_a_later_runs_grid(turbulent, start, tmp_path):
    write_grid(tmp_path / "start", {"u": np.zeros((4, 8, 8)), "y_face": np.linspace(-1, 1, 5)})
    hdf5(tmp_path / "start", turbulent, 100, own_grid=True)
    assert error_of(start(), turbulent) < 1e-6


@pytest.mark.parametrize("old, new, backend, meant", [
    (split, hdf5, None, "fld_u.h5"), (split, hdf5, "mpiio", "fld_u.h5"),
    (split, hdf5, "hdf5", None),
    (hdf5, split, None, "fld_u.bin"), (hdf5, split, "mpiio", None), (single, hdf5, "hdf5", None),
    (split, joined, None, "fld.bin"), (joined, split, None, "fld_u.bin"),
    (split, numbered(split), None, "fld_0090000_u.bin"), (numbered(split), split, None, None),
    (numbered(joined), numbered(joined), None, "fld_0090000.bin"),
    (hdf5, numbered(hdf5), "hdf5", "fld_0090000_u.h5")])
def test_a_folder_of_two_checkpoints_never_gives_the_older(
        turbulent, start, tmp_path, old, new, backend, meant):
    folder = tmp_path / "start"
    write_grid(folder, turbulent)
    old(folder, another(turbulent), 100)
    new(folder, turbulent, 90000)
    if backend:
        (tmp_path / "input.nml").write_text(f"&io\nio_backend = '{backend}'\n/\n")
    if meant:
        said = start(2)
        assert f"{meant} of step 90000" in said and "of step 100" in said
    after = start(path=f"start/{meant or ''}")
    assert error_of(after, turbulent) < 1e-6 and "of step 90000" in after["said"]


def test_the_links_that_cans_makes_give_its_latest_checkpoint(turbulent, start, tmp_path):
    folder = tmp_path / "start"
    write_grid(folder, turbulent)
    split(folder, turbulent, 300, "fld_0001")
    split(folder, another(turbulent), 200, "fld_0002")
    (folder / "fld_u.tmp.bin").write_bytes(b"cut")
    for name in cans_arrays(turbulent):
        (folder / f"fld_{name}.bin").symlink_to(f"fld_0001_{name}.bin")
    assert error_of(start(), turbulent) < 1e-6


def test_a_link_that_has_lost_its_checkpoint_does_not_give_an_older_one(turbulent, start, tmp_path):
    folder = tmp_path / "start"
    write_grid(folder, turbulent)
    split(folder, turbulent, 100, "fld_0000100")
    for name in cans_arrays(turbulent):
        (folder / f"fld_{name}.bin").symlink_to(f"fld_0090000_{name}.bin")
    assert "fld_u.bin, which cannot be read" in start(2)


def of_another_step(folder):
    with h5py.File(folder / "fld_v.h5", "r+") as file:
        file["meta/istep"][0] = 99


def without_meta(folder):
    with h5py.File(folder / "fld_w.h5", "r+") as file:
        del file["meta"]


@pytest.mark.parametrize("edit, cause", [
    (of_another_step, "fld_v.h5 is of step 99"), (without_meta, "fld_w.h5 has no dataset meta/"),
    (lambda folder: (folder / "fld_v.h5").unlink(), "no fld_v.h5 beside fld_u.h5"),
    (lambda folder: (folder / "fld_v.h5").write_text("cut"), "fld_v.h5 cannot be opened"),
    (lambda folder: (folder / "grid.bin").unlink(), "needs the grid.bin"),
    (lambda folder: (folder / "fld_u.bp").mkdir(), "fld_u.bp, which cannot be read"),
    (lambda folder: (folder / "geometry.out").write_text("8 16 24\n4 2 2"), "grid has 8 x 16"),
    (lambda folder: (folder / "geometry.out").write_text("16 24 1\n4 2 2"), "at least 2 between")])
def test_a_checkpoint_that_is_not_whole_is_refused_with_its_cause(
        turbulent, start, tmp_path, edit, cause):
    write_grid(tmp_path / "start", turbulent)
    hdf5(tmp_path / "start", turbulent, 100)
    edit(tmp_path / "start")
    assert cause in start(2)


@pytest.mark.parametrize("write", [split, hdf5])
@pytest.mark.parametrize("axis", [1, 2])
def test_a_two_dimensional_run_is_repeated_along_its_third_axis(
        turbulent, start, tmp_path, write, axis):
    flat = turbulent | {name: turbulent[name].mean(axis, keepdims=True)
                        for name in ("u", "v", "w", "theta")}
    write_grid(tmp_path / "start", flat)
    write(tmp_path / "start", flat, 100)
    assert error_of(start(**HEATED), flat) < 1e-6
