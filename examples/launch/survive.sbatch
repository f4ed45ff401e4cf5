#!/bin/bash
# A Slurm job that goes on when a host is lost:   sbatch --nodes=17 survive.sbatch 16 ./model --steps 1000
# The first argument is the number of ranks. Hosts beyond that are spares.
# Submit it again to go on after a time limit. Before the ranks, one of these may be given:
#   --continue, --resume, --fresh   as for fdsm run
#   --chain                         the members of a job array (--array=1-9%1) are one job, and each goes on from the last
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail
options=()
start=''
member=${SLURM_ARRAY_TASK_ID:+-$SLURM_ARRAY_TASK_ID}
as_one_job=()
while [[ $1 == -* ]]; do
  case $1 in
    --chain) member='' as_one_job=(env -u SLURM_ARRAY_TASK_ID) ;;
    --continue | --resume | --fresh) start=$1 options+=("$1") ;;
    *) options+=("$1") ;;
  esac
  shift
done
ranks=$1
shift

# The folder is named after the command and the array's index. From a folder that the hosts share, the job goes on on
# whichever hosts it gets. A local disk is faster and keeps the copies apart, but needs the same hosts (--nodelist).
folder=${FDSM_DIR:-${SLURM_SUBMIT_DIR:-$PWD}/fdsm-$(printf '%s\0' "$ranks" "$@" | sha256sum | cut -c-12)$member}

# A submission with another environment may be another experiment. So each that may have begun the job leaves a
# note, and the job goes on without an option only while those agree. Even --fresh may end before it has erased anything.
varying='^(SLURM|SRUN_|SBATCH_|SSH_|XDG_|DBUS_|KRB5|TERM_(PROGRAM|SESSION)|(CUDA|ROCR)_VISIBLE|GPU_DEVICE'
varying+='|(HOSTNAME|DISPLAY|TERM|TERMCAP|TMUX|TMUX_PANE|STY|WINDOWID|TMPDIR|OLDPWD|SHLVL|_)=)'
(umask 077; mkdir -p "$folder")
if [[ $start == --continue || $start == --resume ]]; then rm -f "$folder"/submission-*; fi
submission=$folder/submission-${SLURM_ARRAY_JOB_ID:-${SLURM_JOB_ID:-}}
earlier=$(sort -u "$folder"/submission-* 2>/dev/null) || true
note=''
# A requeue or a chain is one submission, whatever the site sets for each try or host.
if [[ -z ${SLURM_RESTART_COUNT:-}${as_one_job[*]} ]] || ! environment=$(sort -u "$submission".* 2>/dev/null); then
  environment=$(env -0 | grep -zEv "$varying" | LC_ALL=C sort -z | sha256sum)
  note=$(mktemp "$submission.XXXXXX")
  echo "$environment" >"$note"
fi
if [[ -z $start && -e $folder/cluster.toml ]]; then
  if [[ $earlier == "$environment" ]]; then
    options+=(--continue)
  else
    echo "$folder was submitted with another environment. If that does not matter, give --continue before the ranks." >&2
  fi
fi

# At a time limit this script and its log stay until the ranks have had their time.
trap : TERM
log=$(mktemp)
trap 'rm "$log"' EXIT
keep_log() { trap '' TERM; tee "$log" >&2; }

# Without --no-kill, Slurm ends the job, and the step, when any host fails. Without the next two options it may
# end all launchers when one exits. Losing the host that runs this script requeues the job in any case.
status=0
{
  srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 --cpu-bind=none "${as_one_job[@]}" \
    fdsm run --slurm "${options[@]}" -n "$ranks" --size "${FDSM_SIZE:-64G}" --dir "$folder" --label -- "$@" 2>&1 >&3 | keep_log
} 3>&1 || status=$?

if grep -q "^fdsm: this cluster's job has stopped at step" "$log"; then rm -f "$note"; fi
# srun reports a lost host as a failure, so the last word is with the launchers that saw the job finish.
if grep -q '^fdsm: [0-9:.]* finished in ' "$log"; then exit 0; fi
exit "$((status == 0 ? 1 : status))"
