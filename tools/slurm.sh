#!/bin/bash
# Runs one case through as many Slurm allocations as it needs. See docs/operations/slurm.md.
# The package has it as bin/millrace-slurm. A batch script ends by exec of it, so that Slurm's
# signals reach it. It also runs itself on the nodes, under srun.
# shellcheck disable=SC2317  # srun calls some functions by name
set -eu
shopt -s nullglob

# The log may be on a full disk.
say() { echo "millrace-slurm: $*" >&2 || true; }

refuse() { say "$@" && exit 2; }

count_of() { echo $#; }

# ---- On each node

# SIGTERM is only a notice, so nothing on a node ends by it. end_processes finds them by these notes.
note_pid() { mkdir -p "$1" && echo $$ > "$1/$2.pid"; }

end_processes() {
  local file pid
  for file in "$1"/*.pid; do
    pid=$(< "$file")
    for _ in {1..100}; do
      grep -qsaF -- "$1" "/proc/$pid/cmdline" || break
      kill -KILL "$pid" || true
      sleep 0.1
    done
  done
}

# Prints yes or no, or fails. `test -e` would say no whenever a disk gave an error.
is_there() {
  local said
  if said=$(LC_ALL=C stat -- "$1" 2>&1); then
    echo yes
  else
    [[ $said == *": No such file or directory" ]] && echo no
  fi
}

# until_a_part_fails ROUND COMMAND... The round is then in vain, and its other parts may wait for
# lost data without end.
until_a_part_fails() {
  local command watcher status=0
  "${@:2}" &
  command=$!
  {
    until (($(count_of "$1"/*.failed))); do sleep 2; done
    sleep 5  # for it to say why, if it fails too
    kill -KILL "$command"
  } > /dev/null 2>&1 &
  watcher=$!
  wait "$command" 2> /dev/null || status=$?
  disown "$watcher" 2> /dev/null && kill -KILL "$watcher" 2> /dev/null
  return "$status"
}

# take_parts ROUND COUNT WORDS... runs `millrace WORDS --part K/COUNT`, first for this node's own
# part and then for those that follow it, until it comes to one that another has taken. So the parts
# of absent nodes are done too. A file in the folder ROUND tells that a part is taken, or has ended.
take_parts() {
  local round=$1 count=$2 task=${SLURM_PROCID:-0} tasks=${SLURM_STEP_NUM_TASKS:-1}
  local first=$((task * count / tasks)) has_taken=0 turn part outcome remarks
  ((task == 0 || first > (task - 1) * count / tasks)) || return 0
  mkdir -p "$round"
  for ((turn = 0; turn < count; ++turn)); do
    part=$(((first + turn) % count + 1))
    if (set -C && : > "$round/$part.taken") 2> /dev/null; then
      has_taken=1 outcome="done"
      remarks=$(until_a_part_fails "$round" millrace "${@:3}" --part "$part/$count" 2>&1 \
        > "$round/$part.said") || remarks=${remarks:-"part $part of $3 ended with status $?"} outcome=failed
      [[ -z $remarks || $remarks == *"waits for the pack's other parts"* ]] || say "$remarks"
      : > "$round/$part.$outcome"
    elif ((has_taken)); then
      break
    fi
  done
}

# One node's notice may be of its own shutdown, for which there is a spare.
have_nodes_had_notice() { (($(count_of "$MILLRACE_CLUSTER"/notices/*) >= 2)); }

# SIGTERM ends every etcd, and the election may outlast a command's patience.
pause_on_notice() { millrace pause "$job" || millrace pause "$job" || millrace pause "$job" || true; }

# A pre-emption may signal only the steps, and Slurm starts no new step in a job that it is ending.
# So this one runs from the start. If there is no job yet, it leaves the rest to the script.
await_notice() {
  local data=$1 round=$2 count=$3 folder=$4 job has_notice=0
  trap 'has_notice=1' TERM
  note_pid "$data" notice
  until ((has_notice)); do
    sleep 5 > /dev/null 2>&1 &
    wait $! || true
  done
  trap '' TERM
  : > "$MILLRACE_CLUSTER/notices/$HOSTNAME.$$"
  touch "$data/notice-of-${MILLRACE_CLUSTER##*/}" || true
  have_nodes_had_notice || { sleep 1 && have_nodes_had_notice; } || return 0
  [ -s "$MILLRACE_CLUSTER/job" ] || return 0
  job=$(< "$MILLRACE_CLUSTER/job")
  pause_on_notice > /dev/null
  take_parts "$round" "$count" pack "$job" --out "$folder"
}

