# The job record as a state machine

Status: current. It replaces the rules of resume-with-other-arguments.md, restart-reads-tiles-as-plain.md (between runs) and cut-short-then-other-ranks.md.

## The problem

The record had 20 flags, 11 of them from 0.2.0, two enums, and a counter whose parity was tested in ten places. Thirteen files in five folders edited it through lambdas, and nothing checked the result.
Five flags said what the block held, and three more guessed what the next program would do with it. Four known issues were refusals where those guesses ran out.
It was stored by `memcpy` and filled its page to the last byte, and its logic lay in a header that the whole engine included.

## Options

| option | for | against |
| --- | --- | --- |
| Named member functions, with the lambdas as guards | A small change | The guards are half of the logic, and no test could enumerate them |
| Events that carry the launcher's `Order` | Admission would be enumerated too | The engine and the library would link the launcher's messages and Slurm rules |
| **Events that carry a decision, and what it rested on** | `apply` needs only the record | A job's start is refused by any change since the launcher looked, and is then decided again |

For the bytes, fixed places for the three sets of nodes and both texts leave no room. Sets are now stored without their trailing zeros, and the command takes what is left.
That is all of its 511 bytes up to about 7,400 nodes, and 251 at 8,192.

## Which run starts from the checkpoint

| option | outcome |
| --- | --- |
| Put it back if the program is likely to restore, as before | Wrong both ways: another build met tiles or lost pages, and a viewer saw half a step |
| Always, if the last job did not finish | A job finishes at step 25 with its checkpoint at 20. A post-processor writes a little and fails. Its second run would undo steps 21 to 25, and read step 20 with status 0 |
| Always, if the checkpoint is the unfinished job's own: it has restored, has made one, or began on one that was put back | A job that only makes checkpoints leaves the block open. A write that another process made after its failure was acknowledged, and then undone by `--resume` with status 0 |
| **Always, if the block has been held** since the checkpoint | Chosen. A job that never restored is refused if it has a checkpoint of its own, since both ways lose something. With none, `--resume` keeps the block, and says so |

A restart within a run still puts it back only if cells have moved, since the job's own restore then finds its snapshots.

A job that was given up used to resume unasked until somebody wrote. That needed a state of the block in which every first write waited for the record, and two flags to carry the doubt from run to run.
Now it needs `--resume`. The state's number stays unused, since keepers have stored it.

## What the enumeration found

`tests/job/states_test.cpp` visits about 23,500 states in under a second. Beside each record it keeps what has really been done to the block.

- A job that had been killed in its first restore, and whose next attempt made a checkpoint without restoring, went on unasked over other programs' writes.
- Ranks that left while their restore was under way finished the job with that restore still due. The run now fails.
- The era's `rewound` falls by one in a first restore, so nodes that have heard the higher number do not hold back outsiders' locks. Those holders are fenced, as before. It was left.

## Wrong guesses

- The same job was taken to restore again, so its block stayed `mid_step` after the launcher's restore. One that wrote and finished without restoring then had its result undone by the next run.
  A test on real processes showed that. The enumeration had excused it, by trusting the record to say whether a result was whole, and now keeps its own account.
- Leaving a gap in the enum of block states made the wire refuse every later value. Loads then hung.
- The simulator's ledger knew of no restore by a launcher, since its launchers had never made one. Two of 600 seeds failed as soon as they called `apply`.

## A checkpoint on an open block

A job that made a checkpoint before any change or restore left the block `whole`, and open to others. `--continue` was then accepted, and a program that restored only in that
second run undid another process's write. Such a checkpoint now leaves `given_up`, so the job needs `--resume` unless it restores or finishes.
