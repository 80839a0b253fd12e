"""The check of layers and names that `make lint` runs."""

import runpy

import pytest

from cluster import ROOT

script = runpy.run_path(ROOT / "scripts" / "check_layers.py")
faults_of = script["faults_of"]


def faults(*texts):
    files = {f"{index}.cpp": text for index, text in enumerate(texts)}
    return list(faults_of({"grid": files}, {"grid": {"grid"}, "cli": {"cli"}}))


def within(namespace, text):
    return f"namespace {namespace} {{\n{text}\n}}  // namespace {namespace}\n"


@pytest.mark.parametrize(
    "definition",
    ["class Transfer {", "struct Seal : Base {", "inline constexpr double kNegligible = 1;"],
)
def test_a_name_that_two_files_define_is_caught_unless_it_is_private(definition):
    shared = within("millrace::inline grid", definition)
    private = within("millrace::inline grid", within("", definition))
    assert "both define millrace::grid::" in faults(shared, shared)[0]
    assert not faults(shared, private, private)


def test_a_file_outside_its_layer_is_caught():
    assert "opens millrace," in faults(within("millrace", ""))[0]
    assert "opens millrace::cli," in faults(within("millrace::inline cli", ""))[0]
    assert "includes cli/" in faults('#include "cli/text.hpp"')[0]


def leader_faults(includes):
    files = {
        f"src/cluster/leader/{name}": f'#include "cluster/leader/{included}.hpp"'
        for name, included in includes.items()
    }
    return list(script["leader_faults"](files))


def test_the_leaders_includes_run_only_downwards():
    assert not leader_faults({"jobs/a.cpp": "jobs/a", "jobs/a.hpp": "data/b", "c.cpp": "jobs/a"})
    assert "higher layer" in leader_faults({"data/b.cpp": "jobs/a"})[0]
    assert "higher layer" in leader_faults({"requests/b.cpp": "leader"})[0]
    assert "cycle" in leader_faults({"data/a.cpp": "data/b", "data/b.hpp": "data/a"})[0]
    assert "none of the leader's layers" in leader_faults({"other/a.cpp": "data/b"})[0]
