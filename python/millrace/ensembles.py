"""The mean of several realisations of one transient."""

from __future__ import annotations

import json
import math
import warnings
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from .program import StrPath
from .results import Results

if TYPE_CHECKING:
    import xarray as xr

TABLES_OF_FLOW = ("grid", "walls", "flow", "scalars", "canopy", "sponge", "turbines", "surface",
                  "forces")


def open_ensemble(members: Iterable[Results | StrPath]) -> xr.Dataset:
    """The members' mean of each column of the diagnostics, and its standard error as NAME_error.

    They are given at those of the first member's times that every member covers.
    """
    import numpy as np
    import xarray as xr

    results = [each if isinstance(each, Results) else Results(each) for each in members]
    if len(results) < 2:
        raise ValueError("an ensemble needs at least two folders of results")
    warn_of_unfit_members([each.summary() for each in results])
    tables = [each.diagnostics() for each in results]
    times = tables[0].time.values
    for table in tables:
        times = times[(times >= table.time.values[0]) & (times <= table.time.values[-1])]
    mean = xr.Dataset(coords={"time": ("time", times, tables[0].time.attrs)},
                      attrs={"members": len(tables)})
    for name, first in tables[0].items():
        if name == "time" or not all(name in table for table in tables):
            continue
        values = np.array([np.interp(times, own.time.values, own[name].values) for own in tables])
        mean[name] = "time", values.mean(0), first.attrs
        mean[f"{name}_error"] = "time", values.std(0, ddof=1) / math.sqrt(len(tables)), {
            **first.attrs, "long_name": f"standard error of {first.attrs.get('long_name', name)}"}
    return mean


def start_of(summary: dict[str, Any]) -> str:
    initial = summary["settings"]["initial"]
    is_stored = initial["kind"] in ("file", "job")
    keys = ("path", "job", "step", "time") if is_stored else ("kind", "seed")
    return json.dumps([summary.get("parent"), *map(initial.get, keys)])


def warn_of_unfit_members(summaries: list[dict[str, Any]]) -> None:
    first, *others = (each["settings"] for each in summaries)
    unlike = [name for name in TABLES_OF_FLOW
              if any(other.get(name) != first.get(name) for other in others)]
    if unlike:
        warnings.warn(f"the members differ in [{'], ['.join(unlike)}], so they are not "
                      "realisations of one flow", stacklevel=3)
    if len(set(map(start_of, summaries))) < len(summaries):
        warnings.warn("some members start from the same field. They take a while to part, even "
                      "with different seeds, and until then the errors are far too small. Start "
                      "each from another snapshot", stacklevel=3)
