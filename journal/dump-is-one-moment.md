# A dump is one moment

Status: current.

## The problem

Beside a program outside any job, a dump ended with status 0 and held words 589 and 690, although the second was never ahead of the first (3 of 3 runs). It read each page once, and checked only that no job, restore or load had come.

## Options

| option | why not |
| --- | --- |
| Take a checkpoint, and pin it | It would replace the user's checkpoint, and what a restore gives |
| Close the block while the dump reads | It stops programs for as long as the copy takes. It needs every shard and a write to the record, so it fails on a cluster with a lost shard or full disks, where a dump matters most |
| Have the first write note itself in the record | The same needs, and a write to another array would void the dump |
| Read everything twice, and compare | Twice the bytes, and a word that has come back to its value passes |
| **Ask each page's owner for its version, before and after** | Chosen. It only reads, and concerns only the pages that are copied |

None of the first four was built.

## Details that were needed

- A page that is open for stores has no version for them. It is read, which has it saved, and asked about again, three times at most.
- Stores that leave a page as it was make no version, yet it differed meanwhile. So the owner counts those times too. The count has eight bits, and is lost when the page moves or goes dormant, which nearly always costs only another reading.
- An owner that has been replaced may still answer. The answer counts only while the asking node has its lease, as for a read in passing.
- A page that has never been written counts for nothing, since reading it brings it into the steward's stock.

## Cost

Two more small messages for each page in use. A full block of 512 MiB, on five nodes in memory that shared three cores of a busy machine, in three alternating runs:

| format | before | now |
| --- | --- | --- |
| raw | 1.2, 1.5 and 2.1 s | 2.3, 2.5 and 3.0 s |
| image | 1.4, 1.4 and 2.3 s | 1.8, 2.7 and 3.2 s |

A dump of a running job, or with `--as-is`, pays nothing.
