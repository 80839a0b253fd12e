"""The leadership goes to a coordinator that reaches the workers."""

import contextlib
import json
import re
import select
import shutil
import socket
import socketserver
import subprocess
import threading

from cluster import background, holds_for, wait_until


class Carrying(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError):
            far = socket.create_connection(self.server.target)
            self.server.far_ends.append(far)
            while True:
                source = select.select([self.request, far], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                (far if source is self.request else self.request).sendall(data)


class Wire(socketserver.ThreadingTCPServer):
    """Leads to an address, and as in a power cut never tells it that a caller has gone."""

    daemon_threads = True

    def __init__(self, address: str) -> None:
        super().__init__(("127.0.0.1", 0), Carrying)
        host, _, port = address.rpartition(":")
        self.target, self.address = (host, int(port)), f"127.0.0.1:{self.server_address[1]}"
        self.far_ends: list[socket.socket] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()
        for each in self.far_ends:
            each.close()


def test_a_leader_that_one_worker_of_four_cannot_reach_is_replaced(
    start_cluster, library, tmp_path, monkeypatch
):
    monkeypatch.setenv("LD_PRELOAD", library("reject_ports"))
    monkeypatch.setenv("REJECTED_PORTS", str(tmp_path / "rejected"))
    cluster = start_cluster(workers=4, coordinators=3)
    (leader,), worker = cluster.nodes(leader=True), cluster.nodes(role="worker")[0]
    listed = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"]
    (address,) = (each["nodes"] for each in listed if each["name"] == leader["name"])
    link = wait_until(lambda: re.search(
        rf":(\d+) .*:(\d+) .*pid={worker['pid']},",
        subprocess.check_output(["ss", "-tnpH", "dst", address], text=True)))
    (tmp_path / "ports").write_text(" ".join(link.groups()))
    (tmp_path / "ports").rename(tmp_path / f"rejected.{worker['pid']}")
    wait_until(lambda: cluster.nodes(leader=True)[0]["name"] != leader["name"])
    wait_until(lambda: not cluster.nodes(state="down"))


def test_links_from_before_a_power_cut_do_not_win_the_lead(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    (leader,) = cluster.nodes(leader=True)
    settings = json.loads((cluster.folder / "cluster.json").read_text())
    with contextlib.ExitStack() as stack:
        wires = {each["name"]: stack.enter_context(Wire(each["nodes"]))
                 for each in settings["coordinators"]}
        followers = wires.keys() - {leader["name"]}
        closed = stack.enter_context(socket.socket())
        closed.bind(("127.0.0.1", 0))

        def start(name, reached):
            (folder := tmp_path / name).mkdir(exist_ok=True)
            shutil.copy(cluster.folder / "node.key", folder)
            for each in settings["coordinators"]:
                each["nodes"] = (wires[each["name"]].address if each["name"] in reached
                                 else f"127.0.0.1:{closed.getsockname()[1]}")
            (folder / "cluster.json").write_text(json.dumps(settings))
            return stack.enter_context(background(
                "worker", "--name", name, "--cluster", folder, "--data", folder / "data",
                "--threads", 1))

        workers = [start(name, wires) for name in "abc"]
        wait_until(lambda: len(cluster.nodes(role="worker")) == 4)
        for worker in workers:
            worker.kill()
            worker.wait()
        for far in wires[leader["name"]].far_ends:
            far.close()
        for name, reached in ("a", {leader["name"]}), ("b", {leader["name"]}), ("c", followers):
            start(name, reached)
        assert holds_for(20, lambda: cluster.nodes(leader=True)[0]["name"] == leader["name"])
