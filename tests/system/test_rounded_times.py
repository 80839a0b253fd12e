"""Ten steps of 0.1 reach the time 1, although their sum falls short of it."""

import h5py
import pytest

from cluster import millrace, read_rows, read_summary

TABLES = {
    "initial": {"kind": "laminar"}, "statistics": {"start_time": 1.0},
    "output": {"snapshot_times": [1.0],
               "planes": [{"normal": "x", "position": 0.0, "every_time": 0.25},
                          {"normal": "z", "position": 0.0, "start_time": 1.0, "every_steps": 1}]}}


def times_in(path):
    with h5py.File(path) as file:
        return list(file["time"])


@pytest.mark.parametrize("end", [{"steps": 10}, {"end_time": 1.0}])
def test_all_that_is_due_at_the_end_is_taken_once(case, tmp_path, end):
    out = tmp_path / "out"
    millrace("run", case(time={"dt": 0.1, **end}, **TABLES), "--out", out)
    assert len(read_rows(out)) == 10 and read_summary(out)["statistics"]["samples"] == 1
    assert times_in(out / "planes" / "x_1.h5")[-1] == 1
    assert times_in(out / "planes" / "z_1.h5") == pytest.approx([1])
    millrace("run", case(time={"dt": 0.1, "end_time": 1.5}, **TABLES), "--out", out)
    assert times_in(out / "planes" / "x_1.h5")[-4:] == [0.75, 1, 1.25, 1.5]
    assert [path.name for path in (out / "snapshots").glob("*.h5")] == ["step_000000010.h5"]
