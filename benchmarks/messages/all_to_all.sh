#!/bin/bash
# Times direct and two-level all-to-alls among processes on this machine.
# usage: all_to_all.sh [PROCESSES...]    1,024 need half a million connections and about 10 GB.
set -euo pipefail
millrace=${MILLRACE:-build/millrace}
(($# > 0)) || set -- 64 256 1024
for processes in "$@"; do
  for exchange in direct two-level; do
    echo "$processes processes, $exchange"
    "$millrace" bench-exchange --workers "$processes" --exchange "$exchange" \
      --bytes 64 1024 4096 --rounds $((4096 / processes))
  done
done
