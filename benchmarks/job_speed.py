"""Runs a case on a cluster, and measures it from outside, with saves and diagnostics on.

    job_speed.py CASE [--workers N] [--seconds S] [--saves N]     with MILLRACE_CLUSTER set

Prints one JSON object. Rates are taken between the first row seen after the warm-up and the last,
so they include every save, sample and recovery in between.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import threading
import time
from typing import Any

MILLRACE = os.environ.get("MILLRACE", "build/millrace")
ENDED = ("finished", "failed", "cancelled")
TRACED = ("state", "reason", "attempt", "workers", "layout_id", "last_save", "warnings",
          "stragglers", "takeovers")
Arrival = tuple[float, dict[str, float]]


def millrace(*arguments: str) -> str:
    return subprocess.run([MILLRACE, *arguments], check=True, stdout=subprocess.PIPE,
                          text=True).stdout


def saves_in(statuses: list[dict[str, Any]]) -> list[dict[str, Any]]:
    saves = {status["saved_step"]: status["last_save"] for status in statuses}
    return [save for save in saves.values() if save]


def follow(job: str, seconds: float, saves: float) -> tuple[list[Arrival], list[dict[str, Any]]]:
    """The rows with their times of arrival, and the statuses seen meanwhile."""
    arrivals: list[Arrival] = []
    statuses: list[dict[str, Any]] = []
    with subprocess.Popen([MILLRACE, "watch", job, "--json"], stdout=subprocess.PIPE) as watch:
        def read_rows() -> None:
            for line in watch.stdout or ():
                arrivals.append((time.time(), json.loads(line)))

        reader = threading.Thread(target=read_rows)
        reader.start()
        deadline = time.monotonic() + seconds
        try:
            while True:
                has_ended = watch.poll() is not None
                status = json.loads(millrace("status", job, "--json"))
                statuses.append({"seen": time.time(), **status})
                if has_ended or time.monotonic() > deadline or len(saves_in(statuses)) >= saves:
                    break
                time.sleep(1)
        finally:
            watch.terminate()
            reader.join()
    return arrivals, statuses


def gap_after(step: int, arrivals: list[Arrival]) -> float | None:
    """The longest wait for any of the rows about that step."""
    near = [seen for seen, row in arrivals if step - 2 <= row["step"] <= step + 2]
    return round(max(b - a for a, b in zip(near, near[1:])), 2) if len(near) > 1 else None


def saved_rate(statuses: list[dict[str, Any]]) -> float | None:
    """Simulated time an hour between the first save and the last."""
    saves = saves_in(statuses)
    if len(saves) < 2:
        return None
    hours = (saves[-1]["date"] - saves[0]["date"]) / 3600
    return float(round((saves[-1]["time"] - saves[0]["time"]) / hours, 2))


def seconds_lost(save: dict[str, Any], arrivals: list[Arrival]) -> float | None:
    """By the steps up to a save's commit, against the pace of the 30 before it."""
    before = [seen for seen, row in arrivals if 0 < save["step"] - row["step"] <= 31]
    during = [seen for seen, row in arrivals
              if row["step"] >= save["step"] and seen <= save["date"]]
    if len(before) < 2 or not during:
        return None
    pace = (before[-1] - before[0]) / (len(before) - 1)
    return round(during[-1] - before[-1] - pace * len(during), 2)


def restarts(statuses: list[dict[str, Any]]) -> list[dict[str, Any]]:
    return [{key: attempt[key] for key in ("attempt", "date", "from_step", "cause")}
            for attempt in statuses[-1]["history"][1:]]


