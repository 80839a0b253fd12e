"""Times a job's wait for its first row, from its start and from a save, with builds in turn.

    first_step.py CASE --builds OLD NEW [--workers N] [--threads N] [--turns N]

Each run has a local cluster of its own. The case should not end by itself. Prints a line of JSON
for each run, with the seconds from `submit` and from `resume` to the next row, and those of a step.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time

TIMED_ROWS = 12


def measure(build: str, options: argparse.Namespace, folder: str) -> dict[str, float]:
    def millrace(*words: str) -> str:
        return subprocess.run([build, *words], check=True, capture_output=True, text=True).stdout

    def on_job(*words: str) -> str:
        return millrace(*words, "--cluster", folder).strip()

    millrace("cluster", "up", "--dir", folder, "--coordinators", "1", "--workers", options.workers,
             "--threads", options.threads)
    try:
        submitted = time.monotonic()
        job = on_job("submit", options.case, "--workers", options.workers)
        with subprocess.Popen([build, "watch", job, "--json", "--cluster", folder],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as watch:
            assert watch.stdout
            rows = ((json.loads(line)["step"], time.monotonic()) for line in watch.stdout)
            arrivals = [next(rows)[1] for _ in range(TIMED_ROWS)]
            on_job("pause", job)
            saved = json.loads(on_job("status", job, "--json"))["saved_step"]
            resumed = time.monotonic()
            on_job("resume", job)
            went_on = next(at for step, at in rows if step > saved)
            watch.terminate()
        on_job("cancel", job)
    finally:
        millrace("cluster", "down", "--dir", folder)
    return {"start": arrivals[0] - submitted, "save": went_on - resumed,
            "step": statistics.median(b - a for a, b in zip(arrivals, arrivals[1:]))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case")
    parser.add_argument("--builds", nargs="+", default=["build/millrace"])
    parser.add_argument("--workers", default="1")
    parser.add_argument("--threads", default="8")
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    for build in options.builds * options.turns:
        with tempfile.TemporaryDirectory() as folder:
            seconds = measure(build, options, f"{folder}/cluster")
        print(json.dumps({"build": build} | {k: round(v, 3) for k, v in seconds.items()}),
              flush=True)


if __name__ == "__main__":
    main()
