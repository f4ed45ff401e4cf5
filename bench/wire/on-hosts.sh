#!/bin/bash
# Runs a command on each of several test hosts, which a wire with an exact one-way delay joins. Needs root and iproute2.
#
#   on-hosts.sh FDSM_WIRE FOLDER HOSTS DELAY_US COMMAND...
#
# The command gets HOST (from 0), ADDRESS, ADDRESSES (all, with commas) and DISK (an empty folder). The wire's counts go to FOLDER/wire.
# All is in private namespaces, so nothing reaches the machine's network or outlives the command.
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
wire=$1 folder=$2 hosts=$3 delay=${4:?see the top of this file}
shift 4
mount -t tmpfs none /run
"$wire" "$hosts" "$delay" >"$folder/wire" &
until ip link show "wire$hosts" &>/dev/null; do
  kill -0 $!
  sleep 0.05
done

addresses=() commands=()
for ((i = 1; i <= hosts; i++)); do
  addresses+=("10.98.$((i / 256)).$((i % 256))")
  ip netns add "h$i"
  ip link set "wire$i" netns "h$i"
  ip -n "h$i" -batch - <<<"link set lo up
    address add ${addresses[-1]}/16 dev wire$i
    link set wire$i mtu 9000 txqueuelen 10000 up"
done
all=$(IFS=, && echo "${addresses[*]}")
for ((i = 1; i <= hosts; i++)); do
  mkdir "$folder/$i"
  HOST=$((i - 1)) ADDRESS=${addresses[i - 1]} ADDRESSES=$all DISK=$folder/$i ip netns exec "h$i" "$@" &
  commands+=($!)
done
status=0
for command in "${commands[@]}"; do wait "$command" || status=$?; done
sleep 0.1
exit "$status"
