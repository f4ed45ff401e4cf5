#!/bin/bash
# A Slurm job that goes on when a host is lost:   sbatch --nodes=17 survive.sbatch 16 ./model --steps 1000
# The first argument is the number of ranks. Hosts beyond that are spares.
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail
ranks=$1
shift

# The folder is named after the command, so the job resumes after a requeue and when it is submitted again. From a folder
# that the hosts share it does so on whichever hosts it gets. A local disk is faster and keeps the copies apart, but
# needs the same hosts (--nodelist).
folder=${FDSM_DIR:-$SLURM_SUBMIT_DIR/fdsm-$(printf '%s\0' "$ranks" "$@" | sha256sum | cut -c-12)}

# At a time limit this script and its log stay until the ranks have had their time.
trap : TERM
log=$(mktemp)
trap 'rm "$log"' EXIT
keep_log() { trap '' TERM; tee "$log" >&2; }

# Without --no-kill, Slurm ends the job, and the step, when any host fails. Without the next two options it may
# end all launchers when one exits. Losing the host that runs this script requeues the job in any case.
status=0
{
  srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 --cpu-bind=none \
    fdsm run --slurm -n "$ranks" --size "${FDSM_SIZE:-64G}" --dir "$folder" --label -- "$@" 2>&1 >&3 | keep_log
} 3>&1 || status=$?

# srun reports a lost host as a failure, so the last word is with the launchers that saw the job finish.
if grep -q '^fdsm: [0-9:.]* finished in ' "$log"; then exit 0; fi
exit "$((status == 0 ? 1 : status))"
