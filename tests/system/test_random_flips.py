"""A short campaign of random flips in real solvers' memory."""
import json
import os
import subprocess

import pytest

from cluster import BINARY, ROOT

TOOL = BINARY.with_name("random_flips")
TRIALS = 40


@pytest.mark.skipif(bool(os.environ.get("MILLRACE_SANITIZE")),
                    reason="most of the memory is then the sanitizer's")
@pytest.mark.parametrize("precision, threads", [("double", "1"), ("mixed", "1"), ("mixed", "2")])
@pytest.mark.long
def test_few_random_flips_change_what_leaves_the_solvers(precision, threads, tmp_path):
    case = (ROOT / "tests/faults/flips/small.toml").read_text()
    for long, short in (("steps = 110", "steps = 22"), ("[96, 64, 64]", "[96, 64, 32]"),
                        ("layout = [2, 2]", "layout = [2, 1]")):
        assert long in case
        case = case.replace(long, short)
    (tmp_path / "case.toml").write_text(case)
    lines = subprocess.check_output(
        [TOOL, BINARY, tmp_path / "case.toml", "--precision", precision, "--trials", str(TRIALS),
         "--threads", threads],
        text=True, env={**os.environ, "TMPDIR": str(tmp_path)}).splitlines()
    counts = json.loads(lines[-1])
    # The moments are seeded, but what a solver is doing at each is not. If 1 flip in 100 gets
    # through and 25 are caught, this fails by chance once in 15,000 runs.
    assert counts.get("wrong", 0) + counts.get("hung", 0) <= 4, lines
    assert counts.get("caught", 0) >= 1, lines
