"""A job starts from the very field that was sent for it, or is refused."""

import h5py
import numpy as np
import pytest

from api import Api
from cluster import background
from relay import Hangup, relayed
from test_starts import field_on, write_field

N = 16
GRID = {"lx": 6.0, "lz": 3.0, "nx": N, "nz": N, "y_faces": list(np.linspace(-1, 1, N + 1))}
FROM_FILE = {"initial": {"kind": "file", "path": "start.h5"}, "time": {"steps": 2}}


def planes(begin, end):
    return {"y": [begin, end], "z": [0, N], "x": [0, N]}


def put(api, upload, slab, speed, heights=N // 2):
    values = np.zeros((3, heights, N, N))
    values[0] = speed
    return api.receive(api.send("PUT", f"/v1/uploads/{upload}/{slab}", values.tobytes()))[0]


def test_a_slab_keeps_the_values_that_it_was_first_sent_with(start_cluster, case):
    cluster = start_cluster(2)
    api = Api.leader(cluster)
    field = {"grid": GRID, "slabs": [planes(0, 8), planes(8, 16)]}
    upload = api.post("/v1/uploads", field)[1]["upload"]
    assert [put(api, upload, slab, 1.0) for slab in (0, 1)] == [200, 200]
    for _ in range(2):
        assert [put(api, upload, 0, speed) for speed in (1.01, 1.0)] == [400, 200]
        assert api.post(f"/v1/uploads/{upload}/0/sent", {"checksum": 1})[0] == 400
        cluster.down()
        cluster.up()
        assert api.post("/v1/uploads", {**field, "resume": upload})[1]["upload"] == upload
    job = api.post("/v1/jobs", {"case": case(**FROM_FILE).read_text(), "upload": upload})[1]["job"]
    cluster.wait_for(job)


def test_slabs_that_overlap_and_grids_of_no_channel_are_refused(start_cluster, case):
    api = Api.leader(start_cluster(1))
    faces = np.array(GRID["y_faces"])

    def begin(slabs=(planes(0, N),), **changes):
        return api.post("/v1/uploads", {"grid": {**GRID, **changes}, "slabs": slabs})

    assert begin([planes(0, 8), planes(7, 15)])[0] == 400
    assert begin([{**planes(0, N), "x": [0, 8]}, planes(0, 8)])[0] == 400
    assert [begin(y_faces=list(wrong))[0] for wrong in (faces + 1, -faces)] == [400, 400]
    assert begin(lx=0)[0] == begin(lz=-3)[0] == 400
    for changes in {"y_faces": list(faces / 2 - 0.5)}, {"lx": 1e-30}:
        upload = begin(**changes)[1]["upload"]
        assert put(api, upload, 0, 1.0, N) == 200
        submission = {"case": case(**FROM_FILE).read_text(), "upload": upload}
        assert api.post("/v1/jobs", submission)[0] == 400


def write_start(folder, cells, wave=0.0):
    """start.h5 only links to the file with the values, and so does not change with them."""
    field = field_on(cells, 1.2)
    field["u"] += wave * np.sin(4 * np.pi * field["z"] / 3)[:, None]
    write_field(folder / "values.h5", field)
    if not (folder / "start.h5").exists():
        with h5py.File(folder / "start.h5", "w") as start:
            for name in field:
                start[name] = h5py.ExternalLink("values.h5", name)


def test_an_upload_starts_again_if_the_values_have_changed_since(start_cluster, case, tmp_path):
    cluster = start_cluster(2)
    cells = [96, 64, 96]
    path = case(**FROM_FILE, grid={"size": [6.0, 2.0, 3.0], "cells": [N, N, N]})
    write_start(tmp_path, cells)
    commands = []

    def hook(request, forward):
        if commands and request.endswith("/1"):
            raise Hangup
        answer = forward()
        if commands and request.endswith("/0"):
            commands.pop().kill()
        return answer

    with relayed(cluster, tmp_path / "user", hook) as user:
        with background("submit", path, "--cluster", user.folder) as first:
            commands.append(first)
            first.wait(120)
        write_start(tmp_path, cells, 0.1)
        resumed = user.submit(path)
    assert cluster.watch(resumed) == cluster.watch(cluster.submit(path))


@pytest.mark.parametrize("other", ["field", "predecessor"])
def test_a_request_id_has_one_start_and_one_predecessor(start_cluster, case, tmp_path, other):
    cluster = start_cluster(1)
    path = case(**FROM_FILE, grid={"size": [6.0, 2.0, 3.0], "cells": [N, N, N]})
    write_start(tmp_path, [N, N, N])
    job = cluster.submit(path, "--request-id", "a")
    write_start(tmp_path, [N, N, N])
    assert cluster.submit(path, "--request-id", "a") == job
    write_start(tmp_path, [N, N, N], 0.1 if other == "field" else 0.0)
    after = [] if other == "field" else ["--after", job]
    said = cluster.command("submit", path, "--request-id", "a", *after, status=2).stderr
    assert f"already made job {job}" in said
    (tmp_path / "start.h5").unlink()
    assert cluster.submit(path, "--request-id", "a") == job
