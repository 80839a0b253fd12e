"""A flip in any copy of a setting is found or does no harm."""
import json
import os
import subprocess

import pytest

from cluster import BINARY

CASE = """
grid = { size = [6.0, 2.0, 3.0], cells = [16, 16, 16], stretch = 2.0 }
flow = { viscosity = 0.00051234, bulk_velocity = 1.0 }
walls.oscillation = { amplitude = 0.31234, period = 8.0 }
scalars = [{ name = "age", source = 0.71234, bottom_value = 0.0 }]
time.steps = 60
checkpoint.every_steps = 1000
statistics = { start_time = 0.0, averages = [{ phases = 4, period = 1.1234 }] }
output.planes = [{ normal = "x", position = 1.21234, every_time = 0.41234 }]
"""


@pytest.mark.skipif(bool(os.environ.get("MILLRACE_SANITIZE")),
                    reason="most of the memory is then the sanitizer's")
@pytest.mark.parametrize(
    "value", ["0.00051234", "0.31234", "0.71234", "1.1234", "1.21234", "0.41234"])
def test_no_copy_of_a_setting_changes_unseen(value, tmp_path):
    (tmp_path / "case.toml").write_text(CASE)

    def strike(seed, count):
        lines = subprocess.check_output(
            [BINARY.with_name("random_flips"), BINARY, tmp_path / "case.toml", "--value", value,
             "--seed", str(seed), "--trials", str(count)],
            text=True, env={**os.environ, "TMPDIR": str(tmp_path)}).splitlines()
        return [json.loads(line)["outcome"] for line in lines[1:-1]]

    outcomes = strike(1, 12)
    assert "caught" in outcomes, outcomes
    # A copy that is in use at that instant is not checked. One that rests unchecked gets through
    # each time that it is struck.
    for seed, outcome in enumerate(outcomes, 1):
        assert outcome != "wrong" or strike(seed, 3) != ["wrong"] * 3, outcomes
