#!/bin/bash
# A Slurm job that goes on through lost hosts, reboots and time limits:
#   sbatch --nodes=17 --time=12:00:00 survive.sbatch [OPTION...] 16 ./model --steps 1000
# The number is that of the ranks. Hosts beyond it are spares. `fdsm batch --help` lists the options.
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
exec fdsm batch "$@"
