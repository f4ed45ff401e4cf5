# Three starts that still take the wrong state

Status: open. No fix has been built.

- **Found by:** An independent tester of the fixes to `--resume` and to requeued scripts.

| known issue | cause, by reading | a fix to try |
| --- | --- | --- |
| `twice-requeued-sweep` | Runs count as a series only within one start | Note the runs that a later start refuses or skips too |
