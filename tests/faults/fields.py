"""What the checks need to know of an exported HDF5 file."""

import hashlib
from pathlib import Path
from typing import Any

import h5py
import numpy as np

# These name the job that it started from, and the build that ended it.
UNREPEATABLE_ATTRIBUTES = ("case", "build")


def energy_of(path: Path) -> float:
    """Half the squared departure from the plane means, averaged over the volume."""
    with h5py.File(path) as field:
        faces = field["y_face"][:]
        u, v, w = (np.array([plane.var() for plane in field[name]]) for name in "uvw")
    centres = (faces[1:] + faces[:-1]) / 2
    inner = v[1:len(centres)] @ np.diff(centres)
    return float(((u + w) @ np.diff(faces) + inner) / (2 * (faces[-1] - faces[0])))


def content_digest(path: Path) -> str:
    """Of the names and bits of every dataset and attribute that another run should repeat."""
    digest = hashlib.sha256()

    def add(name: str, item: Any) -> None:
        digest.update(name.encode())
        for key in sorted(item.attrs):
            # Dimension scales refer to each other by places in the file.
            if key not in (*UNREPEATABLE_ATTRIBUTES, "DIMENSION_LIST", "REFERENCE_LIST"):
                digest.update(f"{key}={np.asarray(item.attrs[key]).tolist()!r}".encode())
        if isinstance(item, h5py.Dataset):
            for part in item if item.ndim > 2 else [item[()]]:
                values = np.asarray(part)
                digest.update(repr(values).encode() if values.dtype == object else values.tobytes())

    with h5py.File(path) as file:
        add("/", file)
        file.visititems(add)
    return digest.hexdigest()
