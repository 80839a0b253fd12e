"""What follows a sudden change of the drive is the flow's own transient, and is judged as one."""

import numpy as np
import pytest

from cluster import millrace, read_summary, write_case
from foreign_fields import final_field
from test_starts import write_field


def test_a_start_past_its_flow_rate_slows_as_the_exact_solution_does(tmp_path):
    """The excess leaves evenly, as under a blow of the pressure, and each wall grows a layer."""
    excess, viscosity, time = 0.2, 1e-3, 0.5
    tables = {"grid": {"size": [4.0, 2.0, 2.0], "cells": [4, 192, 4], "stretch": 2.2},
              "flow": {"viscosity": viscosity, "bulk_velocity": 1.0}}
    laminar = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                          time={"steps": 1})
    write_field(tmp_path / "start", {name: (1 + excess) * laminar[name] for name in "uvw"})
    after = final_field(tmp_path / "child", **tables, initial={"kind": "file", "path": "start"},
                        time={"dt": time / 500, "steps": 500})
    # The modes without a flow rate are cos(k y) - cos(k), where tan(k) = k.
    k = (np.arange(1, 200) + 0.5) * np.pi
    for _ in range(20):
        k = np.arange(1, 200) * np.pi + np.arctan(k)
    y = after["y"][:, None]
    modes = (np.cos(k * y) - np.cos(k)) * np.exp(-viscosity * k**2 * time)
    exact = 1.5 * (1 - after["y"]**2) - excess * modes @ (2 / (k**2 * np.cos(k)))
    assert after["u"][:, 0, 0] == pytest.approx(exact, abs=1e-3)


@pytest.mark.parametrize("first, end, cause", [
    (0.0, 320.0, "drive changes"), (300.0, 400.0, "still changing"), (0.0, 1500.0, "died away")])
def test_convection_that_lingers_after_its_drive_has_not_converged(tmp_path, first, end, cause):
    heat = {"name": "heat", "buoyancy": 1.0, "initial": 0.0, "noise": 0.01,
            "top_value": [[0.0, 0.0], [300.0, -3.0]]}
    path = write_case(
        tmp_path / "case.toml", grid={"size": [4.0, 2.0, 4.0], "cells": [12, 16, 12], "stretch": 1},
        flow={"viscosity": 0.01}, scalars=[heat], initial={"kind": "rest"},
        time={"end_time": end}, statistics={"start_time": first})
    millrace("run", path, "--out", tmp_path / "out")
    found = read_summary(tmp_path / "out")["statistics"]
    assert found["turnovers"] > 15
    assert cause in found["verdict"]
