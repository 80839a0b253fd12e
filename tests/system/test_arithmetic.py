"""What a processor or a float cannot do changes no answer."""

import h5py
import numpy as np

from cluster import millrace

BITS_OF_AN_OLD_PROCESSOR = {"MILLRACE_VECTOR_BITS": "128",
                            "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"}


def test_a_flow_that_decays_to_nothing_has_the_same_bits_without_fma(case, tmp_path, monkeypatch):
    tables = {"grid": {"size": [2, 2, 2], "cells": [4, 8, 4], "stretch": 1.5},
              "flow": {"re_bulk": 10}, "time": {"steps": 5}}
    millrace("run", case(**tables), "--out", tmp_path / "first", "--workers", 1)
    with h5py.File(tmp_path / "first" / "final.h5") as first, \
            h5py.File(tmp_path / "start.h5", "w") as start:
        for name in "uvw":
            start[name] = 1e-295 * first[name][()]
    tables |= {"flow": {"viscosity": 0.1, "pressure_gradient": 0}, "time": {"steps": 20},
               "initial": {"kind": "file", "path": str(tmp_path / "start.h5"), "scale": 1}}
    millrace("run", case(**tables), "--out", tmp_path / "new", "--workers", 1)
    for name, value in BITS_OF_AN_OLD_PROCESSOR.items():
        monkeypatch.setenv(name, value)
    millrace("run", case(**tables), "--out", tmp_path / "old", "--workers", 1)
    with h5py.File(tmp_path / "new" / "final.h5") as new, \
            h5py.File(tmp_path / "old" / "final.h5") as old:
        assert new["w"][()].any()
        assert all(new[name][()].tobytes() == old[name][()].tobytes() for name in "uvwp")


def test_a_start_files_scalar_that_floats_cannot_hold_is_refused(case, tmp_path):
    tables = {"scalars": [{"name": "dye", "initial": [[-1, 0], [1, 1]]}], "time": {"steps": 2}}
    millrace("run", case(**tables), "--out", tmp_path / "first", "--workers", 1)
    start = tmp_path / "first" / "final.h5"
    tables |= {"scalars": [{"name": "dye"}], "solver": {"precision": "mixed"},
               "initial": {"kind": "file", "path": str(start)}}
    for factor, side in (1e20, "at most"), (1e-45, "at least"):
        with h5py.File(start, "r+") as file:
            file["dye"][...] *= factor
        said = millrace("run", case(**tables), "--out", tmp_path / "out", status=2).stderr
        assert 'the spread of the scalar "dye"' in said and side in said


def test_mixed_layouts_agree_through_a_transition_on_a_coarse_grid(case, tmp_path):
    tables = {
        "grid": {"size": [5.3383614756697915, 2, 2.440195929323125], "cells": [32, 33, 17],
                 "stretch": 2.0563568654579414},
        "flow": {"viscosity": 0.0003117580952028632, "bulk_velocity": 1},
        "initial": {"seed": 240}, "time": {"steps": 100}, "solver": {"precision": "mixed"},
    }
    for pencils in 1, 2:
        millrace("run", case(resources={"layout": [1, pencils]}, **tables),
                 "--out", tmp_path / str(pencils), status=None).check_returncode()
    with h5py.File(tmp_path / "1" / "final.h5") as whole, \
            h5py.File(tmp_path / "2" / "final.h5") as cut:
        assert max(np.abs(whole[name][()] - cut[name]).max() for name in "uvw") < 1e-4
