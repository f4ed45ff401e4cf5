# Released data, the testers' scripts and the ocean, at 2768c94

## Released data

Each release ran its own ocean on five ranks, with `--grid 96x48x4 --steps 50`, and all its processes were killed just after step 20. That program then went on with this version's launcher and library.

| left by | given | went on from step | digest |
| --- | --- | --- | --- |
| 681220a | The folder, and `--resume` | 20 | The serial run's, `375af286a7ce247b` |
| 692ce8b | The same | 20 | The same |
| 1cfdbda | The same | 21 | The same |
| be5a524 | The same | 20 | The same |
| 0ceac85 | The same | 21 | The same |
| 0ceac85 | Only its archive, and `--continue` | 17 | The same |

## The 322 scripts that testers had written for 0.3.0

They ran at c10df40, at a load of about 400, and 307 passed. Nine that had failed or broken off passed at 2768c94, at a load of about 100. The other six:

| script | cause |
| --- | --- |
| deaf-thread-paused, omp-atomic-complex-loses-sums, power-cut-waits-for-fifth, checkpoint-waits-for-unused-shard, power-blip-idles-job | [Known issues](../../README.md#known-issues) |
| killed-at-start-blocks-move | Its set-up breaks, since its `strace -P` misses an open through a link |

## The ocean through faults

`fdsm-faults run ocean --nodes 17 --faults 170 --seed 41`, at de54c42: 16 ranks with the default lease gave the serial digest after 171 faults in 19 minutes.

## Fresh seeds

At de54c42, one of 560,000 failed, by [a bug](../bugs/protocol/abandoned-save-erases-copies.md) that has been fixed since.
