# In doubt, a lock reports a death

Status: current. It replaces the open parts of upgrade-forgets-dead-holder.md, and "After two restores" in needless-death-after-job.md.

## The problem

In three cases nothing stored says whether a checkpoint cut a lock's section. Two answered "no", which can hide a half-done section. The third kept a list to answer "no" more often.

| Case | Before | Now |
| --- | --- | --- |
| A table of 0.2.0, and a checkpoint of 0.2.0 | The restore dropped the table | It is kept, and its holders count as dead |
| Deaths that 0.2.0 squeezed into a full table's 128 bits | Any restore cleared them | They stay. A lock that has been held and released since gets an entry that says so |
| A table that could not be read through a restore, a checkpoint and another restore | Its steward judged by a list of eight restores, and lost the list when it changed | It is judged by the last restore, which can only report a death too many |

## Options

| Option | Against |
| --- | --- |
| Keep the list in each shard's record | 128 bytes in every view, for a case that needs an unreadable page. It still ends at eight |
| Have a restore wait for every table | One unreadable lock page would hold up every restore |
| Never clear the 128 bits, and add nothing | One lock in 128 of that page would report a death at every grant, for ever |
| **Report a death** | A needless repair. A job of 0.2.0 that was stopped in a section, and has no repair, cannot resume |

A needless `FDSM_HOLDER_DIED` is seen, and a missing one is not. It stays rare: a steward still loads its tables after each restore, and a table with no holder at the checkpoint reports nothing.

## A section that ended under 0.2.0

A checkpoint of 0.2.0 could cut a section that then ended under 0.2.0 too. The table that 0.2.0 kept has no trace of that, so the first form of this change still brought back half the section with `FDSM_OK`.

| Option | Against |
| --- | --- |
| Doubt every lock after a restore of any checkpoint of 0.2.0 | No job of 0.2.0 that takes locks and has no repair could resume, although no rank may hold a lock at a checkpoint |
| **Doubt them unless an unfinished job that restores took the checkpoint** | Each lock of a table that 0.2.0 wrote reports one death, also when a finished job of 0.2.0 is run further |

The old record does not say who took the checkpoint once its job has finished, so that case is in doubt too. `release-3-cut-section` is such a folder, made by 0.2.0.
