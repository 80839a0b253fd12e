"""Times exports, packs and uploads between one-core hosts on slow links.

Each host is a network namespace of this machine, so it needs root, iproute2 and nftables. By
default the job is one row along x of the pencils that 960 workers would have, cut short in y. The
fault is a power cut, which closes no connection, of every worker and two coordinators.
"""

import argparse
import json
import math
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "faults"))
from network import Network, isolate_this_program, link_of, run  # noqa: E402

CASE = """
[grid]
size = [25.13, 2.0, 0.39]
cells = {cells}
[flow]
re_bulk = 2800
[time]
steps = 1
[initial]
{initial}
[resources]
layout = {layout}
"""
COORDINATORS, WORKERS, CLIENT, FIREWALLED = range(2, 5), range(5, 45), 45, 46
SLOW_CLIENTS = range(47, 63)  # so many would need more cores at full speed
STEP_SECONDS = 0.2
OUTAGE_SECONDS = 10


class Site:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        network, link = Network(mtu=60000), link_of(options.mbit, "512k")
        self.enter = {host: network.add(host, link, link)
                      for host in (*COORDINATORS, *WORKERS, CLIENT, FIREWALLED)}
        slow = link_of(options.mbit / 16, "256k")
        self.enter |= {host: network.add(host, slow, slow) for host in SLOW_CLIENTS}
        for host in SLOW_CLIENTS:
            run(*self.enter[host], "ip", "link", "set", "eth0", "mtu", 9000)
        run(*self.enter[FIREWALLED], "nft", "-f", "-", feed=(
            "table ip wall { chain out { type filter hook output priority 0; ip daddr"
            f" {Network.address(WORKERS[0])}-{Network.address(WORKERS[-1])} drop; }}; }}"))
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        os.environ["MILLRACE_CLUSTER"] = str(folder / "cluster")
        run(options.millrace, "cluster", "init", "--dir", folder / "cluster",
            "--coordinators", ",".join(map(Network.address, COORDINATORS)))
        for host in *COORDINATORS, *WORKERS:
            self.start(host)
        while subprocess.run(self.line(CLIENT, "nodes", "--json"), capture_output=True,
                             text=True).stdout.count('"idle"') < len(WORKERS):
            time.sleep(0.5)

    def line(self, host: int, *words: object) -> list[str]:
        """The coordinators share the first core, and a client has the second."""
        cores = sorted(os.sched_getaffinity(0))
        own = (cores[:1] if host in COORDINATORS else cores[2:] if host in WORKERS
               else cores[:2] if host in SLOW_CLIENTS else cores[1:2])
        return [*self.enter[host], "taskset", "-c", ",".join(map(str, own or cores)),
                self.options.millrace, *map(str, words)]

    def start(self, host: int) -> None:
        role = (["coordinator", "--name", f"coordinator-{host - 1}"] if host in COORDINATORS
                else ["worker", "--name", f"worker-{host}", "--threads", "1"])
        self.nodes[host] = subprocess.Popen(
            self.line(host, *role, "--data", self.folder / str(host)), stderr=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL, start_new_session=True)

    def leader(self) -> int:
        nodes = json.loads(run(*self.line(CLIENT, "nodes", "--json")))
        return next(int(node["name"][-1]) + 1 for node in nodes if node.get("leader"))

    def cut_power(self, hosts: list[int]) -> None:
        silence = "table ip off { chain out { type filter hook output priority 0; drop; }; }"
        for host in hosts:
            run(*self.enter[host], "nft", "-f", "-", feed=silence)
            os.killpg(self.nodes[host].pid, signal.SIGKILL)
        for host in hosts:
            self.nodes[host].wait()
            run(*self.enter[host], "ss", "--kill", "--tcp")
        time.sleep(OUTAGE_SECONDS)
        for host in hosts:
            run(*self.enter[host], "nft", "flush", "ruleset")
            self.start(host)

    def measure(self, name: str, size: float, commands: dict[int, list[object]],
                fault: bool = False) -> None:
        """Runs each host's command at once. Together they move `size` bytes."""
        leader = self.leader()
        samples, began, work = [traffic()], time.monotonic(), children_seconds()
        running = [subprocess.Popen(self.line(host, *words), stdout=subprocess.DEVNULL,
                                    stderr=subprocess.DEVNULL)
                   for host, words in commands.items()]
        if fault:
            time.sleep(3)
            self.cut_power([leader, next(c for c in COORDINATORS if c != leader), *WORKERS])
        while any(command.poll() is None for command in running):
            time.sleep(0.01)
            if time.monotonic() - began > len(samples) * STEP_SECONDS:
                samples.append(traffic())
        seconds, work = time.monotonic() - began, children_seconds() - work
        samples.append(traffic())
        busiest = [max(after[host] - before[host] for host in WORKERS)
                   for before, after in zip(samples, samples[1:])]
        rates = [sum(after[host] - before[host] for host in commands) / STEP_SECONDS
                 for before, after in zip(samples, samples[1:])]
        moved = sum(rates) * STEP_SECONDS
        busy = statistics.median([rate for rate in rates if rate > max(rates) / 20] or [0])
        print(f"{name}: {seconds:.1f} s, {size / seconds / 1e6:.1f} MB/s"
              f" ({busy / 1e6:.1f} while busy),"
              f" status {max(command.returncode for command in running)};"
              f" clients moved {moved / size:.3f} times the data, at {work / size * 1e9:.1f} ns a"
              f" byte; the busiest worker of each {STEP_SECONDS} s moved a mean of"
              f" {sum(busiest) / len(busiest) / 1e6:.2f} MB", flush=True)


