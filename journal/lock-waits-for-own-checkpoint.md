# A process gets no lock while its checkpoint is under way

Status: current.

It replaces [timeout-and-section-deadlock.md](bugs/locks/timeout-and-section-deadlock.md), [long-sections-delay-checkpoint.md](bugs/locks/long-sections-delay-checkpoint.md) and, for a rank's own threads,
[checkpoint-inside-section.md](bugs/locks/checkpoint-inside-section.md).

## The problem

A checkpoint was refused if its process held a lock, but another thread could take one just after the call. The checkpoint then had to wait for that section, and let it store. Three bugs came of that:

- After a timeout the caller's own stores went into the checkpoint, since a page is writable for all threads or none.
- A section that waited for the checkpoint to return hung it.
- Sections of 3 s, which were let in by turns, made a checkpoint take 9.8 s.

## Options

| option | result |
| --- | --- |
| Hold the timeout back until the section has ended | Hangs a section that waits for the caller |
| Hold back only the calling thread's faults | Misses every page that the section has touched |
| Cut the section | A restore brings back half of it |
| **Let no section begin, from the call to the end** | Chosen. The checkpoint beside those long sections takes under half a lease in the simulator |

The older entries rejected the last because a rank that needs the section in order to come would hang. But such a program works only by luck already: had the thread taken its lock a moment earlier,
the checkpoint would have been refused. It must take turns in any case, and a barrier before the checkpoint does that.

## What went, and what stays

A timed-out rank was held back in two ways: its processes alone, and then the whole node once no section was left. The first now lasts to the end, and the second is gone.

A waiter that was in line at the call stays there, and hands the lock back if it gets it. Parking it from the call on would keep the lock from ranks that have yet to come.

A rank's other processes may hold locks at the call, and their stores can be told apart. So the checkpoint still waits for their sections, and still lets new ones in by turns.
