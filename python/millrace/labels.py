"""`long_name` and `units` for what does not come from an HDF5 dataset, which has its own."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import xarray as xr

# U stands for the case's unit of velocity.
COLUMNS = {
    "step": ("step", "1"),
    "time": ("time", "h/U"),
    "dt": ("time step", "h/U"),
    "cfl": ("Courant number", "1"),
    "bulk_velocity": ("bulk velocity", "U"),
    "pressure_gradient": ("driving pressure gradient", "U^2 h^-1"),
    "wall_stress": ("wall stress", "U^2"),
    "re_tau": ("friction Reynolds number", "1"),
    "turbulent_energy": ("turbulent kinetic energy", "U^2"),
    "max_divergence": ("largest divergence", "U h^-1"),
    "dissipation": ("dissipation", "U^3 h^-1"),
    "energy_residual": ("residual of the energy's budget", "U^3 h^-1"),
    "wall_power": ("power of the walls", "U^3 h^-1"),
    "fringe_power": ("power of the fringe", "U^3 h^-1"),
    "inflow_re_tau": ("friction Reynolds number of the inflow", "1"),
    "inflow_turbulent_energy": ("turbulent kinetic energy of the inflow", "U^2"),
    "surface_stress": ("drag of the solid ground", "U^2"),
    "canopy_stress": ("drag of the canopy", "U^2"),
    **{f"{side}_stress_{axis}": (f"stress on the {side} wall along {axis}", "U^2")
       for side in ("bottom", "top") for axis in "xz"},
}


def with_instants_labelled(field: xr.Dataset) -> xr.Dataset:
    """A field's time and step are attributes of its file, and its folder may have no summary."""
    units = [field[name].attrs.get("units", "U") for name in "uvwp" if name in field] + ["U"]
    return with_columns_labelled(field, {"units": {"velocity": units[0].removesuffix("^2")}})


def with_columns_labelled(dataset: xr.Dataset, summary: Mapping[str, Any]) -> xr.Dataset:
    speed = summary.get("units", {}).get("velocity", "U")
    known = {name: (words, units.replace("U", speed)) for name, (words, units) in COLUMNS.items()}
    wave = summary.get("settings", {}).get("walls", {}).get("oscillation") or {}
    if wave.get("amplitude") and wave.get("wavenumber"):
        known["turbulent_energy"] = "energy of the turbulence and the walls' wave", f"{speed}^2"
    for name in (scalar["name"] for scalar in summary.get("settings", {}).get("scalars", [])):
        known[f"{name}_mean"] = f"volume mean of {name}", f"[{name}]"
        for side in "bottom", "top":
            known[f"{name}_{side}_flux"] = f"flux of {name} in at the {side}", f"[{name}] {speed}"
    for name, (words, units) in known.items():
        if name in dataset.variables and not dataset[name].attrs:
            dataset[name].attrs.update(long_name=words, units=units)
    return dataset
