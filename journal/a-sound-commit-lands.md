# A sound commit lands

Status: current.

**The problem.** CI refused commits that had nothing wrong with them. At a1d7326c:

| cause | how often |
| --- | --- |
| A story fails under the commit's shake | 4 of 30 shakes |
| A fresh seed fails | 4 of 120,000 |
| A sanitized test runs out of time | One eighth of the stories took 852 s of its 900 on an idle machine. On a busy one it timed out, and so did `ocean.shared` |
| The disk fills | Probably once: `ar` failed, and the report showed too little of the output to tell |

## What runs beside what

| option | result |
| --- | --- |
| clang-tidy and two builds at idle priority beside all tests (before) | Idle work still takes caches, the disk's time, and half of each core that it shares. And the simulator's tests ran at full priority beside real leases |
| Half of the cores for each kind | The disk is still shared, and one half is idle for most of the run |
| Everything in turn | The ends of four builds leave most cores idle |
| **Tests that a clock decides run alone. clang-tidy fills the gaps in all else, and is stopped meanwhile (chosen)** | |

Eight parts of 110 stories shared a limit each, so a new story moved all others to another part. Now each story is a test, and the failing line names it.
The shake runs the same tests. The sanitized run takes the plain run's times, and starts the longest first.

With sanitizers a story takes about eight times as long. Of the ten slowest that were not split, nine took 29 to 107 s of their 900, and one was cut off at 115 s.

Two tests searched among seeds for a known issue, for a time that each change to the engine drew anew. With sanitizers the limit was only about twice the mean.
One issue is [fixed](bugs/protocol/page-opens-before-its-push.md). The other's search now keeps to one graph, which was slow to learn in 18 of 40 runs, where one drawn graph in 400 is.

## Disk

| change | gain |
| --- | --- |
| Static libraries name their objects, and do not copy them | The engine's: 2.7 MB for 149 |
| Sanitized builds compress their debug data | Names of templates are 34 MB of one plain object's 40 |
| A whole run deletes each build after its last use | The plain build and the sanitized one never exist together |

The plain build does not compress, since it is the one that users install and that developers link most often.