def typical_breakdown(statuses: list[dict[str, Any]]) -> dict[str, Any] | None:
    """Of all that were seen, the one with the median step."""
    seen = [status["step_breakdown"] for status in statuses if status.get("step_breakdown")]
    seen.sort(key=lambda each: float(each["seconds"]))
    return seen[len(seen) // 2] if seen else None


def summarise(submitted: float, arrivals: list[Arrival], statuses: list[dict[str, Any]],
              warm_up: int) -> dict[str, Any]:
    timed = arrivals[warm_up:]
    (began, first), (ended, last) = timed[0], timed[-1]
    hours = (ended - began) / 3600
    gaps = sorted(later[0] - earlier[0] for earlier, later in zip(timed, timed[1:]))
    last_save = statuses[-1]["last_save"]
    return {
        "layout_id": statuses[-1]["layout_id"],
        "attempts": statuses[-1]["attempt"],
        "seconds_to_first_step": round(arrivals[0][0] - submitted, 2),
        "seconds_to_last_save": round(last_save["date"] - submitted, 2) if last_save else None,
        "steps": len(gaps),
        "mean_seconds_per_step": round((ended - began) / len(gaps), 4),
        "median_seconds_between_rows": round(statistics.median(gaps), 4),
        "p99_seconds_between_rows": round(gaps[int(0.99 * (len(gaps) - 1))], 4),
        "longest_seconds_between_rows": [round(gap, 2) for gap in gaps[-3:]],
        "simulated_time_per_hour": round((last["time"] - first["time"]) / hours, 2),
        "saved_time_per_hour": saved_rate(statuses),
        "dt": last["dt"],
        "max_divergence": max(row["max_divergence"] for _, row in arrivals),
        "saves": [{"step": save["step"], "seconds": round(save["seconds"], 2),
                   "seconds_lost": seconds_lost(save, arrivals),
                   "gigabytes": round(save["bytes"] / 1e9, 2)} for save in saves_in(statuses)],
        "named_slow": sorted({each["node"] for seen in statuses for each in seen["stragglers"]}),
        "takeovers": [{**takeover, "rows_stopped_for": gap_after(takeover["step"], arrivals)}
                      for takeover in statuses[-1].get("takeovers", [])],
        "restarts": restarts(statuses),
        "step_breakdown": typical_breakdown(statuses),
    }


def write_trace(path: str, arrivals: list[Arrival], statuses: list[dict[str, Any]]) -> None:
    """Every row, and every status that differs in more than its progress, with its date."""
    events: list[dict[str, Any]] = [{"seen": seen, "row": row} for seen, row in arrivals]
    shown = None
    for status in statuses:
        gist = {key: status.get(key) for key in TRACED}
        if gist != shown:
            events.append({"seen": status["seen"], "status": gist})
        shown = gist
    with open(path, "w", encoding="utf-8") as trace:
        for event in sorted(events, key=lambda event: float(event["seen"])):
            print(json.dumps(event), file=trace)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case")
    parser.add_argument("--workers")
    parser.add_argument("--seconds", type=float, default=120, help="cancel the job after this")
    parser.add_argument("--saves", type=int, default=math.inf, help="or after so many commits")
    parser.add_argument("--warm-up", type=int, default=3, help="steps left out of the rates")
    parser.add_argument("--keep", action="store_true", help="leave the job on the cluster")
    parser.add_argument("--trace", help="write each row and change of status to this file")
    parser.add_argument("--logs", help="write what `millrace logs` says at the end to this file")
    options = parser.parse_args()

    submitted = time.time()
    workers = ["--workers", options.workers] if options.workers else []
    job = millrace("submit", options.case, *workers).strip()
    try:
        arrivals, statuses = follow(job, options.seconds, options.saves)
        if options.trace:
            write_trace(options.trace, arrivals, statuses)
        if options.logs:
            with open(options.logs, "w", encoding="utf-8") as logs:
                logs.write(millrace("logs", job))
        if len(arrivals) < options.warm_up + 2:
            raise SystemExit(f"too few steps; the job is {statuses[-1]['state']}: "
                             f"{statuses[-1]['reason']}")
        print(json.dumps({"job": job, **summarise(submitted, arrivals, statuses, options.warm_up)}))
    finally:
        if not options.keep:
            if json.loads(millrace("status", job, "--json"))["state"] not in ENDED:
                millrace("cancel", job)
            millrace("delete", job)


if __name__ == "__main__":
    main()
