"""Times every command on a small job and on one a hundred times larger.

    command_times.py FOLDER        a new folder with 10 GB free, removed afterwards

Fields are timed on 163,840 and 16,384,000 points, and logs on 1,000 and 100,000 steps, on a local
cluster of four workers and three coordinators.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

MILLRACE = os.environ.get("MILLRACE", "build/millrace")
Times = dict[str, float]


def millrace(*arguments: object) -> str:
    done = subprocess.run([MILLRACE, *map(str, arguments)], capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
    return done.stdout.strip()


def timed(*arguments: object) -> float:
    start = time.monotonic()
    millrace(*arguments)
    return time.monotonic() - start


def status(job: str) -> Any:
    return json.loads(millrace("status", job, "--json"))


def seconds_until_step(job: str, step: int) -> float:
    start = time.monotonic()
    while status(job)["step"] < step:
        time.sleep(0.02)
    return time.monotonic() - start


def write_case(path: Path, cells: list[int], steps: int, workers: int, initial: str = "") -> Path:
    path.write_text(
        f"[grid]\nsize = [6.283, 2, 3.142]\ncells = {cells}\nstretch = 1.5\n"
        f"[flow]\nre_bulk = 2800\n[time]\nsteps = {steps}\n[resources]\nworkers = {workers}\n"
        f"[initial]\n{initial}\n"
    )
    return path


def finish(job: str) -> None:
    millrace("watch", job, "--from", 10**9)


def field_times(folder: Path, cells: list[int]) -> Times:
    folder.mkdir()
    case = write_case(folder / "case.toml", cells, 12, 4)
    times = {"plan": timed("plan", case)}
    start = time.monotonic()
    job = millrace("submit", case)
    times["submit"] = time.monotonic() - start
    times["start-up, to the first row"] = seconds_until_step(job, 1)
    finish(job)
    times["one step"] = status(job)["seconds_per_step"]
    times["save"] = status(job)["last_save"]["seconds"]
    times["status"] = timed("status", job)
    millrace("extend", job, "--steps", 14)
    times["restore, to the next row"] = seconds_until_step(job, 13)
    finish(job)
    times["export"] = timed("export", job, "--out", folder / "out")
    times["export --stride 4"] = timed("export", job, "--out", folder / "thin", "--stride", 4)
    times["report"] = timed("export", job, "--out", folder / "report", "--no-fields")

    write_case(case, cells, 2, 4, 'kind = "file"\npath = "out/final.h5"')
    start = time.monotonic()
    from_file = millrace("submit", case)
    times["submit with a field"] = time.monotonic() - start
    finish(from_file)
    millrace("delete", from_file)

    write_case(case, [count * 5 // 4 for count in cells], 2, 4, f'kind = "job"\njob = "{job}"')
    finer = millrace("submit", case)
    times["regrid, to the first row"] = seconds_until_step(finer, 1)
    finish(finer)
    return times


def log_times(folder: Path, steps: int) -> Times:
    job = millrace("submit", write_case(folder / "case.toml", [8, 8, 8], steps, 1))
    finish(job)
    return {
        "watch from step 1": timed("watch", job, "--json"),
        "status, long log": timed("status", job),
        "export, long log": timed("export", job, "--out", folder / f"log-{steps}"),
    }


def main() -> None:
    folder = Path(sys.argv[1])
    folder.mkdir()
    os.environ["MILLRACE_CLUSTER"] = str(folder / "cluster")
    millrace("cluster", "up", "--dir", folder / "cluster", "--workers", 4, "--threads", 2)
    try:
        small = field_times(folder / "small", [64, 40, 64]) | log_times(folder, 1_000)
        large = field_times(folder / "large", [320, 160, 320]) | log_times(folder, 100_000)
    finally:
        millrace("cluster", "down", "--dir", folder / "cluster")
        shutil.rmtree(folder)
    print("| Seconds | Small | 100 times larger |\n| --- | --- | --- |")
    for name, seconds in small.items():
        print(f"| {name} | {seconds:.3f} | {large[name]:.3f} |")


if __name__ == "__main__":
    main()
