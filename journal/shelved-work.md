# Relays, slow nodes in pulses, groups and more: shelved

Status: not in the product. [The patch](shelved/relays-pulses-groups.patch) applies to a1d7326c, and has its own journal entries, tests and manual.

This work was finished and tested, but its build failed on a full disk, and it was never merged. Work since has been on bugs alone, and the patch mixes features with fixes, so it is kept whole for parts to be taken from.

| part | entry in the patch | what to know |
| --- | --- | --- |
| Imports that go down a tree | `relays.md`, `spec/relay.pml` | Meant for one writer and hundreds of readers. It once gave stale bytes, which the patch has mended |
| Slow nodes stay in the pulse | `slow-nodes-in-pulses.md` | `OneWayCutsOfOneHost*` fails some shakes with it |
| Cheaper memory checkpoints and faults | `cheaper-memory-checkpoints.md`, `cheaper-faults.md` | A read fault became 15% slower, untraced |
| Bad hosts | `bad-hosts.md`, `archive-needs-every-host.md` | Aimed at `bad-host-ends-job` and `one-host-lacks-program` |
| Groups, several programs, locks that pass early | `groups.md`, `several-programs.md`, `passing-locks.md` | Features. The locks need a new storage format, and weaken two promises |

It also weakens some checks: the simulator's calm stall, the witness of slow learning, `sum-forgets-its-pieces`, and the model of turns. Take none of those.
