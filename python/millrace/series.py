"""A job's snapshots as one dataset along time, which reads only what is indexed.

Joining them with xarray would need dask or all of them in memory, and takes 100 times as long to
open each file as h5py does.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import indexing

# Those that differ from one snapshot to the next.
OWN_ATTRIBUTES = ("time", "step", "identity")
# Those that tell of a reduced export.
CHOICES = ("chosen_variables", "single_precision")

# Each file's attribute `identity`, as it was when the dataset was opened.
Identities = Mapping[Path, Any]


class Stacked(xr.backends.BackendArray):
    """One variable of several files, with the file as its first axis."""

    def __init__(self, files: Identities, own: xr.DataArray) -> None:
        self.files, self.name = list(files.items()), str(own.name)
        self.shape = (len(files), *own.shape)
        self.dtype = own.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.BASIC, self.read)

    def read(self, key: tuple[Any, ...]) -> NDArray[Any]:
        values = np.empty(np.broadcast_to(0, self.shape)[key].shape, self.dtype)
        for place, number in np.ndenumerate(np.arange(len(self.files))[key[0]]):
            path, identity = self.files[number]
            with h5py.File(path, "r") as file:
                if file.attrs.get("identity") != identity:
                    raise OSError(f"{path} has been exported anew since; open it again")
                values[place] = read_from(file, self.name, key[1:])
        return values


def read_from(file: h5py.File, name: str, key: tuple[Any, ...]) -> Any:
    """A part that cannot be opened gives an obscure error, or NaN in an index of up to 0.3.0."""
    if "parts" not in file.attrs:
        return file[name][key]
    fault = OSError(
        f"cannot open all {file.attrs['parts']} parts of {file.filename}; `millrace check` names "
        "any that is missing, and `ulimit -n` must allow a file for each")
    try:
        values = file[name][key]
    except (OSError, KeyError, RuntimeError) as error:
        raise fault from error
    if np.isnan(values).any():
        raise fault
    return values


def stacked(files: Identities, own: xr.DataArray) -> Any:
    """That variable of all the files, along `time`."""
    # xarray has no annotations for these two.
    variable: Any = xr.Variable
    lazy: Any = indexing.LazilyIndexedArray
    return variable(("time", *own.dims), lazy(Stacked(files, own)), own.attrs)


def open_series(paths: Sequence[Path], first: xr.Dataset) -> xr.Dataset:
    """`first` is the first of the files, whose grid all must share."""
    times, steps, files = [], [], {}
    grid = {axis: first[axis].values for axis in "xyz"}
    for path in paths:
        with h5py.File(path, "r") as file:
            if not all(np.array_equal(file[axis][:], own) for axis, own in grid.items()):
                raise ValueError(
                    f"{path.name} is on another grid than {paths[0].name}, since the grid moves "
                    "with the flow. Export them with aligned=True, or open one with field(step)")
            if any(file.attrs.get(name) != first.attrs.get(name) for name in CHOICES):
                raise ValueError(
                    f"{path.name} has other variables or another precision than {paths[0].name}. "
                    "Export them alike, or open one with field(step)")
            files[path] = file.attrs.get("identity")
            times.append(file.attrs["time"])
            steps.append(file.attrs["step"])
    return xr.Dataset(
        {name: stacked(files, own) for name, own in first.data_vars.items()},
        {**{name: first[name].variable for name in first.indexes},
         "time": times, "step": ("time", steps)},
        {name: value for name, value in first.attrs.items() if name not in OWN_ATTRIBUTES},
    )
