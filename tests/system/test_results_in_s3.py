"""`export` and `archive`, into a real S3 server."""

import numpy as np
import pytest
import xarray as xr

from cluster import millrace
from s3_server import running_s3_server

TABLES = {
    "time": {"steps": 20, "dt": 0.05},
    "statistics": {"start_time": 0},
    "output": {"snapshot_interval": 0.5, "probes": [[1, 0, 1]],
               "planes": [{"normal": "y", "position": -0.5, "every_steps": 2}]},
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with running_s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.fixture
def cluster(server, start_cluster, case, tmp_path, monkeypatch):
    """Its job 1 has finished."""
    server.mend()
    monkeypatch.chdir(tmp_path)
    started = start_cluster(workers=2)
    started.wait_for(started.submit(case(**TABLES), "--workers", 2))
    yield started
    assert not list(tmp_path.glob("millrace-staging-*"))


def fetch(server, prefix, folder):
    for name in server.names_in(prefix):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(server.send("GET", f"{prefix}/{name}"))
    return folder


def visible_files(folder):
    return {name for path in folder.rglob("*") if path.is_file()
            and "/." not in f"/{(name := path.relative_to(folder))}"}


def test_an_export_has_the_files_of_a_folder_and_a_prefix_of_its_own(server, cluster, tmp_path):
    def export(prefix, *options, job=1, who="writer", status=0):
        return cluster.command("export", job, "--out", prefix, *options, status=status,
                               env=server.environment(who)).stderr

    local = cluster.export(1, tmp_path / "local")
    export("s3://bucket/whole/")
    copy = fetch(server, "bucket/whole", tmp_path / "whole")
    assert visible_files(copy) == visible_files(local)
    assert (copy / "diagnostics.csv").read_bytes() == (local / "diagnostics.csv").read_bytes()
    for part in "2/2", "1/2", "1/2":
        export("s3://bucket/parts", "--part", part)
    parts = fetch(server, "bucket/parts", tmp_path / "parts")
    millrace("check", parts / "final.h5")
    for other in copy, parts:
        assert xr.load_dataset(other / "final.h5").equals(xr.load_dataset(local / "final.h5"))

    assert "a prefix of its own" in export("s3://bucket/whole", status=2)
    assert "a prefix of its own" in export("s3://bucket/parts", "--part", "1/3", status=2)
    cluster.wait_for(cluster.submit(tmp_path / "case.toml"))
    assert "a prefix of its own" in export("s3://bucket/parts", "--part", "1/2", job=2, status=2)
    assert "AccessDenied" in export("s3://bucket/denied", who="reader", status=1)
    for command in "export", "archive":
        assert "is a URL" in cluster.command(command, 1, "--out", "gs://bucket", status=2).stderr


def test_an_archive_lets_go_only_of_what_the_bucket_has(server, cluster, tmp_path):
    def archive(status=0):
        cluster.command("archive", 1, "--out", "s3://bucket/archive", env=server.environment(),
                        status=status)

    local = cluster.export(1, tmp_path / "local")
    server.changed = lambda data: data.replace(b"\x89HDF", b"\x89hdf")
    archive(status=1)
    assert cluster.status(1)["snapshots"] == [10, 20]
    assert visible_files(cluster.export(1, tmp_path / "again")) == visible_files(local)
    server.mend()
    archive()
    cluster.command("extend", 1, "--steps", 30)
    cluster.wait_for(1, lambda status: status["saved_step"] == 30)
    cluster.export(1, local)
    archive()
    assert cluster.status(1)["snapshots"] == []

    (copy,) = fetch(server, "bucket/archive", tmp_path / "copy").iterdir()
    for step in 10, 20, 30:
        name = f"snapshots/step_{step:09}.h5"
        assert xr.load_dataset(copy / name).equals(xr.load_dataset(local / name))
    for name in "planes/y_1.h5", "probes.h5":
        first, second = (xr.load_dataset(path) for path in sorted(copy.glob(f"records/*/{name}")))
        joined = xr.concat([first, second], "time").drop_duplicates("time")
        assert np.array_equal(joined.u, xr.load_dataset(local / name).u)
