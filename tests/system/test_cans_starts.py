"""A start from CaNS's files has the right frame, hand and cells, or is refused."""

import numpy as np
import pytest

from cluster import millrace
from foreign_fields import GRID, final_field, read, sliding
from test_starts import ONE_STEP


def write_cans(folder, field, size=None, frame=0.0, z_axis=None):
    folder.mkdir()
    if z_axis:
        (folder / "z_axis.txt").write_text(z_axis)
    upper = np.roll(field["u"], -1, 2) - frame, np.roll(field["w"], -1, 1), field["v"][1:]
    for name, values in zip("uvw", upper):
        np.r_[values.ravel(), 1.0, 7].tofile(folder / f"fld_{name}.bin")
    ny, nz, nx = field["u"].shape
    np.r_[np.zeros(3 * ny), field["y_face"][1:] + 1].tofile(folder / "grid.bin")
    if size:
        (folder / "geometry.out").write_text(f"{nx} {nz} {ny}\n{size[0]} {size[2]} {size[1]}\n")


CANS_INPUT = """&dns
ng(1:3) = {cells}
cbcvel(0:1,1:3,1) = 'P','P',  'P','P',  'D','D'
! bcvel(0:1,1:3,1) = 0.,0.,  0.,0.,  -7.,-7.
bcvel(0:1,1:3,1) = 0.,0.,  0.,0.,  {wall}d0,{wall}
bcvel(0:1,1:3,2) = 0.,0.,  0.,0.,  0.,0.
/
"""


def state_frame(folder, field, wall=0.0):
    ny, nz, nx = field["u"].shape
    (folder / "input.nml").write_text(CANS_INPUT.format(cells=f"{nx}, {nz}, {ny}", wall=wall))


def require_no_guessed_frame(case, folder, field, tables):
    """A folder that does not state its frame is taken as it is, or asked for it."""
    done = millrace("run", case(**tables, time=ONE_STEP, initial={"kind": "file", "path": "start"}),
                    "--out", folder / "unstated", status=None)
    if done.returncode == 0:
        assert np.abs(read(folder / "unstated")["u"] - field["u"]).max() < 1e-6
    else:
        assert done.returncode == 2 and "initial.wall_velocity" in done.stderr


@pytest.fixture
def in_a_frame(tmp_path):
    def write(re_tau, stretch, frame):
        tables = {"grid": {**GRID, "cells": [16, 48, 16], "stretch": stretch},
                  "flow": {"re_tau": re_tau}}
        before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                             time={"steps": 2})
        write_cans(tmp_path / "start", before, GRID["size"], frame)
        return tables, before
    return write


@pytest.mark.parametrize("re_tau, stretch, frame, cause", [
    (180, 2.2, 0, None), (180, 2.2, 0.2, "leads to -0."), (180, 2.2, -0.1, "leads to 0."),
    (180, 0, 0, "too coarse"), (2000, 0, 0, "too coarse"), (2000, 0, 15, "too coarse"),
    (180, 0, 0.8, "too coarse"), (395, 0, 15, "too coarse"), (395, 0, 5, "too coarse"),
    (395, 0, 1.5, "too coarse")])
def test_a_cans_frame_must_be_stated_unless_fine_cells_settle_it(
        start, in_a_frame, re_tau, stretch, frame, cause):
    tables, before = in_a_frame(re_tau, stretch, frame)
    if cause:
        said = start(2, **tables)
        assert cause in said and "Set initial.wall_velocity" in said
    after = start(**tables, initial={"wall_velocity": -frame} if cause else {})
    assert np.abs(after["u"] - before["u"]).max() < 1e-4
    assert (f"so {frame} is added to u" in after["said"]) == (frame != 0)


@pytest.mark.parametrize("frame", [15, 1.5, -3])
def test_fine_cells_give_a_frame_that_they_show_beyond_doubt(start, in_a_frame, frame):
    tables, before = in_a_frame(180, 2.2, frame)
    after = start(**tables)
    assert np.abs(after["u"] - before["u"]).max() < 0.02
    assert "as its mean profile shows" in after["said"]


