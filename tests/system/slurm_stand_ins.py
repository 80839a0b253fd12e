"""Runs the manual's batch script, with stand-ins for Slurm's commands."""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import pytest

import process_groups
from cluster import BINARY, PATIENCE, ROOT, free_ports

STAND_INS = {
    # A node is a folder under TMPDIR. Its name is an address, which tells the coordinators apart.
    # Once there is a file named `ending`, Slurm is ending the job, as it does at LAST_STEP.
    "srun": """
[[ ! -e $STATE/ending ]] || exit 1
echo >> "$STATE/steps-$SLURM_RESTART_COUNT"
if (($(wc -l < "$STATE/steps-$SLURM_RESTART_COUNT") >= ${LAST_STEP:-1000000})); then
  touch "$STATE/ending" && exit 1
fi
nodes=$NODES
while [[ $1 == --* ]]; do
  [[ $1 != --nodelist=* ]] || nodes=${1#*=}
  shift
done
export SLURM_STEP_NUM_TASKS=$(wc -w <<< "$nodes") SLURM_PROCID=-1
for node in $nodes; do
  ((++SLURM_PROCID))
  [[ $node != "${ABSENT:-}" || $2 != take_parts ]] || continue
  [[ $SLURM_PROCID != "${HUNG:-}" || $2 != "${HUNG_IN:-take_parts}" ]] || { sleep inf & continue; }
  own=()
  [[ $2 != worker ]] || own=(--name "node-${node#*:}" --threads 1)
  "${@/#$TMPDIR/${SHARED:-$TMPDIR/$node}}" "${own[@]}" &
done
trap 'kill $(jobs -pr); wait' TERM
wait""",
    "setsid": 'exec "${@:2}"',  # so that a test can signal all that the script has started
    # Jobs in LIVING run. Those in UNLISTED do too, but squeue leaves them out.
    "scontrol": """
[[ $2 != node ]] || { echo "NodeName=$3 NodeAddr=${3/#n/127.0.0.} State=ALLOCATED" && exit; }
[[ $2 != config ]] || { echo "PrivateData             = ${PRIVATE:-none}" && exit; }
if [[ $3 == job ]]; then
  [[ " $LIVING $UNLISTED " != *" $4 "* ]] || exit 0
  [[ " $LIVING " != *" ${4%_*}_"* ]] || { echo "Job $4 not found" && exit 1; }
  echo "slurm_load_jobs error: ${FAILURE:-Invalid job id specified}" >&2 && exit 1
fi
[[ $3 != all || -z $REMAINING ]] || NODES=$REMAINING
if [[ $1 == show ]]; then printf '%s\\n' $NODES; else echo "$*" >> "$STATE/requests"; fi""",
    "squeue": """
[[ -z $SQUEUE_PARTITION$SLURM_CLUSTERS ]] || exit 0
case $* in
  *%i*) printf '%s RUNNING\\n' $LIVING; cat "$STATE/others"; echo >> "$STATE/looks" ;;
  *%T*) [[ ! -e $STATE/ending ]] || echo COMPLETING ;;
  *%B*) echo "${ITS_FIRST:-${NODES%% *}} all" ;;
  *%N*) echo all ;;
esac""",
}
# It notes which task moves each part, and cannot pack part 2 while there is a file named `full`.
# It does not begin to unpack or export while there is one named `slow`. While there is one named
# `late`, only the first node's worker starts. With `stuck`, part 3 of a pack never ends. With
# `no-COMMAND`, that command fails once.
MILLRACE = f"""#!/bin/bash
[[ $* != *--part* ]] || echo "$1 ${{*: -1}} $SLURM_PROCID" >> "$STATE/parts"
[[ $1 != pack || ${{*: -1}} != 2/* || ! -e $STATE/full ]] || exit 1
while [[ $1 == pack && ${{*: -1}} == 3/* && -e $STATE/stuck ]]; do sleep 0.1; done
[[ ! -e $STATE/no-$1 ]] || {{ rm "$STATE/no-$1"; exit 1; }}
echo "$1" >> "$STATE/commands"
while [[ $1 =~ unpack|export && -e $STATE/slow ]]; do sleep 0.1; done
while [[ $1 == worker && $SLURM_PROCID != 0 && -e $STATE/late ]]; do sleep 0.1; done
exec "{BINARY}" "$@"
"""


def batch_script():
    manual = (ROOT / "docs/operations/slurm.md").read_text()
    return re.search(r"```sh\n(#!/bin/bash\n#SBATCH.*?)```", manual, re.DOTALL)[1]


@pytest.fixture
def allocation(tmp_path):
    """allocation(*arguments, **variables) gives the running script's Popen, as Slurm's job 7."""
    programs = tmp_path / "bin"
    programs.mkdir()
    for name, text in STAND_INS.items():
        (programs / name).write_text(f"#!/bin/bash\n{text}\n")
        (programs / name).chmod(0o755)
    (programs / "millrace").write_text(MILLRACE)
    (programs / "millrace").chmod(0o755)
    (programs / "millrace-slurm").symlink_to(ROOT / "tools" / "slurm.sh")
    (tmp_path / "others").touch()
    (tmp_path / "script.sh").write_text(batch_script())
    first, started = free_ports(12), []

    def start(*arguments, **variables):
        environment = {
            **os.environ, "PATH": f"{programs}:{os.environ['PATH']}", "STATE": str(tmp_path),
            "TMPDIR": str(tmp_path / "scratch"), "SLURM_JOB_ID": "7", "SLURM_JOB_NUM_NODES": "3",
            "SLURM_RESTART_COUNT": str(len(started)),
            "NODES": " ".join(f"127.0.0.1:{first + 4 * node}" for node in range(3)), **variables}
        with open(tmp_path / "log", "a") as log:
            started.append(subprocess.Popen(
                ["bash", tmp_path / "script.sh", *arguments], env=environment, stdout=log,
                stderr=log, start_new_session=True))
        return started[-1]

    yield start
    process_groups.kill(groups_with(f"STATE={tmp_path}"))
    for script in started:
        script.wait()


def groups_with(variable):
    """The id of a script that has ended may by now be that of another test's node."""
    groups = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if variable.encode() in (process / "environ").read_bytes().split(b"\0"):
                groups.add(os.getpgid(int(process.name)))
    return groups


def status_of(script):
    return script.wait(120 * PATIENCE)
