# Faults that were seen in long runs, and have no test (open)

Each has a line in the README. None has been made to fail every time, which a test that is expected to fail must.

| what was seen | attempt | result |
| --- | --- | --- |
| A node stood still for 2.2 s while two others were away, and [got no grace](../../runs/fault-runs.md) | 720 simulated runs. A steward, a keeper or a mere tenant is starved for that long, while two keepers are dead or paused, also just after its own restart or that of a third | None was fenced. The simulated deputy always answers for a starved node, and a real one may have been starved too |
| A fence came 0.25 s late | 720 simulated runs | One cause was [found and fixed](strained-node-learns-late.md) |
| Two jobs moved back onto a host later than the audit's checker allows | Read only | The checker wants a fault near each restart. The manual says that a job moves at its next checkpoint, whenever that is. So the checker may be wrong, but the run's history is gone |
| A program that had used POSIX AIO ended with no message in a pause | Read only, after [2,400 repeats](../../runs/library.md) | The guard kills without a message if it could get no timer for a thread, and all of a user's processes share that limit. Nothing shows that this happened |
| An interrupt ends `fdsm_wait_at_least` up to 16 ms late | Read only | A rank that waits on its lanes naps for four round trips, and an interrupt does not wake it. Only a measurement of time could show that |
| A busy node takes 123 to 133 MB, against 124 | Earlier runs of `fdsm bench sweep` | It repeats, but some runs meet the target |
| A node of 400 that lent took 900 MB | Tidewater on five real nodes with 100 MB a rank, for 40 s with no checkpoint | The largest took 61 MB beside its pages. That is too little data to reach the bound on lent pages, which `EarlySaves.PageThatFindsNoMemory*` tests |
| Memory moved between 24.5 and 30 MB in [a soak](../../runs/soak.md) | None | It was not run again |

Stories that depend on their seed have [a page of their own](../../lucky-stories.md).
