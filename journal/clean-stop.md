# A clean stop

Status: current.

Slurm's warning signal killed the ranks. A program that caught it and exited with 0 marked its job finished. Under `fdsm_step` a time limit cost up to five minutes of work.

## Who ends the ranks

Only the last option was built. The choice is one of contract, and has no timings.

| option | for | against |
| --- | --- | --- |
| The program asks, as with SCR's `SCR_Should_exit` | It can close its files | Every program and binding changes, and one that forgets is never stopped |
| The library calls `exit(75)` | Exit handlers run | They may write final output or make collective calls, and a wrapper goes on to its next line |
| The commit ends the run, and the nodes fence the ranks | One event | The nodes kill only the program, so the wrapper goes on for up to a second |
| The commit marks the stop `saved`, and the launchers kill the process groups | The same in all four languages, and to a program it is a failure with no work lost | No exit handler runs |

## Which step

The wish is in the job record, and the era takes it to the nodes. Each takes its ranks' credits back at once, so the pacer's next poll chooses the first step that no rank has passed.
`fdsm stop` returns only when every node knows.

- Were every commit after the wish a stop, the ranks of an overlapped checkpoint would have gone on, and their output would be written twice. So the leader decides before the cut's last meeting, which takes its era to all.
- The pacer ends no gap while a checkpoint is under way. With the credits gone, that would deadlock a program that calls both `fdsm_step` and `fdsm_checkpoint`, so a stop ignores the rule.
- A loss during a stop ends the run at the last checkpoint. A restart would go back there, and gain one step.
- `--stop-on` takes only USR1 and USR2. Ranks start with the signal ignored, which children inherit, and a pool of workers that ignored SIGTERM could not be ended.

The simulator's jobs ask for stops: 144 of 1,000 seeds of `--load job` reached one.
