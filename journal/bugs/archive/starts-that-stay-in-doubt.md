# Ways of going on that cannot be told from sound ones

Each has a test that is expected to fail. In each, two histories give the deciding processes the same inputs, and the manual promises the opposite outcomes.

## `strange-hosts-start-over`

1. A job has never run. Blank hosts get a host file and `--continue`, or a systemd unit. They must start.
2. The job has run on other hosts, which have stopped. These blank hosts get the same, and share no folder and no archive with those.

The files, arguments and peers are the same in both, so no rule starts the first and refuses the second. Under Slurm the scheduler chooses the hosts, so there both are refused. With a host file the user has chosen them.
Nothing is lost: the checkpoint stays on the old hosts, and the new run is whole. The first host says that it starts from the beginning.

## `edited-copy-shares-hosts`

1. A host's disk is put into another machine, and its address is edited in `cluster.toml`. Node 1 has the new file, and node 0 not yet. They must work together.
2. The cluster's folder is copied, and the same address is edited in the copy. Node 1 runs from the copy, and node 0 from the original.

Both nodes have the same bytes in both histories when they first meet. Only `move` can say which is meant, and the manual asks for a new one. Waiting until the lists agree
[was built, and taken back](../launching/copy-shares-a-host.md), because it stopped clusters of the first kind.
