"""The commands that measure, and through them the mesh between real processes."""
import contextlib
import csv
import json
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import background, millrace, wait_until
from test_starts import GRID, field_on, write_field


def bench(*arguments):
    return json.loads(millrace("bench", *arguments, "--steps", 4, "--json").stdout)


@pytest.fixture
def start_ranks(tmp_path):
    """Starts each rank as its own command, as on separate machines."""
    running = contextlib.ExitStack()

    def start(count, *arguments):
        (tmp_path / "key").write_text("a secret")
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
        peers = ",".join(f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners)
        shared = (*arguments, "--peers", peers, "--key-file", tmp_path / "key")
        started = []
        for rank, listener in enumerate(listeners):
            with listener:
                started.append(running.enter_context(background(
                    *shared, "--rank", rank,
                    "--listener", listener.fileno(), pass_fds=[listener.fileno()],
                    stdout=subprocess.PIPE, stderr=subprocess.PIPE)))
        return started

    with running:
        yield start


def wait_until_stepping(process):
    """Setting up a tiny case takes far less than this much processor time."""

    def ticks_used():
        with open(f"/proc/{process.pid}/stat") as stat:
            return sum(map(int, stat.read().rpartition(")")[2].split()[11:13]))

    wait_until(lambda: ticks_used() > 30)


def test_the_table_gives_phases_bytes_messages_and_memory(case):
    table = millrace("bench", case(), "--layout", "2x2", "--steps", 3).stdout
    for words in ("stages", "pressure", "bytes sent", "messages sent", "peak memory"):
        assert words in table


def test_phases_add_up_and_one_rank_sends_nothing(case):
    report = bench(case(), "--workers", 1)
    assert report["bytes_sent"]["max"] == 0
    assert 0 < sum(phase["mean"] for phase in report["phases"]) <= report["mean_seconds_per_step"]


def test_rank_0_reports_the_spread_of_every_rank(case):
    report = bench(case(), "--layout", "2x2")
    assert len(report["step_seconds"]) == 4
    waits = [rank["seconds_waiting"] for rank in report["ranks"]]
    spread = report["seconds_waiting"]
    assert [spread[name] for name in ("min", "median", "max")] == [*sorted(waits)[:2], max(waits)]
    assert waits[spread["max_rank"]] == max(waits)
    assert report["busiest_rank"] == report["ranks"][spread["min_rank"]]
    for rank in report["ranks"]:
        assert sum(rank["waits"].values()) == pytest.approx(rank["seconds_waiting"])


def test_the_critical_path_of_a_trace_is_as_long_as_the_steps(case, tmp_path):
    report = bench(case(), "--layout", "2x2", "--trace", tmp_path / "traces")
    script = Path(__file__).parents[2] / "benchmarks" / "solver" / "critical_path.py"
    table = subprocess.check_output([sys.executable, script, tmp_path / "traces"], text=True)
    with open(tmp_path / "traces" / "rank-0.csv") as trace:
        marks = [float(row["time"]) for row in csv.DictReader(trace) if row["event"] == "step"]
    assert len(marks) == report["steps"] + 1
    step = (marks[-1] - marks[0]) / report["steps"]
    assert float(table.split()[0]) == pytest.approx(1e3 * step, abs=0.01)


def test_a_start_file_is_repeated_to_fill_a_larger_box(case, tmp_path):
    field = tmp_path / "field.h5"
    write_field(field, field_on(GRID["cells"], GRID["stretch"]))
    steps = {"steps": 4, "dt": 0.01}
    wide = {**GRID, "size": [12.0, 2.0, 9.0], "cells": [32, 24, 36]}
    once = bench(case(grid=GRID, time=steps), "--workers", 1, "--start", field)["last_row"]
    tiled = bench(case(grid=wide, time=steps), "--layout", "2x2", "--start", field)["last_row"]
    built_in = bench(case(grid=GRID, time=steps), "--workers", 1)["last_row"]
    # Each copy is stretched a little, so they are not exactly alike.
    assert tiled["dissipation"] == pytest.approx(once["dissipation"], rel=1e-3)
    assert built_in["dissipation"] != pytest.approx(once["dissipation"], rel=1e-2)


def test_two_levels_send_fewer_messages_for_the_same_bits(case):
    wide = {"size": [6.283, 2.0, 3.142], "cells": [16, 24, 28]}
    options = (case(grid=wide), "--layout", "1x7", "--pressure", "transpose4", "--exchange")
    direct, two_level = bench(*options, "direct"), bench(*options, "two-level")
    assert two_level["last_row"] == direct["last_row"]
    assert two_level["messages_sent"]["mean"] < direct["messages_sent"]["mean"]


def test_ranks_started_separately_compute_the_same(case, start_ranks):
    ranks = start_ranks(3, "bench", case(), "--steps", 4, "--json")
    assert [rank.wait(120) for rank in ranks] == [0, 0, 0]
    assert json.load(ranks[0].stdout)["last_row"] == bench(case(), "--workers", 3)["last_row"]


def test_pauses_of_five_seconds_and_of_everyone_are_harmless(case, start_ranks):
    ranks = start_ranks(2, "bench", case(), "--steps", 10**8)
    wait_until_stepping(ranks[0])
    for paused, seconds in ((ranks[1:], 5), (ranks, 11)):
        for rank in paused:
            rank.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for rank in paused:
            rank.send_signal(signal.SIGCONT)
            time.sleep(0.3)
    time.sleep(1)
    assert [rank.poll() for rank in ranks] == [None, None]


@pytest.mark.parametrize("fault, words", [(signal.SIGKILL, "lost the link to rank 1"),
                                          (signal.SIGSTOP, "heard nothing from rank 1")])
def test_a_lost_peer_is_named(case, start_ranks, fault, words):
    survivor, victim = start_ranks(2, "bench", case(), "--steps", 10**8)
    wait_until_stepping(survivor)
    victim.send_signal(fault)
    assert survivor.wait(60) == 1
    assert words in survivor.stderr.read()


@pytest.mark.parametrize("options", [
    ("--layout", "2by2"), ("--layout", "900x1"), ("--layout", "2x2", "--workers", 3),
    ("--pressure", "multigrid"), ("--steps", 0), ("--rank", 0), ("--peers", "127.0.0.1"),
    ("--rank", 0, "--peers", "127.0.0.1"), ("--start", "absent.h5"),
])
def test_bad_options_are_bad_input(case, options):
    assert millrace("bench", case(), *options, status=2).stderr


def test_a_prime_group_exchanges_in_two_levels():
    arguments = ("--workers", 17, "--bytes", 64, "--rounds", 30, "--json")
    assert json.loads(millrace("bench-exchange", *arguments).stdout)["messages_sent"] < 9


@pytest.mark.measures_resources
def test_calibration_changes_only_the_machine_figures(start_cluster):
    cluster = start_cluster(workers=1)
    settings = cluster.folder / "cluster.json"
    before = json.loads(settings.read_text())
    figures = cluster.json("calibrate", "--workers", 2)
    assert figures != before["machine"] and min(figures.values()) > 0
    assert json.loads(settings.read_text()) == {**before, "machine": figures}
