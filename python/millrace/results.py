"""The folder that `run` or `export` wrote. Arrays are read only when their values are needed."""

from __future__ import annotations

import importlib
import json
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .labels import with_columns_labelled, with_instants_labelled
from .program import StrPath, call, options

# Importing xarray takes most of a second, which a script that only submits should not pay.
if TYPE_CHECKING:
    import xarray as xr

# In the file, folded heights lie along axes of their own, so that it opens as a tree.
FOLDED_AXES = {"y": "y_folded", "y_plus": "y_plus_folded"}


class Results:
    def __init__(self, folder: StrPath) -> None:
        self._place = folder if str(folder).startswith("s3://") else Path(folder).absolute()
        if isinstance(self._place, Path) and not self._place.is_dir():
            raise FileNotFoundError(f"there is no folder {folder}")

    @property
    def folder(self) -> Path:
        if not isinstance(self._place, Path):
            raise FileNotFoundError(f"copy {self._place} into a folder, and open that")
        return self._place

    def __repr__(self) -> str:
        return f"Results({str(self._place)!r})"

    def summary(self) -> dict[str, Any]:
        return dict(json.loads((self.folder / "summary.json").read_bytes()))

    def precision(self) -> str:
        """In which the job was stepped: "double" or "mixed"."""
        return str(self.summary().get("precision", "double"))

    def diagnostics(self) -> xr.Dataset:
        """Each step's row, against `time`."""
        import pandas as pd

        rows = pd.read_csv(self.folder / "diagnostics.csv", float_precision="round_trip")
        dataset: xr.Dataset = rows.set_index("time").to_xarray().set_coords("step")
        return with_columns_labelled(dataset, self.summary())

    def statistics(self, group: str | None = None) -> xr.Dataset:
        """The mean profiles, or a group such as "wall_units", "budgets/k" or "spectra/x"."""
        stored = open_file(self.folder / "statistics.h5", group)
        axes = {folded: y for y, folded in FOLDED_AXES.items() if folded in stored.dims}
        dataset = stored.swap_dims(axes).drop_vars(axes)
        dataset.set_close(stored.close)
        warn_of_withheld([dataset])
        return dataset

    def averages(self, number: int = 1, *, all_phases: bool = False) -> xr.Dataset:
        """One of the case's [[statistics.averages]]. `all_phases` gives the mean of its phases."""
        return open_file(self.folder / f"averages_{number}.h5",
                         "all_phases" if all_phases else None)

    def tree(self) -> Any:
        """All of the statistics as an xarray.DataTree, which needs xarray 2024.10 or later.

        A tree's groups must agree on a dimension, so the folded heights are `y_folded` and
        `y_plus_folded` in it.
        """
        xr: Any = importlib.import_module("xarray")
        groups: dict[str, Any] = open_groups(self.folder / "statistics.h5")
        warn_of_withheld(groups.values())
        heights = groups["/"].sizes["y"]
        tree = xr.DataTree.from_dict(
            {path: as_branch(group, heights) for path, group in groups.items()})
        tree.set_close(lambda: [group.close() for group in groups.values()])
        return tree

    def field(self, step: int | None = None) -> xr.Dataset:
        """The last field, or the snapshot of that step."""
        from .series import stacked

        path = self.folder / "final.h5" if step is None else self._snapshot(step)
        field = open_file(path)
        if "parts" in field.attrs:
            files = {path: field.attrs.get("identity")}
            field.update({name: stacked(files, own)[0] for name, own in field.data_vars.items()})
        field.coords.update({name: field.attrs[name] for name in ("time", "step")})
        return with_instants_labelled(field)

    def snapshot_steps(self) -> list[int]:
        paths = set(self.folder.glob("snapshots/step_*.h5"))
        steps = {int(path.stem[5:]) for path in paths if path.stem[5:].isdecimal()}
        return sorted(step for step in steps if self._snapshot(step) in paths)

    def snapshots(self) -> xr.Dataset:
        """All of them, along `time`. They share a grid only if they were exported aligned."""
        from .series import open_series

        paths = [self._snapshot(step) for step in self.snapshot_steps()]
        if not paths:
            raise FileNotFoundError(f"{self.folder} has no snapshots")
        with open_file(paths[0]) as first:
            return with_instants_labelled(open_series(paths, first))

    def planes(self, name: str) -> xr.Dataset:
        """`name` is a file's in the folder `planes`, such as "y_1"."""
        return open_records(self.folder / "planes" / f"{name}.h5", "step", "x_shift")

    def boxes(self, name: str = "box_1") -> xr.Dataset:
        """`name` is a file's in the folder `boxes`."""
        return open_records(self.folder / "boxes" / f"{name}.h5", "step")

    def probes(self, number: int = 1) -> xr.Dataset:
        """If the job's probes were changed, 2 gives those of `probes_2.h5`, and so on."""
        name = "probes.h5" if number == 1 else f"probes_{number}.h5"
        return open_records(self.folder / name, "step", "x", "y", "z")

    def turbines(self) -> xr.Dataset:
        """Each turbine's thrust, power and velocity against `time`, and their means."""
        return with_coordinates(open_file(self.folder / "turbines.h5"), "step", "x", "y", "z")

    def export(self, out: StrPath, **choices: Any) -> Results:
        """Exports the results of a `run` again, with the choices that `export_options` takes."""
        return results_in(out, call("export", export_options(out, **choices), self.folder))

    def _snapshot(self, step: int) -> Path:
        return self.folder / "snapshots" / f"step_{step:09}.h5"


