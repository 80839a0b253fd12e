"""Writes and opens the archives in stored/, which hold what the releases' binaries stored.

An archive has no private key and no administrator's token. Its node key is a public phrase, and
any user's token in it opens nothing but a copy of the archive.
"""

import ctypes
import hashlib
import json
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

from cluster import Cluster, millrace

STORED = Path(__file__).parent / "stored"
STUDIES = STORED / "studies"
SITES = STORED / "sites"
INTERRUPTED = STORED / "interrupted"
LEFT_OUT = "coordinator.key", "coordinator.pem", "administrator.sha256", "logs", "etcd.log"
GRID = {"size": [6.283, 2.0, 3.142], "cells": [12, 16, 8], "stretch": 1.8}


def new_cluster(folder, workers, coordinators=1):
    """It is stopped, has no records yet, and lies where `run --out folder/run` would put it."""
    cluster = Cluster(folder / "run" / "cluster")
    cluster.up(workers=workers, coordinators=coordinators, threads=1).down()
    (cluster.folder / "node.key").write_text("not-a-secret\n")
    shutil.rmtree(cluster.folder / "nodes")
    return cluster


def write_archive(store, path):
    """store(folder) fills the folder, and has a new_cluster there."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch, "run", "cluster"))
        try:
            store(Path(scratch))
        finally:
            cluster.down()
        (cluster.folder / "token").unlink()
        path.parent.mkdir(parents=True, exist_ok=True)
        # Each etcd has 128 MB of logs, which are nearly all zeros.
        subprocess.run(["tar", "-cf", path, "-I", "xz -9e", "-C", scratch, "--sort=name",
                        "--numeric-owner", "--sparse", "--hole-detection=raw",
                        *(f"--exclude={name}" for name in LEFT_OUT), "."], check=True)


def opened(path, into):
    """The archive unpacked, with new secrets in place of those that it leaves out."""
    with tarfile.open(path) as archive:
        archive.extractall(into)
    folder = into / "run" / "cluster"
    (folder / "token").write_text("administrator")
    (folder / "administrator.sha256").write_text(hashlib.sha256(b"administrator").hexdigest())
    millrace("cluster", "renew", "--dir", folder)
    return into


def drop_from_disk_record(path, *keys):
    change_disk_record(path, without=keys)


def change_disk_record(path, without=(), **members):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    record = json.loads(path.read_text()) | members
    for key in *without, "checksum":
        record.pop(key, None)
    text = json.dumps(record, sort_keys=True, separators=(",", ":")).encode()
    path.write_text(json.dumps(record | {"checksum": f"{xxh3(text, len(text)):016x}"}))


def as_if_in_place(stored):
    """Forgets the times which show that a folder is a copy, whose new jobs' ids would leap."""
    for path in stored.glob("run/cluster/nodes/coordinator-*/disk.json"):
        drop_from_disk_record(path, "born", "stamp")
