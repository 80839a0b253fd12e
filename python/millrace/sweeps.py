"""The results of a sweep as one dataset, along the keys in which their cases differ."""

from __future__ import annotations

import math
import re
import sys
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any

from .program import StrPath, toml
from .results import Results

if TYPE_CHECKING:
    import xarray as xr

# These leave the flow as it is. src/case/differences.cpp has the same rules, for `compare`.
INCIDENTAL = {"name", "resources", "checkpoint", "output", "time.end_time", "time.steps",
              "time.until_converged"}
# Members often start from one another, so these count only if the rest do not tell them apart.
OF_THE_START = {"initial.kind", "initial.path", "initial.job"}
# The defaults that a summary's `settings` lack, or hold in another form; and the keys that rule one
# out.
DEFAULTS = {"time.cfl": 2.6, "grid.stretch": 0, "forces.factor": 1, "turbines.yaw": 0,
            "turbines.rows": 1, "turbines.columns": 1}
RIVALS = {"time.cfl": "time.dt", "grid.stretch": "grid.y_faces"}


def open_sweep(members: Iterable[Results | StrPath], group: str | None = None) -> xr.Dataset:
    """The mean profiles, or that group of the statistics, with a dimension for each swept key.

    A dimension is named by its key's last word, as `re_bulk`. If the members are not every
    combination of the keys' values, once each, they lie along `member` in the order given.
    """
    import xarray as xr

    results = [each if isinstance(each, Results) else Results(each) for each in members]
    if not results:
        raise ValueError("a sweep needs at least one folder of results")
    sweep = xr.concat(
        with_all_variables([with_numbers(each, group) for each in results]), "member",
        data_vars="all", coords="different", compat="equals", join="outer",
        combine_attrs="drop_conflicts")
    swept = differences([each.summary() for each in results])
    names = short_names(swept, taken={*map(str, sweep.variables), "member"})
    for key, values in swept.items():
        sweep.coords[names[key]] = ("member", values)
    combinations = set(zip(*swept.values()))
    is_full = len(combinations) == len(results) == math.prod(map(len, map(set, swept.values())))
    # Unstacking would drop a member whose key is NaN.
    if is_full and (len(swept) == 1 or not any(math.nan in own for own in swept.values())):
        dimensions = list(names.values())
        sweep = (sweep.set_index(member=dimensions).unstack("member") if dimensions[1:]
                 else sweep.swap_dims(member=dimensions[0]))
        sweep = sweep.sortby([*dimensions]).transpose(*dimensions, ...)
    for key, name in names.items():
        sweep[name].attrs["long_name"] = key
    return sweep


def with_all_variables(members: list[xr.Dataset]) -> list[xr.Dataset]:
    """Each gets NaN for those that it lacks. Older xarrays would give it another's values."""
    import xarray as xr

    aligned = xr.align(*members, join="outer")
    variables = {name: own for member in aligned for name, own in member.items()}
    return [member.assign({name: xr.full_like(other, math.nan, dtype=float)
                           for name, other in variables.items() if name not in member})
            for member in aligned]


def with_numbers(results: Results, group: str | None) -> xr.Dataset:
    """The file's attributes that are results in themselves become variables."""
    import h5py

    # xarray takes a hundred times as long to open the file.
    with results.statistics(group) as part, h5py.File(results.folder / "statistics.h5") as whole:
        speed = whole["u_mean"].attrs.get("units", "U")
        numbers = {"re_tau": ("friction Reynolds number", "1"),
                   "friction_velocity": ("friction velocity", speed),
                   "bulk_velocity": ("mean bulk velocity", speed)}
        used = {axis for variable in part.values() for axis in variable.dims}
        return part.drop_dims(set(part.dims) - used).load().assign({
            name: ((), whole.attrs[name], {"long_name": words, "units": units})
            for name, (words, units) in numbers.items()
            if name in whole.attrs and name not in part.variables})


def differences(summaries: list[dict[str, Any]]) -> dict[str, list[Any]]:
    """Each case's value of each key in which they differ.

    Unless all that are given are numbers, they are text.
    """
    if sys.version_info >= (3, 11):
        import tomllib
    else:
        import tomli as tomllib

    cases = [dict(flattened(tomllib.loads(summary["case"].removeprefix("\ufeff"))))
             for summary in summaries]
    defaults = [{key: value for key, value in flattened(summary["settings"]) if is_number(value)}
                for summary in summaries]
    found = {}
    for key in sorted({key for case in cases for key in case}):
        values = [case.get(key, "default") for case in cases]
        if all(value == values[0] for value in values):
            continue
        if all(is_number(case[key]) for case in cases if key in case):
            found[key] = [case.get(key, default_of(key, case, own))
                          for case, own in zip(cases, defaults)]
        else:
            are_flags = all(isinstance(value, bool) for value in values)
            found[key] = [own if are_flags or isinstance(own, str) else toml(own) for own in values]
    others = {key: values for key, values in found.items() if key not in OF_THE_START}
    return others if len(set(zip(*others.values()))) == len(cases) else found


def default_of(key: str, case: dict[str, Any], settings: dict[str, Any]) -> Any:
    if RIVALS.get(key) in case:
        return math.nan
    table = key.rpartition(".")[0]
    if any(other.startswith(table + ".") for other in case) or table == "time":
        if (default := DEFAULTS.get(re.sub(r"\[\d+\]", "", key))) is not None:
            return default
    return settings.get(key, math.nan)


def is_number(value: Any) -> bool:
    return isinstance(value, (int, float)) and not isinstance(value, bool)


def flattened(value: Any, key: str = "") -> Iterator[tuple[str, Any]]:
    if key in INCIDENTAL or key.endswith(".data"):
        return
    if isinstance(value, dict):
        for name, member in value.items():
            yield from flattened(member, f"{key}.{name}" if key else name)
    elif isinstance(value, list) and value and isinstance(value[0], dict):
        for place, item in enumerate(value):
            yield from flattened(item, f"{key}[{place}]")
    else:
        yield key, value


def short_names(keys: Iterable[str], taken: set[str]) -> dict[str, str]:
    """Each key's last word, or all its words where that is taken, as `flow_re_tau`."""
    last = {key: key.rpartition(".")[2] for key in keys}
    words = list(last.values())
    return {key: re.sub(r"\W+", "_", key) if word in taken or words.count(word) > 1 else word
            for key, word in last.items()}
