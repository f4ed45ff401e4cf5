# One checkpoint procedure, in three meetings

Status: current. It replaces the meetings of overlap.md.

## The problem

One file carried out the checkpoints and restores of jobs and of lone processes. It tested `alone` on 51 lines, and kept seven flags for each call. A checkpoint passed five meetings, two of them before its first save, even with no lock in use.

## A lone process as a job of one rank

That would delete its restore and the logic for repeats. It was not built, because it breaks released promises.

| A lone process today | As a job |
| --- | --- |
| Any number may checkpoint at once | The second is refused |
| Others' writes wait for its restore | They are refused, and a store ends its process |
| If it dies, the next write calls its checkpoint off after a lease | The block stays the job's until somebody gives that up |
| After a timeout it may store and go on | Its stores wait until it repeats the call |
| It outlives its call | An attempt's end fences its ranks |
| It leaves the last job's name in the record | It replaces that |

Each could be made an exception, which is the same cases in the job record instead. So the stages are shared (`checkpoint/procedure`), and each kind has a driver with no case for the other. Three flags became a phase, and two the caller's state.
A blocking checkpoint is an overlapped one that waits for its commit.

## Meetings

| Meeting to spare | Option | Result |
| --- | --- | --- |
| "No section is left" | Close sections before the first meeting | A rank that has yet to come may need one |
| | Always cut at once, and vote afterwards | One node's long section would freeze all the others |
| | **The first meeting says whether any lock is in use, and the second confirms it** | A section that begins in between costs a second cut: 130 of 3,000 seeds |
| "It is committed" | Let it ride on the next checkpoint, or on heartbeats | A blocking call and `fdsm_checkpoint_wait` would wait for gossip, or all read the record |
| | Pay all debts before the second meeting | Saves versions that another node has overtaken |
| | **The lowest node comes to the last meeting only once it has committed** | Its arrival is the news |

The gain is two meetings, of about 40 µs each on one machine, against a pause of 35 ms for the ocean. It was not timed by itself.
