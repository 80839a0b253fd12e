"""Records that go back in time bring back no token that was removed or replaced."""

import json
import shutil

import pytest

from api import Api
from cluster import wait_until
from nodes import Nodes
from test_regained_quorums import wait_until_all_pass


@pytest.mark.parametrize("coordinators, replacements, working", [
    (1, 1, ["cy"]), (3, 1, ["cy"]), (1, 8, [])])
def test_an_accepted_loss_revives_no_token(
    start_cluster, tmp_path, coordinators, replacements, working
):
    cluster = start_cluster(workers=1, coordinators=coordinators)

    def add(name):
        cluster.command("user", "add", name, "--out", tmp_path / name)
        token = (tmp_path / name / "token").read_text().strip()
        shutil.rmtree(tmp_path / name)
        return token

    tokens = {name: add(name) for name in ("ada", "bo", "cy")}
    with Nodes(cluster) as nodes:
        old, *lost = nodes.coordinators
        if lost:
            wait_until_all_pass(nodes, "age", 1)
        nodes.kill(old)
        shutil.copytree(nodes.data(old), tmp_path / "backup")
        nodes.start(old)
        cluster.command("user", "remove", "ada")
        for _ in range(replacements):
            add("bo")
        note = nodes.data("worker-1") / "testimony.json"
        wait_until(lambda: len(json.loads(note.read_text())["testimony"].get("revoked", [0] * 8))
                   >= min(replacements + 1, 8))
        nodes.kill(*nodes.coordinators, *nodes.workers)
        nodes.put_back(old, tmp_path / "backup")
        for name in lost:
            shutil.rmtree(nodes.data(name))
            (nodes.data(old) / "sole-survivor").touch()
        nodes.start(*nodes.coordinators, *nodes.workers)
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        for _ in range(2):
            nodes.wait_for_all()
            for name, token in tokens.items():
                (status,) = wait_until(
                    lambda: {Api.leader(cluster, token).get("/v1/user")[0]} - {503})
                assert status == (200 if name in working else 401), name
            nodes.kill(*nodes.coordinators)
            nodes.start(*nodes.coordinators)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost records knew of it")
def test_a_token_that_0_4_revoked_is_not_revived(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
    with Nodes(cluster) as nodes:
        (name,), note = nodes.coordinators, nodes.data("worker-1") / "testimony.json"
        nodes.kill(name)
        shutil.copytree(nodes.data(name), tmp_path / "backup")
        nodes.start(name)
        wait_until(lambda: json.loads(note.read_text())["testimony"]["mark"]["term"] > 1)
        without_tokens = note.read_text()  # as every note of 0.4.0 is
        cluster.command("user", "remove", "ada")
        nodes.kill(name, *nodes.workers)
        note.write_text(without_tokens)
        nodes.put_back(name, tmp_path / "backup")
        nodes.start(name, *nodes.workers)
        nodes.wait_for_refusal("older than those seen")
        cluster.command("cluster", "accept-loss", "--delete-saves")
        token = (tmp_path / "ada" / "token").read_text().strip()
        assert wait_until(lambda: {Api.leader(cluster, token).get("/v1/user")[0]} - {503}) == {401}
