#!/usr/bin/env bash
# Runs the ocean on a local cluster, kills a host part way, and compares the result with a serial run.
# Usage: [RANKS=5] [STEPS=30] [MAP=ocean.png] fdsm-demo [BIN_FOLDER]
set -euo pipefail

bin=${1:-$(dirname "$0")}
if [[ ! -x $bin/fdsm-ocean ]]; then
  echo "usage: [RANKS=5] [STEPS=30] [MAP=ocean.png] fdsm-demo [the folder of fdsm and fdsm-ocean]" >&2
  exit 2
fi
ranks=${RANKS:-5} steps=${STEPS:-30} map=${MAP:-ocean.png}
if ! [[ $ranks =~ ^[1-9][0-9]*$ && $steps =~ ^[1-9][0-9]*$ ]] || ((steps < 10)); then
  echo "demo: RANKS must be a number from 1 up, and STEPS one from 10 up" >&2
  exit 2
fi
export FDSM_NODES=separate # Each node stands for a host.
victim=$((ranks / 2))
work=$(mktemp -d -p "${TMPDIR:-/var/tmp}") # /tmp is often memory, where a cluster is refused.
job=
clean_up() {
  if [[ -n $job ]] && kill "$job" 2>/dev/null; then wait "$job" || true; fi
  rm -rf "$work"
}
trap clean_up EXIT

bar_open=
say() {
  printf '%s%s\n' "${bar_open:+$'\n'}" "$1"
  bar_open=
}

show_bar() {
  if [[ -t 1 ]]; then
    printf '\r%s' "$1"
    bar_open=yes
  else
    say "$1"
  fi
}

# A host is a node and the rank that runs on it.
kill_host() {
  local node rank
  node=$(<"$work/cluster/node-$victim/pid") rank=$(<"$work/cluster/rank-$victim.pid")
  say "Killing host $victim after step $1: SIGKILL to its node and its rank."
  kill -KILL "$node"
  kill -KILL "$rank" 2>/dev/null || true # It may have noticed already.
}

figure() { grep -oE "\\b$1=[^ ]+" "$2" | tail -n 1 | cut -d= -f2; }

say "Running $steps steps of ocean and sea ice on $ranks ranks that share one block of memory."
mkfifo "$work/progress"
"$bin/fdsm" run -n "$ranks" --dir "$work/cluster" -- "$bin/fdsm-ocean" --steps "$steps" --map "$map" \
  >"$work/shared" 2>"$work/progress" &
job=$!
killed=
while IFS= read -r line; do
  if [[ $line =~ ^\[.*\]\ step\ ([0-9]+)/ ]]; then
    step=${BASH_REMATCH[1]}
    show_bar "$line"
    if [[ -z $killed ]] && ((step >= steps * 2 / 5)); then
      kill_host "$step"
      killed=yes
    fi
  else
    say "$line"
  fi
done <"$work/progress"
status=0
wait "$job" || status=$?
job=
if ((status != 0)); then
  say "The job failed with status $status."
  exit 1
fi

say "Running the same steps in one process, without fdsm."
"$bin/fdsm-ocean" --serial --steps "$steps" --verbose >"$work/serial"
shared=$(figure digest "$work/shared") serial=$(figure digest "$work/serial")
resumed=$(figure resumed_from "$work/shared")
say "  digest on the cluster:    $shared"
say "  digest of the serial run: $serial"
if [[ $shared != "$serial" ]]; then
  say "The digests differ."
  exit 1
elif ((resumed == 0)); then
  say "The digests agree, but the job ended before the kill could interrupt it."
  exit 1
fi
say "The same bits, though a host died and the job went back to step $resumed. The map is in $map."
