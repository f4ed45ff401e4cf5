#!/bin/bash
# Searches every state of lending.pml, for each case on standard input that has so many pages.
# Usage: lending.sh PAGES < lending-cases.txt
set -euo pipefail

pages=$1
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/lending.pml" "$work"
cd "$work"
spin -DPAGES="$pages" -a lending.pml
cc -w -O1 -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="${MEMORY_MB:-4000}" pan.c -o pan

search() {
  env "$@" ./pan -m100000 -w22 -n -E >report
  echo "$*: $(grep -E '^pan:1:|states, stored' report | tr -s ' \n' ' ')"
}

while IFS=: read -r count bounds removals; do
  [[ $count == "$pages" ]] || continue
  read -ra settings <<<"$bounds"
  search "${settings[@]}"
  grep -q 'errors: 0$' report
  if grep -qE 'not completed|too small|out of memory|MEMLIM' report; then exit 1; fi
  for rule in $removals; do
    search "${settings[@]}" "$rule=1"
    grep 'assertion violated' report | grep -qv 'invalid array index'
  done
done
