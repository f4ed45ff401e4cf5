# Keepers and their disks

These ran on four cores of a swamped machine. The code was fb21f490 with the next fix of the bound on a machine's seats, unless a row says otherwise.

| run | result |
| --- | --- |
| The testers' scripts for dead, deleted, riddled, hung and slow disks, a medium error, former keepers with backups, retired keepers called lost, doctor and status: eleven in all | Each passed 3 of 3, and once without its trigger |
| The script in which a job must not go back past its retired keepers | It never went back, but waited in 5 of 9 runs. After [the fix](../bugs/launching/retired-host-leaves-too-soon.md) it passed 4 of 4 |
| The script for a power cut with four of five keepers back | It waits, 3 of 3, and passes with all five. See [why](../waits-with-a-healthy-majority.md) |
| The ocean, 60 steps with four ranks on seven hosts. One ext4 was shut down, another frozen, and a rank killed | One restart, and the serial digest, 2b7f49fe2367864d |
| Folders of formats 1 to 4, as `storage.store` has them | They open whole. Format 5 is a folder of format 4 with the later label |
| Seven folders of format 6 with 16 MiB, written by 0ceac85 | They open whole |
| 22 starts while three reads in four fail | 3 of 3 lost nothing, and set no log aside |
| 1,100 writes each on ext4 and XFS, while other processes read and mapped the logs, at 6ba6edc5's storage code | Right after a new mount, with no damage reported. So no write-back of the ring's cache covered frames, on Linux 7.3 |
| 20,000 fresh seeds before 6ba6edc5, 20,000 more for that bound, and 1,300 of `--weather wear` on 6 to 16 hosts | None failed |
| Starts of 120 and 250 nodes, and of 200 on one core | None said that pages lacked keepers, as [1,000 nodes](four-hundred-again.md) did |
