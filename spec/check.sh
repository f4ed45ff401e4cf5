#!/bin/bash
# Searches every state of $MODEL, by default page.pml, within the given bounds.
# Usage: check.sh holds|fails RESETS=1 RESTARTS=0 WRITES=2 HANDOFFS=2 COPIES=1 [NO_RULE]
set -euo pipefail

expected=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/${MODEL:-page.pml}" "$work/model.pml"
cd "$work"

spin "${@/#/-D}" -a model.pml
cc -w -O1 -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="${MEMORY_MB:-4000}" pan.c -o pan
./pan -m100000 -w22 -n -E | tee report

if [[ $expected == holds ]]; then
  grep -q 'errors: 0$' report && ! grep -qE 'not completed|too small|out of memory|MEMLIM' report
else
  grep -q 'assertion violated' report && ! grep -q 'invalid array index' report
fi
