# A restore skips the shards that nobody has written

Status: current.

## The problem

One lost host reset every shard: 4,034 resets with 400 hosts. Each costs about 45 messages and two syncs on five disks, and voids every copy of data that never changes.

## Options

| option | verdict |
| --- | --- |
| Every shard runs the restore at its first use | In a model, a checkpoint and a second restore then make undone writes part of a dump |
| The steward decides alone, as it grants every page first | Its successor would not know, and a late question would undo later writes |
| The asker gathers three keepers' words | Ten messages a shard at one node |
| Raise the view's restore in place, and admit writers | If the third keeper refuses, a writer that believes itself after the restore is undone by it |
| **The steward gathers them, and the era carries the restore** | Chosen. Eight messages a shard, and one sync a host |

The era is already in every batch and seal, and is guarded against disks from another copy of the cluster. Any reset runs the era's restore, and a writer waits for that.

- **Only a restore that the job record enforces is skipped.** A job's first is not, since the job may be given up in the middle of it.
- **The steward does not register again to write.** Its own tenancy knows whether its programs have.
- **Only a writer's lease vouches for a sync.** A reader's no longer shows that there was no restore. That spares the keepers a wait for all readers.
- **A shard that the last attempt wrote is reset at once, even if it is unchanged.** Its writer will be back, and would wait for one reset after another. A keeper that has just started assumes the same.

So data that a living rank wrote once, and only reads since, is still reset at each restart.

## Figures

`bench/control-traffic --rows failure`, in which each rank writes one shard of its ten. Single runs on eight cores of a busy machine.

| 200 hosts, one lost | before | after |
| --- | --- | --- |
| Resets | 2,014 | 272 |
| Messages: the mean; node 0 | 2,219; 12,400 | 640; 6,700 |
| Seconds to the next checkpoint | 10.1 | 5.9 |

The least possible is about 270: 200 written shards, those with launchers' locks, and the lost host's own. A job that rewrites the whole block gains nothing.
The leading launcher still asks every shard whether it serves, so node 0 stands out more against the lower mean.

## What failed

- The steward first gave up its tenancy in the middle of a page's step, while changes to the mapping were pending.
- Putting that off made a turn loop for ever while the tenancy was already being given up. Fresh seeds found both.

About a tenth of the seeds skip a restore. `tests/protocol/mutants/bugs/skips.toml` has the rules.