def traffic() -> dict[int, int]:
    """The bytes that each host has sent and received."""
    lines = (line.replace(":", " ").split() for line in Path("/proc/net/dev").open())
    return {int(words[0][4:]): int(words[1]) + int(words[9])
            for words in lines if words[0].startswith("port")}


def children_seconds() -> float:
    return os.times().children_user + os.times().children_system


def measure_all(site: Site, folder: Path, options: argparse.Namespace) -> None:
    out, pack, second = folder / "out", folder / "pack", folder / "second.toml"
    array = math.prod(options.cells) * 8

    def export(name: str, share: float, parts: dict[int, str], fault: bool = False) -> None:
        shutil.rmtree(out, ignore_errors=True)
        site.measure(name, 4 * array * share, {
            host: ["export", 1, "--out", out, *["--part", part] * bool(part)]
            for host, part in parts.items()}, fault)

    for _ in range(options.repeats):
        export("export", 1, {CLIENT: ""})
    export("export through a coordinator", 1, {FIREWALLED: ""})
    if not options.whole_only:
        site.measure("check", 4 * array, {CLIENT: ["check", out / "final.h5"]})
        export("one slow client's part", 1 / 17, {SLOW_CLIENTS[0]: "2/17"})
        export("sixteen slow clients", 16 / 17, {  # the first part has the report too
            host: f"{part}/17" for part, host in enumerate(SLOW_CLIENTS, 2)})
        save = json.loads(run(*site.line(CLIENT, "status", 1, "--json")))["last_save"]["bytes"]
        site.measure("pack", save, {CLIENT: ["pack", 1, "--out", pack]})
        site.measure("unpack", save, {CLIENT: ["unpack", pack]})
        run(*site.line(CLIENT, "delete", 2))
        shutil.rmtree(pack)
    export("export with the fault", 1, {CLIENT: ""}, fault=True)
    for name, host, fault in (("", CLIENT, False), (" through a coordinator", FIREWALLED, False),
                              (" with the fault", CLIENT, True)):
        site.measure(f"upload{name}", 3 * array, {host: ["submit", second]}, fault)
        for job in json.loads(run(*site.line(CLIENT, "queue", "--json"))):
            subprocess.run(site.line(CLIENT, "cancel", job["job"]), capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", default="build/millrace")
    parser.add_argument("--mbit", type=float, default=800, help="each link's speed, each way")
    parser.add_argument("--repeats", type=int, default=3, help="of the calm export")
    parser.add_argument("--cells", type=int, nargs=3, default=[3840, 96, 90])
    parser.add_argument("--layout", type=int, nargs=2, default=[40, 1])
    parser.add_argument("--whole-only", action="store_true", help="for a build without parts")
    options = parser.parse_args()
    isolate_this_program()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        folder = Path(name)
        site = Site(options, folder)
        for case, initial in ("first", ""), ("second", 'kind = "file"\npath = "out/final.h5"'):
            (folder / f"{case}.toml").write_text(
                CASE.format(initial=initial, cells=options.cells, layout=options.layout))
        run(*site.line(CLIENT, "submit", folder / "first.toml"))
        run(*site.line(CLIENT, "watch", 1))
        measure_all(site, folder, options)
        for node in site.nodes.values():
            os.killpg(node.pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
