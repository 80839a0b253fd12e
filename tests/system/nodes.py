"""Stops and starts the nodes of a local cluster one by one, as an administrator does."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

import process_groups
from api import Api
from cluster import background, claim_ports, living_processes, wait_until


class Nodes(contextlib.ExitStack):
    """Those that it starts end with it."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.coordinators = [node["name"] for node in cluster.nodes(role="coordinator")]
        for node in cluster.nodes(role="coordinator"):
            claim_ports(node["address"].rpartition(":")[2])
        self.workers = [node["name"] for node in cluster.nodes(role="worker")]

    def data(self, name):
        return self.cluster.folder / "nodes" / name

    def start(self, *names, arguments=(), **options):
        for name in names:
            role = name.partition("-")[0]
            words = [role, "--data", self.data(name), "--name", name]
            words += ["--cluster", self.cluster.folder, *arguments]
            words += ["--threads", 1] if role == "worker" else []
            log = self.enter_context(open(self.cluster.folder / "logs" / f"{name}.log", "a"))
            self.enter_context(background(*words, stderr=log, start_new_session=True, **options))

    def groups(self, *names):
        """Each node is a process group, with its etcd or its solvers."""
        wanted, found = {self.data(name).resolve() for name in names}, set()
        for group, words in living_processes():
            data = words.partition("\0--data\0")[2].partition("\0")[0]
            if data and Path(words.rpartition("\0")[2], data).resolve() in wanted:
                found.add(group)
        return found

    def signal(self, number, *names):
        process_groups.send(self.groups(*names), number)

    def freeze(self, *names):
        process_groups.freeze(self.groups(*names))

    def kill(self, *names):
        groups = self.groups(*names)
        process_groups.send(groups, signal.SIGSTOP)  # so that none outlives another
        process_groups.kill(groups)

    def put_back(self, name, copy: Path):
        shutil.rmtree(self.data(name), ignore_errors=True)
        shutil.copytree(copy, self.data(name))

    def start_from_sole_survivor(self, survivor, *workers):
        (self.data(survivor) / "sole-survivor").touch()
        self.start(*self.coordinators, *workers)

    def advice(self, among=None):
        """The coordinator from which some message says to restore."""
        found = re.search(r"cluster restore --from ([\w-]+)`", str(self.answers(among=among)))
        return found and found[1]

    def restore(self, among=None):
        """Does as a message says, and gives the coordinator that it names."""
        source = wait_until(lambda: self.advice(among))
        self.cluster.command("cluster", "restore", "--from", source)
        return source

    def declare(self, name, source):
        self.cluster.command("cluster", "restore", "--from", source, "--data", self.data(name))

    def answers(self, path="/v1/jobs", token=None, among=None):
        """The status and body from each coordinator that is listening."""
        found = []
        for name in among or self.coordinators:
            with contextlib.suppress(OSError):
                found.append(Api(self.cluster, name, token).get(path))
        return found

    def wait_for_refusal(self, words):
        """Nothing may be shown meanwhile."""

        def says():
            answers = self.answers()
            assert all(status == 503 for status, _ in answers), answers
            return any(words in body["error"] for _, body in answers)

        wait_until(says)

    def wait_for_all(self):
        """For a moment the leader may still have the greeting of a process that was killed."""

        def are_up(nodes):
            return all(node["state"] == "up" and os.path.exists(f"/proc/{node['pid']}/cwd")
                       for node in nodes if node["role"] == "coordinator")

        wait_until(lambda: any(status == 200 and are_up(body)
                               for status, body in self.answers("/v1/nodes")))
