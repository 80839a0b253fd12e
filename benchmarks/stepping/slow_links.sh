#!/bin/bash
# Runs `millrace bench` on one-core hosts with slow links: network namespaces of this machine.
# usage: slow_links.sh ROWS COLUMNS CASE [BENCH OPTION]...    It needs root and iproute2.
set -euo pipefail
millrace=${MILLRACE:-build/millrace}
layout=$1x$2
hosts=$(($1 * $2))
shift 2
prefix=links-$$
key=$(mktemp)
head -c 32 /dev/urandom | base64 >"$key"

clean_up() {
  rm "$key"
  for name in hub $(seq "$hosts"); do ip netns delete "$prefix-$name"; done
}
trap clean_up EXIT

ip netns add "$prefix-hub"
ip -n "$prefix-hub" link add hub up type bridge
for host in $(seq "$hosts"); do
  ip netns add "$prefix-$host"
  ip -n "$prefix-hub" link add "port$host" mtu 9000 type veth peer wire mtu 9000 netns "$prefix-$host"
  ip -n "$prefix-hub" link set "port$host" master hub up
  ip -n "$prefix-$host" address add "10.98.0.$host/24" dev wire
  ip -n "$prefix-$host" link set wire up
  tc -n "$prefix-$host" qdisc add dev wire root tbf rate "${RATE:-720mbit}" burst 128k latency 100ms
done

peers=$(seq -s, -f '10.98.0.%g' "$hosts")
ranks=()
for host in $(seq "$hosts"); do
  ip netns exec "$prefix-$host" taskset -c $(((host - 1) * $(nproc) / hosts)) \
    "$millrace" bench "$@" --layout "$layout" --threads 1 --rank $((host - 1)) --peers "$peers" \
    --key-file "$key" &
  ranks+=($!)
done
for rank in "${ranks[@]}"; do wait "$rank"; done
