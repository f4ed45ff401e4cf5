# Three starts that still take the wrong state

Status: open. No fix has been built.

- **Found by:** An independent tester of the fixes to `--resume` and to requeued scripts.

| known issue | cause, by reading | a fix to try |
| --- | --- | --- |
| `resume-misses-write` | The note that a job was given up is not made, is waived for good, or names a checkpoint that a load has replaced | Keep that in the job record, until a finish or an erasure |
| `resume-drops-kept-step`, which 0.3.0 does not have | The launcher takes the block back, and rewinds it before the ranks start | Close the block, and leave the rewind to the program |
| `twice-requeued-sweep` | Runs count as a series only within one start | Note the runs that a later start refuses or skips too |
