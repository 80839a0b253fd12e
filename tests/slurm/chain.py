"""Runs the manual's Slurm script under a real Slurm, and compares its results with an unbroken run.

Four nodes with unequal core counts are namespaces of this machine, each with its own name and
scratch folder. One job's first allocation ends by Slurm's signal, and its second by a requeue.
Another job is pre-empted with a grace time, then without one, loses a node, and is cancelled.
It takes a few minutes, and needs root and Debian's slurmctld, slurmd and munge.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
sys.path += [str(TESTS / "faults"), str(TESTS / "system")]
from cluster import BINARY, ROOT, Cluster, read_summary, wait_until, write_case  # noqa: E402
from network import Network, isolate_this_program, run  # noqa: E402
from slurm_stand_ins import batch_script  # noqa: E402

CORES = {"n2": 3, "n3": 1, "n4": 2, "n5": 1}
SETTINGS = """
ClusterName=test
SlurmctldHost=head
SlurmUser=root
AuthInfo=socket={folder}/munge.socket,cred_expire=10
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={folder}/spool-%n
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
SlurmdParameters=config_overrides
ProctrackType=proctrack/{tracking}
SelectType=select/cons_tres
SchedulerParameters=sched_interval=2
MpiDefault=none
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES PriorityTier=1 GraceTime=120
PartitionName=graceless Nodes=ALL PriorityTier=1
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
"""


def start_slurm(folder, tracking):
    network = Network()
    names = {"head": 1, **{name: int(name[1:]) for name in CORES}}
    (folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(
        f"{Network.address(host)} {name}\n" for name, host in names.items()))
    run("mount", "--bind", folder / "hosts", "/etc/hosts")
    (folder / "script.sh").write_text(batch_script())
    (folder / "slurm.conf").write_text(SETTINGS.format(folder=folder, tracking=tracking) + "".join(
        f"NodeName={name} CPUs={cores}\n" for name, cores in CORES.items()))
    (folder / "millrace").symlink_to(BINARY)
    (folder / "millrace-slurm").symlink_to(ROOT / "tools" / "slurm.sh")
    (folder / "scratch").mkdir()
    os.environ.update(SLURM_CONF=str(folder / "slurm.conf"), TMPDIR=str(folder / "scratch"),
                      PATH=f"{folder}:{os.environ['PATH']}")
    run("mungekey", "--keyfile", folder / "munge.key")
    run("munged", "--force", *(f"--{option}={folder}/munge.{name}" for option, name in (
        ("socket", "socket"), ("key-file", "key"), ("log-file", "log"), ("pid-file", "pid"),
        ("seed-file", "seed"))))
    run("unshare", "--uts", "sh", "-c", "hostname head && slurmctld > /dev/null 2>&1")
    for name, cores in CORES.items():
        own = ",".join(map(str, sorted(os.sched_getaffinity(0))[-cores:]))
        (folder / f"scratch-{name}").mkdir()
        run(*network.add(names[name]), "taskset", "-c", own, "unshare", "--uts", "--mount", "sh",
            "-c", f"hostname {name} && mount --bind $TMPDIR-{name} $TMPDIR &&"
                  " slurmd > /dev/null 2>&1")
    wait_until(lambda: run("sinfo", "-h", "-o", "%D %t").split() == ["4", "idle"])


def data_in(folder):
    return {path.relative_to(folder): path.read_bytes() for kind in ("*.h5", "*.csv")
            for path in folder.rglob(kind)}


def fact(job, name):
    return re.search(rf"\b{name}=(\S+)", run("scontrol", "show", "job", job))[1]


def check_notices(folder):
    """No routine pack is ever due, so each allocation hands on its steps only by its notice."""
    case = write_case(folder / "endless.toml", time={"steps": 10**8},
                      checkpoint={"every_steps": 200})
    out = folder / "noticed"
    job = run("sbatch", "--parsable", "--nodes=4", f"--output={folder}/log", folder / "script.sh",
              case, out).strip()

    def step_in(allocation):
        cluster = Cluster(out / f"cluster-{job}.{allocation}")
        wait_until(lambda: cluster.command("status", 1, status=None).returncode == 0, 400)
        return cluster.wait_for("1", lambda status: status["state"] == "running")["step"], cluster

    def run_a_while(allocation, since):
        began, cluster = step_in(allocation)
        assert began >= since, f"allocation {allocation} began at step {began}, before {since}"
        status = cluster.wait_for("1", lambda status: status["saved_step"] > began + 3000)
        return status["step"]

    def preempt():
        run("sbatch", "--partition=urgent", "--nodes=4", "--exclusive", "--output=/dev/null",
            "--wrap=true")

    first = run_a_while(0, 0)
    preempt()
    wait_until(lambda: fact(job, "JobState") == "PENDING", 200)
    assert len(list(out.glob("pack/part-*-of-4.index"))) == 4
    run("scontrol", "update", f"JobId={job}", "Partition=graceless")
    second = run_a_while(1, first)
    preempt()
    third = run_a_while(2, second)
    run("scontrol", "update", "NodeName=n5", "State=DOWN", "Reason=test")
    run("scancel", "--batch", "--signal=USR1", job)
    wait_until(lambda: fact(job, "JobState") == "PENDING", 200)
    assert "Unable to create step" not in (folder / "log").read_text().rpartition("Made the")[2]
    run("scontrol", "update", "NodeName=n5", "State=RESUME")
    fourth = run_a_while(3, third)
    run("scancel", "--full", "--signal=TERM", job)
    wait_until(lambda: fact(job, "JobState") == "PENDING", 200)
    assert not (out / "saves-on-nodes").exists()
    fifth = run_a_while(4, fourth)
    before = sorted(out.glob("pack/*.data"))
    run("scancel", job)
    wait_until(lambda: fact(job, "JobState") not in ("RUNNING", "COMPLETING"))
    assert fact(job, "JobState") == "CANCELLED"
    after = sorted(out.glob("pack/*.data"))
    assert len(after) == 4 and after != before
    assert not list(folder.glob(f"scratch-*/millrace-{job}"))
    print(f"Notices at steps {first}, {second}, {third}, {fourth} and {fifth} each gave a pack")


def check_chain(folder, steps):
    case = write_case(folder / "case.toml", time={"steps": steps}, checkpoint={"every_steps": 200},
                      output={"snapshot_times": [5.0], "probes": [[1.0, 0.0, 1.0]], "planes": [
                          {"normal": "z", "position": 1.0, "every_steps": 100}]})
    out = folder / "out"
    job = run("sbatch", "--parsable", "--nodes=4", "--time=2", "--signal=B:USR1@75",
              f"--output={folder}/log", folder / "script.sh", case, out, "8s").strip()

    def has_ended():
        return fact(job, "JobState") in ("COMPLETED", "FAILED", "TIMEOUT")

    wait_until(lambda: (out / f"cluster-{job}.1").exists() and (out / "pack.partial").exists()
               or has_ended(), 300)
    assert not has_ended(), "it ended too soon; read its log, or give it more steps"
    run("scontrol", "requeue", job)
    wait_until(has_ended, 1200)
    assert fact(job, "JobState") == "COMPLETED" and int(fact(job, "Restarts")) >= 2
    assert not list(folder.glob("scratch-*/millrace-*"))
    run(BINARY, "run", case, "--out", folder / "unbroken", "--workers", 3)
    assert data_in(out / "results") == data_in(folder / "unbroken")
    starts = [entry["from_step"] for entry in read_summary(out / "results")["history"]]
    print(f"Attempts that began at steps {starts} gave the files of an unbroken run")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=40000)
    parser.add_argument("--tracking", default="linuxproc", help="Slurm's ProctrackType")
    parser.add_argument("--only", choices=["chain", "notices"])
    options = parser.parse_args()
    isolate_this_program()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        try:
            start_slurm(Path(name), options.tracking)
            if options.only != "notices":
                check_chain(Path(name), options.steps)
            if options.only != "chain":
                check_notices(Path(name))
        finally:
            subprocess.run("tail -n 40 log slurmctld.log n2.log", shell=True, cwd=name)


if __name__ == "__main__":
    main()
