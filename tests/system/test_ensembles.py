"""Jobs that branch from one field."""

import h5py
import numpy as np

from cluster import millrace


def test_a_seed_perturbs_a_stored_field_alike_on_any_layout(case, tmp_path):
    millrace("run", case(time={"steps": 2}), "--out", tmp_path / "parent")

    def branch(workers, **seed):
        out = tmp_path / f"on{workers}-{seed.get('seed')}"
        initial = {"kind": "file", "path": "parent/final.h5"} | seed
        millrace("run", case(time={"steps": 1, "dt": 1e-6}, initial=initial), "--out", out,
                 "--workers", workers)
        with h5py.File(out / "final.h5") as field:
            return np.concatenate([field[name][:].ravel() for name in "uvw"])

    plain, first, second = branch(1), branch(1, seed=1), branch(1, seed=2)
    assert 1e-4 < np.abs(first - plain).max() < 3e-3
    assert 1e-4 < np.abs(first - second).max() < 6e-3
    assert np.abs(branch(4, seed=1) - first).max() < 1e-12
