# Packing on Slurm's notice, from every node

## The problem

A pre-empted job has seconds or minutes, and `millrace-slurm` used them to delete its saves. Trapping SIGTERM is not enough.
This is what Slurm 22.05.8 did, with `proctrack/linuxproc`:

| How the job ends | Who gets SIGTERM | Can a new step start? |
| --- | --- | --- |
| Pre-emption with a `GraceTime` | Every process of every step, and not the batch script | Yes |
| Pre-emption without one, or `scancel` | Every process, the script and its `srun`s too | No |

So the script may never hear of the notice, and when it does, it may be unable to reach its nodes.

## The design

- **The nodes are sheltered**, as those of `millrace run` are. The script ends them by SIGKILL, through notes of their
  process ids. etcd cannot be sheltered, since it installs its own handler. Its coordinator starts it again, which costs
  an election.
- **A step waits for the notice on every node, from the start.** It pauses the job and writes its node's part with no word
  from the script. It acts only if a second node has had the notice too, since one node's shutdown is what the spare is for.
- **Parts are claimed by creating a file.** A node begins with its own, and goes on until it meets one that is taken. So
  the waiting step, a new step and the script itself can all work on one pack without knowing which of them is running,
  and an absent node's part is done by its neighbour.
- **The script's work is in a subshell that ignores SIGTERM**, so no `mv` or `millrace pause` is cut short by it.
- **A pack counts only if it has every part, all of one save.** The last must also be of the job's last saved step.
- **It does not requeue a job that Slurm is ending**, which could bring a cancelled one back.
- **If no pack gets written,** the next allocation [packs what was left](bugs/saves-left-on-slurm-nodes-are-deleted.md).

| Not built | Why |
| --- | --- |
| Orders through `srun`'s standard input | The nodes would still wait for a script that has had no signal |
| Nodes that poll the shared folder for orders | Thousands of requests a second for weeks, and NFS may hide a new file for longer than `KillWait` |

## What went wrong

To allow for lost nodes, I first gave `srun` the options `--nodes=1-4 --ntasks-per-node=1`, with `SLURM_NTASKS` unset. The
controller of Slurm 22.05.8 died at that request. I did not find which part did it. The script now asks `squeue` how many
nodes are left, and gives exact counts.

`pack --part` read every index in its folder, and each index describes the whole pack. For 1,000 parts that is a million
readings of a megabyte or two. It now compares 16.

## Measured

Four nodes as namespaces of one busy machine, with a tiny case. From the notice to the script's own request to be requeued
took 8 s, with the election and the export. Without a grace time, and after `scancel`, the pack was whole within the 30 s of
`KillWait`. No large pack was timed, and `proctrack/cgroup` was not tried.