def test_a_uniform_flow_is_no_fluid_at_rest_in_a_frame(start, in_a_frame, tmp_path):
    tables, before = in_a_frame(180, 2.2, 0)
    level = {name: 0 * before[name] for name in "uvw"}
    write_cans(tmp_path / "uniform", before | level, frame=-15)
    assert "Set initial.wall_velocity" in start(2, path="uniform", **tables)


@pytest.mark.parametrize("lines", [
    "bcvel(0:1,1:3,1) = 4*0., 2*-1.5", "BCVEL = 4*0 -1.5 -1.5 12*0",
    "bcvel(:,:,1) = 6*0.\nbcvel(0:1,3,1) = -1.5, -1.5"])
def test_the_input_gives_a_frame_in_any_form_that_cans_reads(start, in_a_frame, tmp_path, lines):
    tables, before = in_a_frame(395, 0, 1.5)
    (tmp_path / "input.nml").write_text(f"&dns\nng = 2*16, 48\n{lines}\n/\n")
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-4


@pytest.mark.parametrize("z_axis", ["y", "-y"])
def test_a_frame_along_the_span_is_taken_out(turbulent, start, tmp_path, z_axis):
    write_cans(tmp_path / "start", turbulent | {"w": turbulent["w"] - 0.3}, z_axis=z_axis)
    (tmp_path / "input.nml").write_text("&dns\nng = 16, 16, 24\nbcvel(:,3,:) = 0, 0, 2*-0.3\n/\n")
    after = start(grid=GRID)
    sign = 1 if z_axis == "y" else -1
    assert np.abs(after["w"].mean((1, 2)) - sign * turbulent["w"].mean((1, 2))).max() < 1e-6
    assert f"{0.3 * sign} is added to w" in after["said"]


@pytest.mark.parametrize("kinds, cause", [
    ("PPDDDD", "not periodic along CaNS's y"), ("DNPPDD", "not periodic along CaNS's x"),
    ("PPPPPP", "no walls normal"), ("PPPPDN", "half channel"), ("PPPPND", "wall at the top")])
def test_a_run_that_was_no_such_channel_is_refused(turbulent, start, tmp_path, kinds, cause):
    write_cans(tmp_path / "start", turbulent)
    (tmp_path / "input.nml").write_text(
        f"&dns\nng = 16, 16, 24\ncbcvel(0:1,1:3,1) = {','.join(map(repr, kinds))}\n/\n")
    assert cause in start(2, grid=GRID)


def test_an_input_that_fine_cells_contradict_is_refused_and_the_key_overrides_it(
        start, in_a_frame, tmp_path):
    tables, before = in_a_frame(180, 2.2, 15)
    state_frame(tmp_path, before, 0.0)
    assert "but input.nml has them at 0" in start(2, **tables)
    assert np.abs(start(**tables, initial={"wall_velocity": -15})["u"] - before["u"]).max() < 1e-4