def warn_of_withheld(groups: Iterable[xr.Dataset]) -> None:
    reasons = {own.attrs.get("withheld") for group in groups for own in group.variables.values()}
    for reason in sorted(map(str, reasons - {None})):
        warnings.warn(reason, stacklevel=3)


def as_branch(group: xr.Dataset, heights: int) -> xr.Dataset:
    """With folded heights under their own names alone. Earlier releases wrote the plain ones."""
    for y, folded in FOLDED_AXES.items():
        if folded in group.dims:
            return group.drop_vars(y)
        if group.sizes.get(y, heights) < heights:
            return group.rename({y: folded})
    return group


def results_in(place: StrPath, printed: str) -> Results:
    """In S3 they may have gone to a subfolder, which the command's last line then names."""
    if str(place).startswith("s3://"):
        return Results(printed.splitlines()[-1].removeprefix("The results are in "))
    return Results(place)


def export_options(
    out: StrPath,
    *,
    fields: bool = True,
    aligned: bool = False,
    from_time: float | None = None,
    to_time: float | None = None,
    variables: str | Iterable[str] | None = None,
    precision: str | None = None,
    chunked: bool = False,
    compress: bool = False,
    box: str | None = None,
    stride: int | Iterable[int] | None = None,
    part: str | None = None,
    staging: StrPath | None = None,
) -> list[str]:
    """Each is the option of `millrace export` with that name."""
    return options(
        out=out, no_fields=not fields, aligned=aligned, from_time=from_time, to_time=to_time,
        variables=with_commas(variables), precision=precision, chunked=chunked, compress=compress,
        box=box, stride=with_commas(stride), part=part, staging=staging)


def with_commas(values: object) -> object:
    if isinstance(values, str) or not isinstance(values, Iterable):
        return values
    return ",".join(map(str, values))


def open_file(path: Path, group: str | None = None) -> xr.Dataset:
    from .reopening import open_lazily

    if not path.exists():
        raise FileNotFoundError(f"the results have no {path}")
    return open_lazily(path, group)


def open_groups(path: Path) -> dict[str, xr.Dataset]:
    import h5py

    groups = {"/": open_file(path)}
    with h5py.File(path, "r") as file:
        names: list[str] = []
        file.visit(names.append)
        return groups | {f"/{name}": open_file(path, name) for name in names
                         if isinstance(file[name], h5py.Group)}


def open_records(path: Path, *coordinates: str) -> xr.Dataset:
    """Such a file may have grown. If it is still open, HDF5 shows its name as it was then."""
    import h5py

    from .reopening import open_lazily

    dataset = open_file(path)
    with open(path, "rb") as stream, h5py.File(stream) as file:
        records = file.attrs.get("records")
    if records != dataset.attrs.get("records"):
        dataset.close()
        dataset = open_lazily(path, is_shared=False)
    return with_coordinates(dataset, *coordinates)


def with_coordinates(dataset: xr.Dataset, *names: str) -> xr.Dataset:
    marked = dataset.set_coords([name for name in names if name in dataset])
    marked.set_close(dataset.close)
    return marked
