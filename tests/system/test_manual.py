"""The manual's examples work, and it names every key and option."""

import os
import re
import subprocess
import sys

import pytest

from cluster import BINARY, ROOT, millrace, read_summary

CASE_FILES = (ROOT / "docs/research/case-files.md").read_text()
COMMANDS = (ROOT / "docs/research/commands.md").read_text()


def examples(page, language):
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)


def test_the_example_case_and_its_additions_are_accepted(tmp_path):
    whole, *additions = examples(CASE_FILES, "toml")
    (tmp_path / "case.toml").write_text("\n".join([whole, *additions]))
    assert "256 x 128 x 128" in millrace("plan", tmp_path / "case.toml").stdout


@pytest.mark.parametrize("number", range(3), ids=["surface layer", "rough", "gust"])
def test_each_example_flow_is_accepted(tmp_path, number):
    cases = examples((ROOT / "docs/research/flows.md").read_text(), "toml")
    (tmp_path / "case.toml").write_text(cases[number])
    assert millrace("plan", tmp_path / "case.toml").stderr == ""


def test_the_example_mistake_gives_the_example_message(tmp_path):
    whole = examples(CASE_FILES, "toml")[0]
    (tmp_path / "retau180.toml").write_text(whole.replace("re_bulk", "re_blk"))
    message = millrace("plan", "retau180.toml", cwd=tmp_path, status=2).stderr
    assert [message] == examples(CASE_FILES, "text")


def test_the_example_commands_run(case, tmp_path):
    case()
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    (tmp_path / "millrace").symlink_to(BINARY)
    for script in examples(COMMANDS, "sh"):
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=environment, check=True)
    for folder in ("results", "exported"):
        assert read_summary(tmp_path / folder)["state"] == "finished"


@pytest.mark.parametrize("top, height, cells", [("no-slip", 2.0, 12), ("free-slip", 1.0, 24)])
def test_the_example_plots_show_a_profile_from_the_wall_to_y_0(case, tmp_path, top, height, cells):
    path = case(walls={"top": top}, grid={"size": [6.0, height, 3.0], "cells": [8, 24, 8]},
                statistics={"start_time": 0.0})
    millrace("run", path, "--out", tmp_path / "out")
    count = ("import matplotlib.pyplot as plt\n"
             "print(*(len(line.get_xdata()) for axes in plt.gcf().axes for line in axes.lines"
             " if axes.get_xscale() == 'log'))")
    for code in (*examples((ROOT / "docs/research/outputs.md").read_text(), "python"),
                 (ROOT / "tools" / "plot_results.py").read_text()):
        printed = subprocess.check_output([sys.executable, "-c", code + count, "out", "a.png"],
                                          cwd=tmp_path, env={**os.environ, "MPLBACKEND": "agg"})
        assert int(printed) == cells


def test_the_examples_that_take_a_finished_job_run(start_cluster, case, tmp_path):
    def page(name):
        return next(ROOT.glob(f"docs/*/{name}.md")).read_text()
    path = case(grid={"size": [6.0, 2.0, 3.0], "cells": [16, 24, 16]}, time={"steps": 200},
                statistics={"start_time": 0.0})
    path.write_text("\n".join([path.read_text(), *examples(page("precision"), "toml")]))
    here = start_cluster(workers=1)
    here.wait_for(here.submit(path))
    here.export("1", tmp_path / "out")
    (tmp_path / "millrace").symlink_to(BINARY)
    script = "".join(examples(page("convergence") + page("packs"), "sh"))
    for old, new in {" 12 ": " 1 ", "350": "5", "--cluster here": "",
                     "--cluster there": ""}.items():
        assert old in script
        script = script.replace(old, new)
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}", "MPLBACKEND": "agg",
                   "MILLRACE_CLUSTER": str(here.folder)}
    for command in (["sh", "-ec", script],
                    [sys.executable, "-c", *examples(page("statistics"), "python")]):
        subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    assert read_summary(tmp_path / "late")["statistics"]["first_time"] > 1
    assert here.json("status", "2")["step"] == 200


def test_the_tutorial_runs_on_small_grids(tmp_path):
    page = (ROOT / "docs/research/tutorial.md").read_text()
    for large, small in (("[64, 96, 64]", "[12, 24, 12]"), ("[80,128,80]", "[16,24,16]"),
                         ("end_time = 100.0", "end_time = 2.0"), ("end_time=3000", "end_time=4")):
        assert large in page
        page = page.replace(large, small)
    (tmp_path / "channel.toml").write_text(*examples(page, "toml"))
    (tmp_path / "millrace").symlink_to(BINARY)
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}",
                   "PYTHONPATH": str(ROOT / "python"), "MPLBACKEND": "agg"}
    for command in (["sh", "-ec", "".join(examples(page, "sh"))],
                    [sys.executable, "-c", *examples(page, "python")]):
        subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    assert read_summary(tmp_path / "job-3")["state"] == "finished"
    assert (tmp_path / "grids.html").exists() and (tmp_path / "friction.png").exists()


def prose_of(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links_in(page):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose_of(page)):
        path, _, anchor = link.partition("#")
        yield (page.parent / path).resolve() if path else page, anchor


def anchors_in(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere():
    broken = [
        (page.name, target.name, anchor)
        for pattern in ("*.md", "changelog/*.md", "docs/**/*.md", "journal/*.md")
        for page in ROOT.glob(pattern)
        for target, anchor in links_in(page)
        if not target.exists() or (anchor and anchor not in anchors_in(target))
    ]
    assert broken == []


def test_every_script_that_an_example_calls_can_be_run():
    manual = "".join(page.read_text() for page in ROOT.glob("docs/**/*.md"))
    scripts = re.findall(r"^\w+/[\w/]+\.(?:py|sh)", "".join(examples(manual, "sh")), re.MULTILINE)
    assert scripts and [name for name in scripts if not os.access(ROOT / name, os.X_OK)] == []


def test_the_readme_lists_every_page():
    listed = {target for target, _ in links_in(ROOT / "README.md")}
    assert {page.resolve() for page in ROOT.glob("docs/**/*.md")} - listed == set()


def commands_under(*words):
    text = millrace(*words, "--help").stdout
    children = re.findall(r"^  ([a-z]+) ", text.partition("Subcommands:")[2], re.MULTILINE)
    if not children:
        yield " ".join(words), set(re.findall(r"--[a-z-]+", text)) - {"--help"}
    for child in children:
        yield from commands_under(*words, child)


def test_every_command_and_option_is_described():
    missing = [
        (command, word)
        for command, options in commands_under()
        for word in (f"`{command}", *options)
        if word not in COMMANDS
    ]
    assert missing == []
