#!/bin/bash
# Installs those packages of debian-packages.txt that serve the given purposes and are missing.
set -euo pipefail

list=$(dirname "$0")/debian-packages.txt
wanted=()
for purpose in "${@:-build}"; do
  if ! names=$(awk -v purpose="$purpose" '$1 == purpose { $1 = ""; printf "%s", $0; n++ } END { exit !n }' "$list"); then
    echo "fdsm: '$purpose' is not a purpose in $list" >&2
    exit 2
  fi
  read -ra packages <<<"$names"
  wanted+=("${packages[@]}")
done

if ! command -v apt-get >/dev/null; then
  echo "fdsm: this system has no apt-get. The build needs its equivalents of: ${wanted[*]}"
  exit 0
fi

missing=()
for package in "${wanted[@]}"; do
  [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
done
((${#missing[@]})) || exit 0

give_up() {
  echo "fdsm: $1" >&2
  echo "fdsm: install these, or add INSTALL_PACKAGES=no to the make command if you have them another way:" >&2
  echo "  apt-get install --no-install-recommends ${missing[*]}" >&2
  exit 1
}

echo "fdsm: installing missing Debian packages: ${missing[*]}"
apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  command -v sudo >/dev/null || give_up "that needs root, and there is no sudo"
  echo "fdsm: that needs root, so it runs through sudo"
  apt=(sudo "${apt[@]}")
fi
"${apt[@]}" update || echo "fdsm: could not refresh every package list; trying with those at hand" >&2
"${apt[@]}" install -y --no-install-recommends --no-remove "${missing[@]}" ||
  give_up "apt-get could not install them without removing something, or failed"
