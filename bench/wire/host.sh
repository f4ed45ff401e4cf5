#!/bin/bash
# One host's part of a run under on-hosts.sh.
#
#   host.sh fdsm FDSM RUN_OPTION... -- PROGRAM...
#   host.sh twin RANKS_A_HOST PROGRAM...
set -euo pipefail
if [[ $1 == twin ]]; then
  ranks=()
  for ((rank = HOST * $2; rank < (HOST + 1) * $2; rank++)); do
    "${@:3}" --rank "$rank" --hosts "$ADDRESSES" &
    ranks+=($!)
  done
  for rank in "${ranks[@]}"; do wait "$rank"; done
else
  tr , '\n' <<<"$ADDRESSES" >"$DISK/hosts"
  exec "$2" run --hosts "$DISK/hosts" --host "$ADDRESS" --key "$DISK/../key" --dir "$DISK/run" "${@:3}"
fi
