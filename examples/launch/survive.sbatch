#!/bin/bash
# A Slurm job that goes on when a host is lost:   sbatch --nodes=17 survive.sbatch 16 ./model --steps 1000
# The first argument is the number of ranks. Hosts beyond that are spares.
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
set -eu
ranks=$1
shift

# From a folder that the hosts share, the job resumes after a requeue on whichever hosts it gets. A local disk is
# faster and keeps the copies apart, but needs the same hosts (--nodelist).
folder=${FDSM_DIR:-$SLURM_SUBMIT_DIR/fdsm-$SLURM_JOB_ID}

# Without --no-kill, Slurm ends the job, and the step, when any host fails. Without the next two options it may
# end all launchers when one exits. Losing the host that runs this script requeues the job in any case.
# srun reports a lost host as a failure, so a launcher that sees the job finish leaves a mark.
finished=$SLURM_SUBMIT_DIR/fdsm-$SLURM_JOB_ID.finished
# shellcheck disable=SC2016
srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 --cpu-bind=none \
  bash -c '"$@" && touch "$0"' "$finished" \
  fdsm run --slurm -n "$ranks" --size "${FDSM_SIZE:-64G}" --dir "$folder" --label -- "$@" || status=$?
if rm "$finished" 2>/dev/null; then exit 0; fi
exit "${status:-1}"