@pytest.mark.parametrize("stretch, frame", [(0, 0), (0, 0.1), (0, 1), (2.2, 1), (2.2, -0.3)])
def test_a_flow_rate_makes_up_for_a_frame_that_nobody_states(start, tmp_path, stretch, frame):
    tables = {"grid": {**GRID, "cells": [16, 48, 16], "stretch": stretch}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    write_cans(tmp_path / "start", before, GRID["size"], frame)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


@pytest.mark.parametrize("frame, place, cells", [
    (1.5, ".", "16, 16, 48"), (15, "start", "16, 16, 48"), (0, ".", "16, 16, 48"),
    (0, ".", "32, 16, 48")])
def test_the_input_of_a_cans_run_gives_the_frame_of_coarse_cells(
        start, in_a_frame, tmp_path, frame, place, cells):
    tables, before = in_a_frame(395, 0, frame)
    of_another_run = cells.startswith("32")
    (tmp_path / place / "input.nml").write_text(
        CANS_INPUT.format(cells=cells, wall=-3.0 if of_another_run else -frame))
    if of_another_run:
        assert "add its run's input.nml" in start(2, **tables)
    else:
        assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-4


@pytest.mark.parametrize("parent, child, frame", [
    (sliding(1), sliding(1.5), 0), (sliding(0, 0.03), sliding(1, 0.03), 0),
    (sliding(1), sliding(1), 1)])
def test_walls_that_slid_at_another_speed_are_no_frame(start, tmp_path, parent, child, frame):
    before = final_field(tmp_path / "parent", **parent, initial={"kind": "laminar"},
                         time={"steps": 2})
    write_cans(tmp_path / "start", before, frame=frame)
    assert np.abs(start(**child)["u"] - before["u"]).max() < (0.01 if frame else 1e-6)


def test_a_wind_along_z_shows_no_frame_along_x(case, start, tmp_path):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, 16, 12], "stretch": 0},
              "walls": {"top": "free-slip"},
              "flow": {"viscosity": 3e-4, "geostrophic_wind": [0, 1], "rotation": [0, 3e-3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    y = before["y"][:, None, None]
    before["u"] += 0.01 * np.log(y + 1) + 0.03 - before["u"].mean(axis=(1, 2), keepdims=True)
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


EKMAN_WALLS = {
    "at rest": {"top": "free-slip"},
    "creeping": {"top": "free-slip", "bottom_velocity": [0, 1e-7]},
    "trembling": {"top": "free-slip", "oscillation": {"amplitude": 1e-7, "period": 10.0}},
    "sliding": {"top": "free-slip", "bottom_velocity": [0, -0.5]},
    "oscillating": {"top": "free-slip", "oscillation": {"amplitude": 0.8, "period": 1.7}},
    "past each other": {"bottom_velocity": [-0.6, 0.4], "top_velocity": [0.6, -0.4]}}


@pytest.mark.parametrize("mirrored", [False, True])
@pytest.mark.parametrize("walls", EKMAN_WALLS.values(), ids=EKMAN_WALLS)
def test_a_cans_ekman_layer_turns_with_the_cases_rotation(start, tmp_path, mirrored, walls):
    tables = {"grid": {**GRID, "size": [4.0, 1.0 if "top" in walls else 2.0, 2.0]}, "walls": walls,
              "flow": {"viscosity": 1e-3, "geostrophic_wind": [0.8, 0.6], "rotation": [0, 0.1, 0]}}
    before = final_field(tmp_path / "parent", **tables, time={"end_time": 30.0})
    image = {"u": before["u"][:, ::-1], "v": before["v"][:, ::-1],
             "w": -np.roll(before["w"][:, ::-1], 1, 1)}
    write_cans(tmp_path / "start", before | (image if mirrored else {}))
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("-y\r\n" if mirrored else "y")
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


@pytest.mark.parametrize("kind, steps, cells, tables", [
    ("synthetic", 20, 32, {
        "flow": {"viscosity": 3e-4, "bulk_velocity": 1.0, "rotation": [0, 0.3, 0]},
        "walls": {"top": "free-slip", "oscillation": {"amplitude": 0.95, "period": 7.0}}}),
    ("laminar", 1000, 25, {
        "flow": {"viscosity": 3e-4, "geostrophic_wind": [0.7, -0.68], "rotation": [0, 0.03, 0]},
        "walls": {"top": "free-slip"}})])
def test_a_cans_field_of_the_cases_hand_is_left_as_it_is(
        case, start, tmp_path, kind, steps, cells, tables):
    tables = tables | {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, cells, 12],
                                "stretch": 1.2 * (kind == "synthetic")}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": kind},
                         time={"steps": steps})
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before)
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


