#!/bin/bash
# Installs gfortran 14 and MPICH 5 from conda-forge in a folder, where they take 1.1 GB.
# Tests use them if FDSM_NEWEST_TOOLS names that folder.
set -euo pipefail
folder=$(realpath -m "${1:?give a folder}")
export MAMBA_ROOT_PREFIX=$folder/downloads
trap 'rm -rf "$MAMBA_ROOT_PREFIX"' EXIT

provide() {
  [[ -x $folder/$1/bin/$2 ]] || micromamba create --yes --quiet --prefix "$folder/$1" --channel conda-forge "${@:3}"
}

provide gfortran14 gfortran gfortran=14.4.0
provide mpich5 mpiexec mpich=5.0.2 ucx=1.22.0 libfabric=2.6.0