# Likewise, to remove the saves once the script has said that a pack has the last. Until the notice
# it looks only at its own disk.
await_release() {
  note_pid "$1" release
  until [[ -e $1/notice-of-${MILLRACE_CLUSTER##*/} && -e $MILLRACE_CLUSTER/released ]]; do sleep 1; done
  rm "$1/release.pid"
  end_processes "$1"
  rm -rf "$1"
}

if [ -n "${MILLRACE_SLURM_NODE:-}" ]; then
  case $1 in
    coordinator | worker)
      note_pid "${3%/*}" "$1"
      [ "$1" != worker ] || : > "${3%/*}/node-${SLURM_PROCID:-0}"
      MILLRACE_SHELTERED=1 exec millrace "$@"
      ;;
    *) trap '' TERM && "$@" ;;
  esac
  exit
fi

# ---- On the first node

(($# >= 2)) || refuse "give CASE FOLDER [PACK_INTERVAL [OPTIONS OF extend]]"
[ -n "${SLURM_JOB_ID:-}" ] || refuse "run it from a script that sbatch has started"
((SLURM_JOB_NUM_NODES >= 3)) || refuse "it needs three nodes or more"
case=$1 pack_every=${3:-2h} extension=("${@:4}")
[[ $pack_every =~ ^[0-9]*\.?[0-9]+[smhd]?$ ]] || refuse "write the interval as in 30m or 2h, not $pack_every"
[[ ! $2 =~ ^[A-Za-z][A-Za-z0-9+.-]*:/ ]] || refuse "$2 is a URL; name a folder that the nodes share"
# A user's profile may set these, and they would hide jobs from every question below.
unset "${!SQUEUE_@}" "${!SCONTROL_@}" SLURM_CLUSTERS
mkdir -p -- "$2"
out=$(realpath -- "$2")
self=$(realpath -- "$0")
workers=$((SLURM_JOB_NUM_NODES - 1))         # and one spare
parts=$((SLURM_JOB_NUM_NODES < 1000 ? SLURM_JOB_NUM_NODES : 1000))
data=${TMPDIR:-/tmp}/millrace-$SLURM_JOB_ID  # must be on each node's own disk
# The job number of an array's last task also names the whole array.
task=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
site=${SLURM_CLUSTER_NAME:-unnamed} own_mark=$out/.used-by-$task
export MILLRACE_CLUSTER=$out/cluster-$task.${SLURM_RESTART_COUNT:-0}
rounds=$MILLRACE_CLUSTER/rounds
# It exists while the nodes may have a later save than the pack has, and says where that is.
left=$out/saves-on-nodes

# `scancel --full` signals the script's process group, and an srun would then kill its step.
on_nodes=(env MILLRACE_SLURM_NODE=1 setsid --wait srun --overlap --whole --cpu-bind=none --no-kill
  --kill-on-bad-exit=0 --wait=0 --export=ALL)

count_living_nodes() {
  local count
  count=$(squeue --noheader --jobs="$task" --format=%D) && [[ $count =~ ^[0-9]+$ ]] ||
    count=$SLURM_JOB_NUM_NODES
  echo "$count"
}

# Slurm refuses a step on more nodes than the job has left.
on_living_nodes() {
  local count
  count=$(count_living_nodes)
  "${on_nodes[@]}" --nodes="$count" --ntasks="$count" "$@" || true
}

# For a path in FOLDER. It ends the script if the file system gives no answer.
exists() {
  local answer
  answer=$(is_there "$1") || { say "cannot tell whether $1 exists" && exit 1; }
  [ "$answer" = yes ]
}

# Likewise, since a pattern matches nothing in a folder that cannot be read.
require_readable() {
  ! exists "$1/" || ls -R -- "$1/" > /dev/null || { say "cannot read $1" && exit 1; }
}

# If a note in FOLDER names this path as its folder, then FOLDER is a copy. Under a second mount,
# only this job's mark shows that it is FOLDER itself.
is_another_folder() {
  [ "$1" != "$out" ] && [ -e "$1" ] && [ ! "$1" -ef "$out" ] &&
    ! grep -qsxF -- "$out" "$1/.used-by-$task"
}

# number_in_status [OBJECT] MEMBER prints that number of the job's status, or fails. The depth of a
# line tells the member from those of the same name elsewhere.
number_in_status() {
  local status lines="" indent="  "
  (($# == 1)) || lines="/^  \"$1\": {\$/,/^  }/" indent="    "
  status=$(millrace status "$job" --json) &&
    sed -n "${lines}s/^$indent\"${*: -1}\": \(-\?[0-9]\+\),\?\$/\1/p" <<< "$status" | grep .
}

# Prints yes or no, or fails.
is_save_lost() {
  local losses
  losses=$(number_in_status protection workers) || return
  if ((losses < 0)); then echo yes; else echo no; fi
}

# await COMMAND... gives nodes ten minutes to start, and fails if it has not succeeded by then.
await() {
  local patience=$((SECONDS + 600))
  until "$@" > /dev/null 2>&1; do
    ((SECONDS < patience)) && ! is_slurm_ending_it || return 1
    sleep 1
  done
}

has_workers() { (($(millrace nodes --json | grep -cE '^    "state": "(idle|busy|drain.*)"') >= $1)); }

is_data_shared() { (($(count_of "$data"/node-*) > 1)); }

have_nodes_shown_themselves() { is_data_shared || has_workers "$workers"; }

has_had() { read -rt 0 -u "$1"; }

# Of a child of this shell. The id of one that has ended may by now be another process's.
is_alive() {
  local stat
  read -r stat 2> /dev/null < "/proc/$1/stat" && [[ ${stat##*) } == ?" $BASHPID "* ]]
}

# Under --no-kill a job stays RUNNING on its other nodes when the one that runs its script has failed.
has_lost_its_script() {
  local first nodes hosts
  read -r first nodes < <(squeue --noheader --jobs="$1" --format='%B %N') || return 1
  [ -n "$nodes" ] && hosts=$(scontrol show hostnames "$nodes") && ! grep -qxF -- "$first" <<< "$hosts"
}

# Slurm says this both of a job that ended long ago, and of another user's that it keeps private.
# It has other words for a task whose array it still knows.
has_forgotten() {
  local said settings
  ! said=$(LC_ALL=C scontrol --all show job "$1" 2>&1) &&
    [[ $said == *"Invalid job id"* || $said == *"Job $1 not found"* ]] || return 1
  [ "$2" != "$UID" ] || return 0
  settings=$(scontrol show config) && settings=$(grep '^PrivateData ' <<< "$settings") &&
    [[ ${settings,,} != *job* ]]
}

# Sets the `folder`, `user`, `its_site` and `last_word` of a job's mark. Some have only the first.
read_mark() {
  local lines=()
  mapfile -t lines 2> /dev/null < "$1" || true
  folder=${lines[0]:-} user=${lines[1]:-$(stat -c %u -- "$1" || true)} its_site=${lines[2]:-$site}
  last_word=${lines[3]:-HIDDEN}
}

# Of the job whose mark has been read. It prints ENDED only if Slurm or the job itself says that it
# has no processes left and will not run again, and HIDDEN if neither can say.
state_of() {
  local jobs state='' ended='BOOT_FAIL|CANCELLED|COMPLETED|DEADLINE|FAILED|NODE_FAIL|OUT_OF_MEMORY|PREEMPTED|TIMEOUT'
  if [ "$its_site" = "$site" ]; then
    jobs=$(squeue --noheader --all --array --states=all --format='%i %T') || return
    state=$(sed -En "s/ ($ended)\$/ ENDED/; s/^$1 //p" <<< "$jobs")
    [ -n "$state" ] || ! has_forgotten "$1" "$user" || state=ENDED
  fi
  echo "${state:-$last_word}"
}

refuse_hidden_job() {
  refuse "cannot tell whether user $user's job $1 on the Slurm cluster $its_site still uses $out." \
    "Once it has ended, remove $out/.used-by-$1"
}

# Two jobs in one folder would replace each other's packs. Each marks it before it looks for the
# other's mark, so at most one goes on. Shared file systems often have no locks.
claim_folder() {
  local mark other state folder user its_site last_word patience=$((SECONDS + 600))
  if exists "$own_mark"; then  # another Slurm cluster's job may have the same number
    read_mark "$own_mark"
    [ "$its_site" = "$site" ] || [ "$last_word" = ENDED ] || is_another_folder "$folder" ||
      refuse_hidden_job "$task"
  fi
  printf '%s\n' "$out" "$UID" "$site" > "$own_mark"
  for mark in "$out"/.used-by-*; do
    other=${mark##*/.used-by-}
    [ "$other" != "$task" ] || continue
    read_mark "$mark"
    state=ENDED
    is_another_folder "$folder" || state=$(state_of "$other")
    while [ "$state" = COMPLETING ] && ((SECONDS < patience)); do  # it is writing its last pack
      sleep 2
      state=$(state_of "$other")
    done
    if [ "$state" != ENDED ]; then
      if [ "$state" = HIDDEN ] || ! has_lost_its_script "$other"; then
        rm "$own_mark"
        [ "$state" != HIDDEN ] || refuse_hidden_job "$other"
        refuse "Slurm's job $other is using $out; give each job, and each task of an array, its own folder"
      fi
      say "Slurm's job $other has lost its first node and does nothing; end it with scancel"
    fi
    rm -f "$mark"
  done
}

# A pack is written under pack.partial, and is whole under any other name. So the folder needs no
# links or dates, and may be copied in any way, wherever this script was killed.
settle_pack() {
  ! exists "$out/pack.whole" || { rm -rf "$out/pack" && mv -T "$out/pack.whole" "$out/pack"; }
}

# by_parts ROUND COUNT WORDS... succeeds if every part has. This node takes any that are left over,
# as when srun is refused.
by_parts() {
  local round=$1 count=$2 taken=-1
  on_living_nodes "$self" take_parts "$@"
  while (($(count_of "$round"/*.taken) > taken)); do
    taken=$(count_of "$round"/*.taken)
    ((taken == count)) || SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1 take_parts "$@"
  done
  [ "$round" != "$rounds/last" ] || await_parts_begun_on_notice
  (($(count_of "$round"/*.done) == count))
}

await_parts_begun_on_notice() {
  while (($(count_of "$rounds"/last/*.{done,failed}) < parts)) && is_alive "$notice_step" &&
    have_nodes_had_notice && { ((SECONDS < gives_up_at)) || are_all_nodes_up; }; do
    sleep 0.2
  done
}

# Whether it has that many parts, all of one save. A file of data is named by its save.
is_whole_pack() {
  local files=("$1"/part-*.data)
  (($(count_of "$1"/part-*.index) == $2 && ${#files[@]} == $2)) &&
    (($(count_of "$1"/part-*."${files[0]##*-of-"$2".}") == $2))
}

# Of the pack in that folder, as if it were FOLDER/pack.
pack_name() {
  local files=("$1"/*.data)
  echo "${files[@]/#"$1"/pack}" | cksum
}

# note_saves [NEXT_PACK]: the saves on the nodes follow from FOLDER/pack, or from the one that is
# about to replace it.
note_saves() {
  has_unpacked_save=1
  printf '%s\n' "$out" "$(pack_name "$out/pack")${1:+,$(pack_name "$1")}" "${MILLRACE_CLUSTER##*/}" \
    "$data" "$job" "${heads[*]}" "$nodelist" > "$left.new" && sync "$left.new" && mv -T "$left.new" "$left"
}

forget_saves() { rm -f "$left" && has_unpacked_save=0; }

adopt_pack() {
  settle_pack && note_saves "$1" && mv -T "$1" "$out/pack.whole" && sync "$out" && settle_pack &&
    note_saves
}

# The nodes may have finished one while the script was waiting for a hung node, or was already dead.
adopt_finished_pack() {
  local first
  for first in "$out"/pack.partial/last*/part-1-of-*.index; do
    [[ $first =~ ([0-9]+)\.index$ ]]
    ! is_whole_pack "${first%/*}" "${BASH_REMATCH[1]}" || adopt_pack "${first%/*}" || return
  done
}

# write_pack ROUND COUNT
write_pack() {
  local folder=$out/pack.partial/$1
  if ! by_parts "$rounds/$1" "$2" pack "$job" --out "$folder" || ! is_whole_pack "$folder" "$2"; then
    rm -rf "$folder"
    return 1
  fi
  adopt_pack "$folder" &&
    has_packed=1 packed_at=$SECONDS packed_step=$(grep -o '[0-9]*$' "$rounds/$1/1.said")
}

# The cluster gives the same save to all unfinished packs that have as many parts. So these have one
# fewer, and one that has failed cannot hand its older save to the last.
write_routine_pack() { rm -rf "$rounds/routine" && write_pack routine $((parts - 1)); }

# After a failure, as on a full file system, it tries again for as long as the steps since the last
# pack have taken.
write_last_pack() {
  local round=last tries=0
  gives_up_at=$((2 * SECONDS - packed_at))
  until write_pack "$round" "$parts" && [ "$(number_in_status saved_step)" = "$packed_step" ]; do
    number_in_status saved_step > /dev/null && [ "$(is_save_lost)" != yes ] &&
      ((++tries < 3 || SECONDS < gives_up_at)) || return 1
    sleep $((tries < 30 ? tries : 30))
    round=last-$tries
  done
  forget_saves
}

is_archive() { [[ ${1##*/} =~ ^job-[0-9]+-[0-9] ]]; }

# The script exports only after a pack, whereas `archive` may write there before the first.
has_exported() {
  exists "$out/results" || return 1
  ! exists "$out/earlier-results" || return 0
  local path paths=("$out"/results/{*,.[!.]*})
  for path in "${paths[@]}"; do is_archive "$path" || return 0; done
  ((${#paths[@]} == 0))
}

# Begins anew only in a folder that has no trace of a pack.
find_pack() {
  pack=$out/pack
  ! exists "$pack/" || return 0
  # The script that the manual once printed named them so, and linked `pack` to the good one. But so
  # may a user name a copy, and they are only read.
  local earlier=("$out"/pack-[0-9]*.[0-9]*)
  if ((${#earlier[@]} == 1)); then
    pack=${earlier[0]}
  elif ((${#earlier[@]} > 1)); then
    refuse "$out has several packs; rename the one to go on from to $out/pack"
  elif [ -L "$out/pack" ] || has_exported; then
    refuse "$out has been used, but its pack is missing; put that back, or name another folder"
  fi
}

# If the parts fail, one command says why, or else sends what is missing.
unpack() {
  local count
  count=$(count_of "$pack"/part-*.index)
  if ((count > 0)) && is_whole_pack "$pack" "$count" &&
    by_parts "$rounds/unpack" "$count" unpack "$pack" --workers "$workers"; then
    job=$(< "$rounds/unpack/1.said")
  else
    job=$(millrace unpack "$pack" --workers "$workers")
  fi
}

# start_nodes NUMBERS... starts every worker, and the coordinators on those of `heads`.
start_nodes() {
  local i
  rm -rf "$out/pack.partial" "$rounds" "$MILLRACE_CLUSTER/notices"
  mkdir "$MILLRACE_CLUSTER/notices"
  trap stop_cluster EXIT
  for i in "$@"; do
    "${on_nodes[@]}" --nodes=1 --ntasks=1 --nodelist="${heads[i]}" \
      "$self" coordinator --data "$data/coordinator" --name "coordinator-$((i + 1))" &
  done
  "${on_nodes[@]}" "$self" worker --data "$data/worker" &
}

# A node's name may be in no DNS, or be that of a slower network.
address_of() {
  if [[ $(scontrol show node "$1") =~ [[:space:]]NodeAddr=([[:alnum:]._-]+)[[:space:]] ]]; then
    echo "${BASH_REMATCH[1]}"
  else
    echo "$1"
  fi
}

start_cluster() {
  local i
  mapfile -t heads < <(scontrol show hostnames | head -n 3)
  for i in "$out"/cluster-*; do
    [[ ! $i =~ /cluster-[0-9_]+\.[0-9]+$ || ! -e $i/cluster.json || $i == "$old_cluster" ]] || rm -rf "$i"
  done
  "${on_nodes[@]}" rm -rf "$data"
  millrace cluster init --dir "$MILLRACE_CLUSTER" --coordinators \
    "$(address_of "${heads[0]}"),$(address_of "${heads[1]}"),$(address_of "${heads[2]}")" > /dev/null
  start_nodes 0 1 2
  (trap - TERM && exec "${on_nodes[@]}" "$self" await_notice "$data" \
    "$rounds/last" "$parts" "$out/pack.partial/last") &
  notice_step=$!
  "${on_nodes[@]}" "$self" await_release "$data" &
  release_step=$!
  await have_nodes_shown_themselves || { say "too few workers have started" && exit 1; }
  ! is_data_shared || refuse "the nodes share ${data%/*}; set TMPDIR to a folder on each node's own disk"
}

release_saves() {
  local patience=$((SECONDS + 10))
  touch "$MILLRACE_CLUSTER/released" || return 0
  while is_alive "${release_step:-}" && ((SECONDS < patience)); do sleep 0.2; done
}

stop_cluster() {
  trap - EXIT
  if ((!has_unpacked_save)) && have_nodes_had_notice && is_slurm_ending_it; then release_saves; fi
  on_living_nodes "$self" end_processes "$data"
  { jobs -pr | xargs -r kill -KILL || true; wait || true; } 2> /dev/null
  if ((has_unpacked_save)); then
    say "no pack has the last save, so it is left in $data on $nodelist." \
      "An allocation of those nodes goes on from it, unless you remove $left"
  else
    on_living_nodes rm -rf "$data"
    rm -rf "$out/pack.partial"
  fi
}

# Ends the script when it cannot tell what has become of the saves, which therefore stay.
leave_saves() {
  say "$@"
  stop_cluster
  has_had "$end_notice" || exit 1
  requeue
}

# Starts the last allocation's cluster again from its folders. It fails only if a quorum of them is
# known not to be here.
restart_cluster() {
  local i here answer found=() silent=0
  here=$(scontrol show hostnames) || leave_saves "Slurm does not name this allocation's nodes"
  for i in 0 1 2; do
    grep -qxF -- "${heads[i]}" <<< "$here" || continue
    answer=$("${on_nodes[@]}" --nodes=1 --ntasks=1 --nodelist="${heads[i]}" \
      "$self" is_there "$data/coordinator/etcd/member/snap/db") || answer=
    case ${answer##*[!a-z]} in  # a site may label the line, or print others before it
      yes) found+=("$i") ;;
      no) ;;
      *) ((++silent)) ;;
    esac
  done
  ((${#found[@]} + silent >= 2)) && exists "$MILLRACE_CLUSTER/cluster.json" || return 1
  ((${#found[@]} >= 2)) || leave_saves "some of the nodes ${heads[*]} give no answer"
  on_living_nodes "$self" end_processes "$data"
  start_nodes "${found[@]}"
  await millrace status "$job" || leave_saves "the last allocation's cluster gives no answer"
}

# It fails only if the save is lost although every node's worker is up.
pack_restarted_job() {
  millrace pause "$job" > /dev/null 2>&1 || true
  ! write_last_pack || return 0
  await has_workers "$(count_living_nodes)" || leave_saves "some nodes' workers have not started"
  rm -rf "$rounds"
  packed_at=$SECONDS
  millrace pause "$job" > /dev/null 2>&1 || true
  ! write_last_pack || return 0
  for _ in {1..5}; do  # the leader takes a moment to count a new worker's copies
    if [ "$(is_save_lost)" != yes ] || ! has_workers "$(count_living_nodes)" || is_slurm_ending_it; then
      leave_saves "the save could not be packed"
    fi
    sleep 1
  done
  return 1
}

# Packs the save that the last allocation has left on the nodes, because its own pack failed or it
# was killed. It ends the script unless that save is packed, or is known not to be on these nodes,
# or is to give way to another pack. Then it sets old_data and old_cluster, which stay until that
# has been unpacked.
pack_what_was_left() {
  local folder packed cluster data job heads nodelist
  { read -r folder; read -r packed; read -r cluster; read -r data; read -r job; read -ra heads
    read -r nodelist; } < "$left" || refuse "$left is damaged; remove it to go on from the last pack"
  is_there "$folder/" > /dev/null || {
    say "cannot tell whether $folder exists; to leave the nodes' saves to it, remove $left" && exit 1
  }
  if is_another_folder "$folder"; then
    forget_saves  # they are the original's
    return
  fi
  has_unpacked_save=1
  local -x MILLRACE_CLUSTER=$out/$cluster
  local rounds=$out/$cluster/rounds packed_at=$SECONDS notice_step='' is_changed=0
  local outcome="the save that was left on $nodelist cannot be read from these nodes"
  require_readable "$out/pack"
  require_readable "$out/pack.partial"
  [[ ,$packed, == *",$(pack_name "$out/pack"),"* ]] || is_changed=1
  if ((is_changed)) && exists "$out/pack/"; then
    say "the pack has been changed since a save was left on $nodelist, so the job goes on from" \
      "its last pack. If that fails, move the pack away to go on from the save"
    old_data=$data old_cluster=$MILLRACE_CLUSTER has_unpacked_save=0
    on_living_nodes "$self" end_processes "$data"
    return
  fi
  adopt_finished_pack || leave_saves "cannot write in $out"
  if restart_cluster && pack_restarted_job; then
    outcome="step $packed_step, which was left on the nodes, is now packed"
  elif ((is_changed)) && ! exists "$out/pack/"; then
    leave_saves "$outcome, and the pack is missing"
  fi
  say "$outcome, so the job goes on from its last pack"
  forget_saves
  stop_cluster
}

# If so, no machine is to blame for a lack of progress, and the next allocation would get no further.
are_all_nodes_up() {
  local nodes
  nodes=$(millrace nodes --json) && [[ $nodes != *'"state": "down"'* ]]
}

# It has been cancelled or has run out of time, or Slurm is requeueing it.
is_slurm_ending_it() {
  local state
  state=$(squeue --noheader --jobs="$task" --states=all --format=%T) &&
    [[ $state =~ COMPLETING|CANCELLED|TIMEOUT|PREEMPTED|PENDING ]]
}

requeue() {
  is_slurm_ending_it || scontrol requeue "$task"
  exit 124
}

# Slurm never gives a job back a node that it has dropped.
has_lost_its_quorum() {
  local nodes hosts
  nodes=$(squeue --noheader --jobs="$task" --format=%N) && [ -n "$nodes" ] &&
    hosts=$(scontrol show hostnames "$nodes") && [ -n "$hosts" ] &&
    (($(grep -cxF "${heads[@]/#/-e}" <<< "$hosts") < 2))
}

# Sets `status`: up to 3 if the job has ended, and otherwise 124.
follow_job() {
  local watcher timer='' look_at=0
  millrace watch "$job" > /dev/null &
  watcher=$!
  while is_alive "$watcher" && is_alive "$notice_step" && ! has_had "$time_notice" &&
    ! has_had "$end_notice" && ! have_nodes_had_notice; do
    if ((SECONDS >= look_at)); then
      ! has_lost_its_quorum || break
      look_at=$((SECONDS + 60))
    fi
    if ! is_alive "$timer"; then
      [ -z "$timer" ] || write_routine_pack || true
      sleep "$pack_every" &
      timer=$!
    fi
    sleep 0.5
  done
  status=124
  is_alive "$watcher" || { wait "$watcher" && status=0 || status=$?; }
}

# `export` refuses the folder of another allocation, whose job counts as another. A user may have
# changed or added to those files, so they are kept. The folders that `archive` makes may be in use.
set_results_aside() (
  shopt -s dotglob
  local path number=1
  while exists "$out/earlier-results/$number"; do ((++number)); done
  for path in "$out"/results/*; do
    ! is_archive "$path" || continue
    mkdir -p "$out/earlier-results/$number"
    mv -t "$out/earlier-results/$number" -- "$path"
  done
)

# If the time limit draws near, the next allocation has all its time for the export. That would not
# help one which has taken no step itself.
export_all() {
  local exporter end
  millrace export "$job" --out "$out/results" > /dev/null &
  exporter=$!
  if ((status == 0)) && [ "$packed_step" != "$began_at" ]; then
    while is_alive "$exporter" && ! has_had "$time_notice"; do sleep 0.2; done
    end=$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$task" --format=%e) && [[ $end =~ ^[0-9]+$ ]] || end=0
    while is_alive "$exporter" && (($(date +%s) < end - 60)); do sleep 0.2; done
    if is_alive "$exporter" && kill -KILL "$exporter" 2> /dev/null; then
      status=124
      on_nodes=(timeout --signal=KILL 15 "${on_nodes[@]}")  # a hung node must not cost the requeue
      return
    fi
  fi
  wait "$exporter" || return
  say "the results are in $out/results"
}

run_allocation() {
  has_unpacked_save=0 old_data='' old_cluster=''
  claim_folder
  settle_pack
  ! exists "$left" || pack_what_was_left
  find_pack
  [ "$data" != "$old_data" ] || data+=.${SLURM_RESTART_COUNT:-0}
  has_packed=0 nodelist=${SLURM_JOB_NODELIST:-its nodes}
  start_cluster
  if exists "$pack"; then unpack; else job=$(millrace submit "$case" --workers "$workers"); fi
  # Only once for each `sbatch`, since `extend` makes a job go on that has converged.
  ((${SLURM_RESTART_COUNT:-0} > 0)) || rm -f "$out/.extended"
  ((${#extension[@]} == 0)) || grep -qsxF -- "$task ${extension[*]}" "$out/.extended" ||
    millrace extend "$job" "${extension[@]}" > /dev/null
  note_saves
  echo "$job" > "$MILLRACE_CLUSTER/job"
  [ -z "$old_data" ] || { on_living_nodes rm -rf "$old_data" && rm -rf "$old_cluster"; }
  packed_at=$SECONDS
  began_at=$(number_in_status saved_step) || began_at=unknown
  follow_job

  if ((status > 3)) && ! millrace pause "$job" && { has_had "$end_notice" || have_nodes_had_notice; }; then
    pause_on_notice
  fi
  if write_last_pack; then
    echo "$task ${extension[*]}" > "$out/.extended" || true
    if ((status <= 3)); then
      set_results_aside
      export_all
    else
      { set_results_aside && millrace export "$job" --out "$out/results" --no-fields; } || true
      if has_had "$time_notice" && [ "$packed_step" = "$began_at" ] && are_all_nodes_up; then
        say "the allocation is too short"
        status=1
      fi
    fi
  elif ((status <= 3)) || { ((!has_packed)) && are_all_nodes_up; }; then
    status=1
  fi
  stop_cluster
  ((status <= 3)) || requeue
  echo ENDED >> "$own_mark" || true
  exit "$status"
}

# SIGTERM may come to every process at once. Those of the subshell ignore it, and this one passes
# each notice on through a pipe. A trap in the subshell would end it now and then, because bash 5.2
# cannot parse one that falls due within a command substitution.
exec {time_notice}<> <(:) {end_notice}<> <(:) {exit_status}<> <(:)
trap 'has_had "$time_notice" || echo >&"$time_notice"' USR1
trap 'has_had "$end_notice" || echo >&"$end_notice"' TERM
(
  trap '' TERM USR1
  trap 'echo $? >&"$exit_status"' EXIT  # `wait` loses the status if a signal comes with it
  (run_allocation)
) &
allocation=$!
while kill -0 "$allocation" 2> /dev/null; do wait "$allocation" || true; done
trap '' TERM USR1
read -rt 1 -u "$exit_status" status || status=1
exit "$status"
