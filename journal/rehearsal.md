# Rehearsals

Status: current.

**Problem.** Five wrong answers are a program's own mistakes, whose calls are those of a sound program (see
[programs that look alike](programs-that-look-alike.md)). A forgotten variable makes no call at all. Only a comparison of an unbroken run with a restarted one shows them.

## Options

| Question | Tried or weighed | Chosen, and why |
| --- | --- | --- |
| What it runs | The options of `fdsm run` | Any command. A pipeline's writer is outside the job, and is one of the five |
| How many runs | One for each restart | One run with a kill after each chosen step, and digests at each, so the first difference has a step. A third run only if something differs |
| Keeping the user's job safe | A copy of the working folder alone, as in the Python draft. An absolute `--dir` with `--fresh` would erase the job, and a link or an absolute path would reach its logs | Every `--dir` and `--archive` of every command is mapped to a new folder, the library refuses other sockets, and Landlock forbids other writes. Mount namespaces need rights that many sites withhold; they were not built |
| Ranks that a daemon starts, as under `srun` | Confining each by itself, which would keep ranks from reading each other's memory | They are refused. They know it by a file that no confined process can open |
| Reading the block | All of it at each step, as in the draft | Only pages that the nodes have in stock. Tiled arrays are read by their cells, since their mailboxes count restores |
| HDF5 files | Their bytes hold times. Linking HDF5 would burden every user of the command | The library is loaded when such a file is met. Without it the bytes are compared |
| Standard output | The draft ignored it, and so would pass a forgotten sum that is only printed | Each line of both unbroken runs must be in the restarted one's. A time that two runs print alike by chance is a false alarm, which `--ignore` ends |
| A job that starts over | It gives the same answer, and proves nothing | Each kill must be followed by a restore of its step |

## What it cannot see

- Mistakes at steps that were not chosen, and a kill before the first checkpoint.
- The block after the last checkpoint, unless a file or a line shows it.
- Anything in an array or a file that differs anyway. The ocean has a time in each rank's header, so one page for each rank is not judged.
- What needs several hosts.
