"""xarray keeps only 128 files open, and opens the others again by name when they are read.

By then a later export may have put another file under that name.
"""

from __future__ import annotations

import importlib
from pathlib import Path
from typing import Any

import xarray as xr


class SameFile:
    """Opens one file as often as asked, but only while it is as it first was."""

    def __init__(self, path: Path, is_shared: bool) -> None:
        self.path, self.is_shared = path, is_shared
        self.first_state: tuple[int, ...] | None = None

    def state(self) -> tuple[int, ...]:
        found = self.path.stat()
        return found.st_ino, found.st_size, found.st_mtime_ns

    def __call__(self, mode: str) -> Any:
        before = self.state()
        # The stream is closed with the last of its users.
        file = importlib.import_module("h5netcdf").File(
            str(self.path) if self.is_shared else open(self.path, "rb"), mode,
            decode_vlen_strings=True)
        if self.first_state is None:
            self.first_state = before
        elif self.first_state != self.state():
            file.close()
            raise OSError(f"{self.path} has changed since; open it again")
        return file


def open_lazily(path: Path, group: str | None = None, *, is_shared: bool = True) -> xr.Dataset:
    """HDF5 shares a file with those who have it open already, and shows it as they found it."""
    backends: Any = xr.backends
    manager = backends.CachingFileManager(SameFile(path, is_shared), mode="r")
    store = backends.H5NetCDFStore(manager, group=group, mode="r")
    dataset = xr.open_dataset(store, engine="store")
    dataset.encoding["source"] = str(path)
    return dataset
