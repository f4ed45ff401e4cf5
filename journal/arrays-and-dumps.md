# Named arrays, bindings and dumps

Status: current.

## The directory of arrays

Hundreds of ranks create the same arrays at once, any of them may die while doing it, and names must outlive a restore.

| Option (argued, not built) | Why not |
| --- | --- |
| A table at the start of the block | A restore would undo names, and offset 0 would no longer be the program's |
| A lock around a table | A holder can die between two writes, and a restore frees programs' locks |
| A counter for space, and a hash table for names | Two steps: each rank that loses the race for a name leaks the array's space |

Chosen: append-only slots in control pages. One compare-and-write claims a slot and fills it, and an array's offset follows
from the slot before, so there is no half-made state. The price is that single arrays cannot be removed.

## Ctrl-C in Python

Python runs handlers only between bytecodes, so a call that waits in C never sees Ctrl-C. Retrying with short timeouts
would cost a waiter its place in a lock's queue, and would turn writes into `FDSM_UNKNOWN`. Running each call on a worker
thread adds two thread wake-ups. A C handler chained before Python's is lost whenever a program calls `signal.signal`.
Chosen: the main thread installs a wake-up descriptor for the length of a call, and a watcher thread calls
`fdsm_interrupt`. docs/bindings.md has the measured cost.

## Python and dlopen

A wrong guess: that loading the library with ctypes was enough. As root it was. For an ordinary user, `numpy.save` of a view
wrote 100,352 of 200,000 elements and failed, because the kernel cannot wait for absent pages and the library's file calls
are not in effect after `dlopen`. Preloading the library from `fdsm run` covered only programs with Python's name, so the library now
rebinds those calls itself: see [assumptions.md](assumptions.md).

A Fortran loop over a plain array pointer took 1.24 ns an element, and 0.40 with `contiguous` (measured, gfortran 12, -O2).

## Dumps

A running job is held inside a checkpoint while it is dumped. Letting it run on would need a third version of each page on
the keepers. An image has its names in a trailer, not a header, so file offsets equal block offsets and a file that was
cut short has no mark.

### Skipping blank pages

A dump used to read every page: 11 s for a 4 GiB block, so about three minutes for an empty one of 64 GiB, with the job held
throughout. Each read also left an entry at the page's steward, which only a reset frees.

| Option | Result |
| --- | --- |
| Dump only the named arrays | Argued: loses whatever programs keep at offsets of their own |
| Ask three keepers which pages they list | Argued: a quorum finds every saved page, but not a first store that is still unsaved. A read would have found that, and a load would leave it in place |
| Ask the steward, under its lease (`calls/stocktaking`) | Chosen. It has the record, and an entry for each page that it has ever handed on, so a page that it knows in neither way is one that it would serve as zeros. 64 GiB that hold 64 MiB: 0.4 to 0.6 s |

One test had relied on an empty block being slow to dump, in order to kill a rank meanwhile. It now fills the block first.
