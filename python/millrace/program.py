"""Calling the millrace program, which does all the work."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Union

StrPath = Union[str, "os.PathLike[str]"]


class Error(RuntimeError):
    """A command failed, or the cluster could not be reached."""


class BadInput(Error, ValueError):
    """A case, an option or a job's id is wrong."""


class Refused(Error):
    """The cluster's healthy machines could never hold the job."""


class JobFailed(Error):
    """A job that was waited for failed or was cancelled."""


def find_program() -> str:
    """The one that $MILLRACE names, or else one on PATH, or else one beside this package."""
    root = Path(__file__).resolve().parents[2]
    places = os.environ.get("PATH", "").split(os.pathsep) + [f"{root}/bin", f"{root}/build"]
    found = os.environ.get("MILLRACE") or shutil.which("millrace", path=os.pathsep.join(places))
    if not found:
        raise Error("cannot find the millrace program; put it on PATH, or its path in $MILLRACE")
    return found


def toml(value: object) -> str:
    """A Python or NumPy value, as a case file spells it."""
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, os.PathLike):
        value = os.path.abspath(value)
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{toml(key)} = {toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, (str, bool, int, float)):
        return json.dumps(value, ensure_ascii=False)
    if isinstance(value, Sequence):
        return "[" + ", ".join(map(toml, value)) + "]"
    raise TypeError(f"a case file cannot hold {value!r}")


def options(**given: object) -> list[str]:
    """from_time=2 gives --from-time=2. True gives a flag, and False and None give nothing."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in given.items()
        if value is not None and value is not False
    ]


def assignments(keys: Mapping[str, object] | None) -> list[str]:
    return [f"--set={key}={toml(value)}" for key, value in (keys or {}).items()]


def call(command: str, flags: Sequence[str], *operands: StrPath) -> str:
    """Gives what the command printed. Its warnings become Python's, and its failure an Error."""
    words = [find_program(), command, *flags, *(["--", *operands] if operands else [])]
    with subprocess.Popen(
        words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8", errors="replace"
    ) as process:
        try:
            output, remarks = process.communicate()
        except KeyboardInterrupt:
            # A run saves before it ends.
            process.terminate()
            process.communicate()
            raise
    if process.returncode != 0:
        kind = {2: BadInput, 3: Refused}.get(process.returncode, Error)
        _, marked, cause = ("\n" + remarks).rpartition("\nmillrace: ")
        raise kind(cause.strip() if marked else f"millrace ended with {process.returncode}{cause}")
    for line in remarks.splitlines():
        if line.startswith("Warning: "):
            warnings.warn(line.removeprefix("Warning: "), stacklevel=3)
    return output
