# Ways of going on that cannot be told from sound ones

Each has a test that is expected to fail. In each, two histories give the deciding processes the same inputs, and the manual promises the opposite outcomes.

## `strange-hosts-start-over`

1. A job has never run. Blank hosts get a host file and `--continue`, or a systemd unit. They must start.
2. The job has run on other hosts, which have stopped. These blank hosts get the same, and share no folder and no archive with those.

Both were run. The new hosts could see three files, with the same bytes in each: the program, the host file and the key. Arguments and peers were the same too, so no rule starts the first and refuses the second. Under Slurm the scheduler chooses the hosts, so there both are refused. With a host file the user has chosen them.
Nothing is lost: the checkpoint stays on the old hosts, and the new run is whole. The first host says that it starts from the beginning.

Fixed since, by refusing both. A person leaves `--continue` out the first time. A unit has only one command, so it begins a job there only if `fdsm cluster up` has left its note in the folder. That the unit did not format the folder itself would not do: after a refusal and a reboot, it has not.

## `skipping-sweep-refused`

1. A script repeats one command in a folder that it removes, and skips the runs that are done. It is requeued in the second, which must go on.
2. The same script does not skip. Its first line must not take the second run's checkpoint.

If only a wrapper reads what the runs differ in, the launcher has the same command, environment, notes and record in both. It refuses, which loses nothing.