def test_a_young_cans_field_is_not_mirrored_on_a_guess(start, tmp_path):
    tables = {"grid": {**GRID, "cells": [8, 25, 8], "stretch": 0},
              "flow": {"viscosity": 3e-4, "rotation": [0, -0.3, 0], "geostrophic_wind": [0.367, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 20})
    write_cans(tmp_path / "start", before)
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("y or -y")
    assert "must hold just y or -y" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("y")
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


@pytest.mark.parametrize("kind, walls", [
    ("laminar", {"oscillation": {"amplitude": 0.644, "period": 1.3}}),
    ("turbulent", {"top_velocity": [0.347, 0.49]})])
def test_a_thin_layer_at_a_wall_is_no_frame(case, start, tmp_path, kind, walls):
    tables = {"grid": {**GRID, "cells": [16, 25, 12], "stretch": 1.2}, "walls": walls,
              "flow": {"viscosity": 1e-3, "pressure_gradient": 3e-3, "rotation": [0, -0.3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": kind}, time={"steps": 20})
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before, walls.get("top_velocity", [0])[0] / 2)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


def test_a_cans_frame_over_a_canopy_is_taken_out(start, tmp_path):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [16, 64, 16], "stretch": 2.2},
              "flow": {"re_tau": 180}, "walls": {"top": "free-slip"},
              "canopy": {"height": 0.25, "drag": 2.0}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"end_time": 6.0})
    write_cans(tmp_path / "start", before, frame=5.0)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 0.1


@pytest.mark.parametrize("frame", [0, 0.048, 0.216, 0.9])
def test_a_cans_frame_under_a_coarse_ekman_layer_must_be_stated(start, tmp_path, frame):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, 64, 12], "stretch": 0},
              "flow": {"viscosity": 3e-4, "geostrophic_wind": [1, 0], "rotation": [0, -0.3, 0]},
              "walls": {"top": "free-slip"}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 600})
    write_cans(tmp_path / "start", before, frame=frame, z_axis="y")
    assert "initial.wall_velocity" in start(2, **tables)
    after = start(**tables, initial={"wall_velocity": -frame})
    assert np.abs(after["u"] - before["u"]).max() < 1e-6


def test_the_input_of_a_cans_run_gives_a_frame_too_slow_to_show(start, in_a_frame, tmp_path):
    tables, before = in_a_frame(180, 2.2, 0.2)
    (tmp_path / "input.nml").write_text(CANS_INPUT.format(cells="16, 16, 48", wall=-0.2))
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-4


def test_a_cans_mirror_image_under_a_deep_stokes_layer_is_noticed(start, tmp_path):
    tables = {"grid": {**GRID, "size": [4.0, 1.0, 2.0]},
              "walls": {"top": "free-slip", "oscillation": {"amplitude": 0.8, "period": 300.0}},
              "flow": {"viscosity": 1e-3, "geostrophic_wind": [1, 0], "rotation": [0, 0.3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 2})
    write_cans(tmp_path / "start", before | {"w": -before["w"]})
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)


@pytest.mark.parametrize("rotation, cross_flow, status", [
    ([0, 0.1, 0], 0, 0), ([0.1, 0, 0], 0, 0), ([0.1, 0, 0], 0.05, 2), ([0, 0, 0.1], 0.05, 0)])
def test_a_cans_field_needs_a_hand_only_if_its_image_differs(
        turbulent, start, tmp_path, rotation, cross_flow, status):
    w = turbulent["w"] - turbulent["w"].mean(axis=(1, 2), keepdims=True)
    w += cross_flow * np.sin(np.pi * turbulent["y"])[:, None, None]
    write_cans(tmp_path / "start", turbulent | {"w": w})
    said = start(status, grid=GRID, flow={"re_bulk": 2800, "rotation": rotation})
    assert status == 0 or "Add a file z_axis.txt" in said


def test_a_cans_folder_of_other_cells_than_the_cases_is_refused(start, tmp_path):
    before = final_field(tmp_path / "parent", grid={**GRID, "cells": [24, 24, 16]},
                         initial={"kind": "synthetic"}, time={"steps": 5})
    write_cans(tmp_path / "start", before)
    assert "only on 24 x 16 cells" in start(2, grid={**GRID, "cells": [16, 24, 24]})
