"""What a user adds to a result file is never dropped in silence."""

import json

import h5py
import pytest

from cluster import millrace

OUTPUT = {"planes": [{"normal": "x", "position": 1.0, "every_steps": 2},
                     {"normal": "y", "position": 0.0, "every_steps": 2}],
          "probes": [[1.0, 0.0, 0.3]], "snapshot_times": [0.0]}
ADDED = {"planes/x_1.h5": "mask", "planes/y_1.h5": "u@note", "probes.h5": "@note",
         "statistics.h5": "wall_units/mine", "final.h5": "vorticity/x",
         "snapshots/step_000000001.h5": "q"}
TABLES = "diagnostics.csv", "probes.csv", "statistics.csv"


@pytest.fixture
def run(case, tmp_path):
    path = case(output=OUTPUT, statistics={"every_steps": 1})
    return lambda steps: millrace("run", path, "--out", tmp_path / "out", "--threads", 1,
                                  "--set", f"time.steps={steps}").stderr


def as_of_the_third_release(out):
    for name in ADDED:
        with h5py.File(out / name, "r+") as file:
            del file.attrs["contents"]


@pytest.mark.parametrize("is_old", [False, True])
def test_a_file_with_additions_is_kept_when_it_is_written_anew(run, tmp_path, is_old):
    out = tmp_path / "out"
    run(10)
    if is_old:
        as_of_the_third_release(out)
    for name, added in ADDED.items():
        with h5py.File(out / name, "r+") as file:
            owner, is_attribute, attribute = added.partition("@")
            (file[owner or "/"].attrs if is_attribute else file)[attribute or owner] = 7
    for name in TABLES:
        (out / name).write_text((out / name).read_text().replace("\n", ",mine\n"))
    summary = json.loads((out / "summary.json").read_text())
    (out / "summary.json").write_text(json.dumps({**summary, "mine": 7}))
    before = {out / name: (out / name).read_bytes() for name in (*ADDED, *TABLES, "summary.json")}

    said = run(20)
    for path, contents in before.items():
        assert (out / "earlier" / f"{path.stem}.1{path.suffix}").read_bytes() == contents
        assert f"{path} is written anew" in said
    with h5py.File(out / "planes/x_1.h5") as file:
        assert list(file["step"]) == list(range(2, 21, 2))
    assert "written anew" not in run(30) and len(list((out / "earlier").iterdir())) == len(before)


def test_what_only_an_earlier_export_had_is_no_addition(run, tmp_path):
    run(30)
    other = tmp_path / "other"
    millrace("export", tmp_path / "out", "--out", other, "--aligned")
    as_of_the_third_release(other)
    for options in [], ["--part", "1/1"], ["--aligned"]:
        millrace("export", tmp_path / "out", "--out", other, *options)
    assert not (other / "earlier").exists()


@pytest.mark.parametrize("is_old", [False, True])
def test_an_edited_xdmf_file_is_kept(run, tmp_path, is_old):
    def export(steps):
        run(steps)
        return millrace("export", tmp_path / "out", "--out", other, "--aligned").stderr

    def rewrite(change):
        for path in paths:
            text = path.read_text()
            path.write_text(change(text[:text.index("</Xdmf>\n") + 8] if is_old else text))

    other = tmp_path / "other"
    paths = other / "final.xdmf", other / "series.xdmf", other / "snapshots/step_000000001.xdmf"
    export(10)
    rewrite(str)
    assert "written anew" not in export(20)
    rewrite(lambda text: text.replace('Name="p"', 'Name="mine"'))
    assert export(30).count("written anew") == len(paths)
    for path in paths:
        assert "mine" in (other / "earlier" / f"{path.stem}.1.xdmf").read_text()


def test_additions_outlast_another_count_of_parts_and_a_second_field_set_aside(run, tmp_path):
    def export(*options):
        millrace("export", tmp_path / "out", "--out", other, *options)

    def add(path):
        with h5py.File(path, "r+") as file:
            file["mine"] = 7

    other = tmp_path / "other"
    run(10)
    export("--part", "1/1")
    add(*other.glob("final.parts/*.h5"))
    export()
    add(other / "final.h5")
    for steps in 20, 30:
        run(steps)
        export("--no-fields")
        export()
    kept = [*other.glob("earlier/final.parts/*.h5"), other / "earlier/final.h5"]
    assert len(kept) == 2
    for path in kept:
        with h5py.File(path) as file:
            assert "mine" in file


def test_a_table_that_a_later_span_lacks_is_kept(case, tmp_path):
    out = tmp_path / "out"
    (tmp_path / "lull.toml").write_text("""
        grid = { size = [4.0, 2.0, 2.0], cells = [8, 16, 8] }
        flow = { viscosity = 0.005, pressure_gradient = [[10.0, 1e-5], [11.0, 0.0]] }
        scalars = [{ name = "heat", bottom_value = 1, top_value = 0, buoyancy = 0.1, noise = 0.01 }]
        time = { end_time = 40.0 }
        statistics = { start_time = 0.0, every_steps = 1 }""")
    millrace("run", tmp_path / "lull.toml", "--out", out, "--threads", 1)
    table = out / "statistics_wall_units.csv"
    edited = table.read_text().replace("\n", ",mine\n")
    table.write_text(edited)
    assert f"{table} is no part" in millrace("export", out, "--out", out, "--from-time", 20).stderr
    assert (out / "earlier" / f"{table.stem}.1.csv").read_text() == edited and not table.exists()
