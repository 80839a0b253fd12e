#!/bin/bash
# Runs one case through as many Slurm allocations as it needs; docs/slurm.md describes it.
# The package has it as bin/millrace-slurm. A batch script ends by exec of it, so that Slurm's
# signal reaches it.
set -eu
shopt -s nullglob

refuse() {
  echo "millrace-slurm: $*" >&2
  exit 2
}

(($# >= 2)) || refuse "give CASE FOLDER [PACK_INTERVAL [OPTIONS OF extend]]"
[ -n "${SLURM_JOB_ID:-}" ] || refuse "run it from a script that sbatch has started"
((SLURM_JOB_NUM_NODES >= 3)) || refuse "it needs three nodes or more"
case=$1 pack_every=${3:-2h} extension=("${@:4}")
[[ $pack_every =~ ^[0-9]*\.?[0-9]+[smhd]?$ ]] || refuse "write the interval as in 30m or 2h, not $pack_every"
mkdir -p -- "$2"
out=$(realpath -- "$2")
workers=$((SLURM_JOB_NUM_NODES - 1))         # and one spare
data=${TMPDIR:-/tmp}/millrace-$SLURM_JOB_ID  # must be on each node's own disk
# The job number of an array's last task also names the whole array.
task=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
export MILLRACE_CLUSTER=$out/cluster-$task.${SLURM_RESTART_COUNT:-0}
on_nodes=(srun --overlap --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0)
ending=0
trap 'ending=1' USR1

# Under --no-kill a job stays RUNNING on its other nodes when the one that runs its script has failed.
has_lost_its_script() {
  local first nodes hosts
  read -r first nodes < <(squeue --noheader --jobs="$1" --format='%B %N') || return 1
  [ -n "$nodes" ] && hosts=$(scontrol show hostnames "$nodes") && ! grep -qxF -- "$first" <<< "$hosts"
}

# Two jobs in one folder would replace each other's packs. Each marks it before it looks for the
# other's mark, so at most one goes on. Shared file systems often have no locks.
claim_folder() {
  local mark other living
  touch "$out/.used-by-$task"
  for mark in "$out"/.used-by-*; do
    other=${mark##*/.used-by-}
    [ "$other" != "$task" ] || continue
    living=$(squeue --noheader --array --states=PENDING,CONFIGURING,RUNNING,SUSPENDED --format=%i)
    if grep -qxF -- "$other" <<< "$living"; then
      if ! has_lost_its_script "$other"; then
        rm "$out/.used-by-$task"
        refuse "Slurm's job $other is using $out; give each job, and each task of an array, its own folder"
      fi
      echo "Slurm's job $other has lost its first node and does nothing; end it with scancel" >&2
    fi
    rm -f "$mark"
  done
}

# A pack is written as pack.partial, and is whole under any other name. So the folder needs no
# links or dates, and may be copied in any way, wherever this script was killed.
settle_pack() {
  [ ! -e "$out/pack.whole" ] ||
    { rm -rf "$out/pack" && mv -T "$out/pack.whole" "$out/pack"; }
}

write_pack() {
  settle_pack && rm -rf "$out/pack.partial" && millrace pack "$job" --out "$out/pack.partial" &&
    mv -T "$out/pack.partial" "$out/pack.whole" && sync "$out" && settle_pack && has_packed=1
}

# Begins anew only in a folder that has no trace of a pack.
find_pack() {
  settle_pack
  pack=$out/pack
  [ ! -e "$pack" ] || return 0
  # The script that the manual once printed named them so, and linked `pack` to the good one. But so
  # may a user name a copy, and they are only read.
  local earlier=("$out"/pack-[0-9]*.[0-9]*)
  if ((${#earlier[@]} == 1)); then
    pack=${earlier[0]}
  elif ((${#earlier[@]} > 1)); then
    refuse "$out has several packs; rename the one to go on from to $out/pack"
  elif [ -L "$out/pack" ] || [ -e "$out/results" ]; then
    refuse "$out has been used, but its pack is missing; put that back, or name another folder"
  fi
}

start_cluster() {
  local heads i
  mapfile -t heads < <(scontrol show hostnames | head -n 3)
  for i in "$out"/cluster-*; do
    [[ ! $i =~ /cluster-[0-9_]+\.[0-9]+$ || ! -e $i/cluster.json ]] || rm -rf "$i"
  done
  "${on_nodes[@]}" rm -rf "$data"
  millrace cluster init --dir "$MILLRACE_CLUSTER" --coordinators "$(IFS=, && echo "${heads[*]}")"
  trap stop_cluster EXIT
  for i in 1 2 3; do
    "${on_nodes[@]}" --nodes=1 --ntasks=1 --nodelist="${heads[i - 1]}" \
      millrace coordinator --data "$data/coordinator" --name "coordinator-$i" &
  done
  "${on_nodes[@]}" millrace worker --data "$data/worker" &
  until [ "$(millrace nodes --json 2> /dev/null | grep -c '"idle"')" -ge "$workers" ]; do
    ((SECONDS < 600)) || { echo "too few workers have started" >&2 && exit 1; }
    sleep 1
  done
}

stop_cluster() {
  trap - EXIT
  jobs -p | xargs -r kill || true
  wait || true
  "${on_nodes[@]}" rm -rf "$data" || true
}

# If so, no machine is to blame for a lack of progress, and the next allocation would get no further.
are_all_nodes_up() {
  local nodes
  nodes=$(millrace nodes --json) && [[ $nodes != *'"down"'* ]]
}

saved_step() { millrace status "$job" --json | grep '"saved_step"'; }

claim_folder
find_pack
start_cluster
if [ -e "$pack" ]; then
  job=$(millrace unpack "$pack" --workers "$workers")
else
  job=$(millrace submit "$case" --workers "$workers")
fi
((${#extension[@]} == 0)) || millrace extend "$job" "${extension[@]}"
began_at=$(saved_step)

has_packed=0
status=124 # of timeout, when the time is up; up to 3, the job has ended
while ((status == 124 && !ending)); do
  timeout "$pack_every" millrace watch "$job" > /dev/null &
  wait $! && status=0 || status=$?
  ((status != 124)) || write_pack || true
done

((status <= 3)) || millrace pause "$job" || true
if ((status <= 3)); then
  write_pack
  rm -rf "$out/results"
  millrace export "$job" --out "$out/results"
elif write_pack; then
  rm -rf "$out/results"
  millrace export "$job" --out "$out/results" --no-fields || true
  if [ "$(saved_step)" = "$began_at" ] && are_all_nodes_up; then
    echo "the allocation is too short" >&2
    status=1
  fi
elif ((!has_packed)) && are_all_nodes_up; then
  status=1
fi
stop_cluster
((status <= 3)) || scontrol requeue "$task"
exit "$status"
